package buildcache

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/worker/sandbox/vouch"
)

// note is what vouches for the caches, since programs seldom sync them.
func (c *Caches) note() string { return filepath.Join(c.Dir, "whole-for") }

func (c *Caches) setAsideAll() error {
	paths, err := c.sharedPaths()
	for _, path := range paths {
		if os.Rename(path, c.temporaryPath()) != nil { // that needs room
			err = errors.Join(err, Remove(path))
		}
	}
	return err
}

// Close lets the caches outlast a restart of the machine. No program may be using them.
func (c *Caches) Close() error {
	_ = Empty(c.Checks) // they may hold a secret. The next start tries again
	paths, err := c.sharedPaths()
	const enough = 64 * entryBytes
	worthKeeping := func(path string) bool {
		held := measureFolder(path, enough)
		return held.hasContent || held.bytes > enough
	}
	if err != nil || !slices.ContainsFunc(paths, worthKeeping) {
		return err
	}
	return vouch.Seal(c.note())
}

// sharedPaths returns the shared folder of every tenant that has one.
func (c *Caches) sharedPaths() (paths []string, err error) {
	entries, err := os.ReadDir(c.Dir)
	if errors.Is(err, fs.ErrNotExist) { // an operator has freed the room
		return nil, nil
	}
	for _, entry := range entries {
		if path := filepath.Join(c.Dir, entry.Name()); strings.HasPrefix(path, c.sharedPath("")) {
			paths = append(paths, path)
		}
	}
	return paths, err
}
