package sequencer

import (
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/node"
	"github.com/branchyard/branchyard/internal/sequencer/consensus"
	"github.com/branchyard/branchyard/internal/sequencer/ledger"
	"github.com/branchyard/branchyard/internal/sequencer/wal"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// logDir is inside the node's folder.
const logDir = "log"

// Found gives the folder of one of a new cluster's voters a log that begins with a state. The entries before its index
// count as trimmed, so a store that lacks them copies its shards from a peer.
func Found(dir string, voters []identity.Member, state *ledger.State) error {
	log, err := wal.Open(vfs.Default, filepath.Join(dir, logDir), wal.DefaultOptions(uint32(node.NewIncarnation())))
	if err != nil {
		return err
	}
	return errors.Join(consensus.BootstrapAt(log, state.Index(), membersOf(voters), state.Snapshot()), log.Close())
}

func membersOf(voters []identity.Member) (members []*pb.Member) {
	for _, voter := range voters {
		members = append(members, &pb.Member{Name: voter.Name, Address: voter.Address})
	}
	return members
}
