package node

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// sequencersName is the file in which a joined worker keeps the sequencers' addresses, one to a line. Nobody hands
// it new settings as they are replaced, and a gateway gives none once its token is revoked.
const sequencersName = "SEQUENCERS"

// Sequencers returns the addresses of those in the node's settings, and of any that have joined since.
func (n *Node) Sequencers(config *pb.Config) (addresses []string) {
	for _, member := range n.Settings.Sequencers {
		addresses = append(addresses, member.Address)
	}
	since := sequencersIn(config)
	if len(since) == 0 {
		since = n.remembered
	}
	for _, address := range since {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func sequencersIn(config *pb.Config) (addresses []string) {
	for _, known := range config.GetNodes() {
		if known.Role == identity.Sequencer {
			addresses = append(addresses, known.Address)
		}
	}
	return addresses
}

// loadSequencers passes over a file that is missing, since the settings name some too.
func loadSequencers(dir string) []string {
	file, _ := os.ReadFile(filepath.Join(dir, sequencersName))
	return strings.Fields(string(file))
}

// keepSequencers writes their addresses whenever those change, apart from the heartbeats.
func (n *Node) keepSequencers() {
	for kept := n.remembered; ; {
		select {
		case <-n.configChanged:
		case <-n.closing.Done():
			return
		}
		addresses := sequencersIn(n.config.Load())
		if len(addresses) == 0 || slices.Equal(addresses, kept) {
			continue
		}
		if err := renameio.WriteFile(filepath.Join(n.Dir, sequencersName), []byte(strings.Join(addresses, "\n")+"\n"), 0o600); err != nil {
			n.Log.Warn("keeping the sequencers' addresses", "error", err)
			continue
		}
		kept = addresses
	}
}
