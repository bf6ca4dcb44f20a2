package gitrepo

import (
	"fmt"
	"strconv"
)

// watchedFiles are those that the run has ever changed. The clock advances whenever one is seen to differ.
type watchedFiles struct {
	clock int
	files map[string]watchedFile
}

type watchedFile struct {
	// state is empty if the file is as in the tip.
	state     string
	changedAt int
}

// monitorToken returns a token for git's fsmonitor, which stays the same until the working tree changes.
func (c *call) monitorToken(changed []string) string {
	w := &c.watched
	if w.files == nil {
		w.files = map[string]watchedFile{}
	}
	states := map[string]string{}
	for path := range w.files {
		states[path] = ""
	}
	for _, path := range changed {
		info, _ := c.fs.Restat(path) // which is zero for a removed file
		states[path] = fmt.Sprint(info)
	}
	for path, state := range states {
		if w.files[path].state != state {
			w.clock++
			w.files[path] = watchedFile{state, w.clock}
		}
	}
	return strconv.Itoa(w.clock)
}

// monitor names the files that have changed while git was running, as in a hook. It must name no others: the index
// has no times for them, so git would refuse to overwrite them.
func (c *call) monitor() error {
	changed, err := c.changedFiles()
	if err != nil {
		return err
	}
	c.reply.Token = c.monitorToken(changed)
	since, _ := strconv.Atoi(c.Token) // which is the start, for a token that is no number
	for path, file := range c.watched.files {
		if file.changedAt > since || since > c.watched.clock {
			c.reply.Dirty = append(c.reply.Dirty, path)
		}
	}
	return nil
}
