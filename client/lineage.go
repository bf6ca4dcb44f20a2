package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"github.com/branchyard/branchyard/client/internal/exported"
	"github.com/branchyard/branchyard/internal/workspace/access"
)

// lineage says which records of folders are about this workspace, or one that it was restored from.
// Seen is any version of it.
func (c *Client) lineage(ctx context.Context, seen uint64) (*exported.History, error) {
	note, err := c.Context(ctx, access.Origins, nil)
	if err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrDenied) {
		return nil, err
	}
	history := &exported.History{Cluster: c.unsettled.cluster, Origins: map[string]uint64{}}
	history.Has = func(version uint64) bool {
		if version > seen {
			seen, _ = c.Head(ctx) // a record that cannot be checked is not used
		}
		return version <= seen
	}
	history.ID = fmt.Sprintf("%x", sha256.Sum256(append(note, history.Cluster...)))
	for line := range strings.Lines(string(note)) {
		var trailer, cluster string
		var version uint64
		if count, _ := fmt.Sscan(line, &trailer, &version, &cluster); count < 2 {
			continue
		} else if other, twice := history.Origins[cluster]; !twice || version < other {
			history.Origins[cluster] = version
		}
		history.Restores++
	}
	return history, nil
}

// cleanDir takes the spellings of a workspace directory that a gateway takes.
func cleanDir(dir string) string {
	if dir = strings.TrimSuffix(dir, "/"); dir == "." {
		return ""
	}
	return dir
}
