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
)

// claim marks dir as this node's. A mark that cannot be understood is damage, which the role deals with.
// The mark names the oldest release that the cluster allows, if it has one, so an older program takes the folder for
// another node's. That number never falls.
func claim(dir string, settings identity.Settings, oldest uint32) error {
	path, owner := filepath.Join(dir, "OWNER"), fmt.Sprintf("node %s of cluster %s", settings.Name, settings.Credentials.Cluster())
	marks := []string{owner} // by release
	for release := 1; release <= upgrade.This; release++ {
		marks = append(marks, fmt.Sprintf("%s with release 0.%d or later", owner, release))
	}
	wanted := int(min(oldest, upgrade.This))
	mark, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if found, _, _ := strings.Cut(string(mark), "\n"); string(mark) == sealed(found) {
		if release := slices.Index(marks, found); release < 0 {
			return fmt.Errorf("%s holds the data of %s, not of %s", dir, found, owner)
		} else if release >= wanted {
			return nil
		}
	}
	return renameio.WriteFile(path, []byte(sealed(marks[wanted])), 0o600)
}

// sealed writes a line twice, so that damage to one copy shows.
func sealed(line string) string { return line + "\n" + line + "\n" }
