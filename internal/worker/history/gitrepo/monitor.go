package gitrepo

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
)

// monitorToken returns a token for git's fsmonitor, which stays the same until the working tree changes.
func (c *call) monitorToken(changed []string) string {
	digest := sha256.New()
	if c.everChanged == nil {
		c.everChanged = map[string]bool{}
	}
	for _, path := range changed {
		info, _ := c.fs.Restat(path) // which is empty for a removed file
		fmt.Fprintf(digest, "%q %v", path, info)
		c.everChanged[path] = true
	}
	return fmt.Sprintf("%.16x", digest.Sum(nil))
}

// monitor names the files that may have changed while git was running, as in a hook.
func (c *call) monitor() error {
	changed, err := c.changedFiles()
	if c.reply.Token = c.monitorToken(changed); c.reply.Token != c.Token {
		c.reply.Dirty = slices.Collect(maps.Keys(c.everChanged))
	}
	return err
}
