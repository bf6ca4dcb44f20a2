package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// outdated names the nodes that registered with a release before the last. It leaves out sequencers, without which
// the others could not register again: gateways serve nothing while such a one is up.
func outdated(config *pb.Config) (names []string) {
	for _, node := range config.Nodes {
		if upgrade.ReleaseOf(node) < upgrade.Last && node.Role != identity.Sequencer {
			names = append(names, node.Name)
		}
	}
	return names
}

// claim marks dir as this node's. A mark that cannot be understood is damage, which the role deals with.
// Once the cluster is upgraded the mark says so, and an older program takes the folder for another node's.
func claim(dir string, settings identity.Settings, upgraded bool) error {
	path, owner := filepath.Join(dir, "OWNER"), fmt.Sprintf("node %s of cluster %s", settings.Name, settings.Credentials.Cluster())
	upgradedOwner := fmt.Sprintf("%s with release 0.%d or later", owner, upgrade.This)
	mark, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if found, _, _ := strings.Cut(string(mark), "\n"); string(mark) == sealed(found) {
		if !slices.Contains([]string{owner, upgradedOwner}, found) {
			return fmt.Errorf("%s holds the data of %s, not of %s", dir, found, owner)
		} else if found == upgradedOwner || !upgraded {
			return nil
		}
	}
	if upgraded {
		owner = upgradedOwner
	}
	return renameio.WriteFile(path, []byte(sealed(owner)), 0o600)
}

// sealed writes a line twice, so that damage to one copy shows.
func sealed(line string) string { return line + "\n" + line + "\n" }
