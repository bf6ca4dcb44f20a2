package branch

// A check whose set-up step is skipped finds files that the step left some time ago. So its checkout is shown as made when
// the step's was, and all is as if the check had started late. Only what programs see is changed, and nothing that lands.

// A backdating moves the times up to one back by some nanoseconds. The folders that the run has changed may be later
// than that, up to foldersUntil.
type backdating struct{ until, foldersUntil, by int64 }

// MadeNs returns a time that is no earlier than that of any of the checkout's files.
func (c *Checkout) MadeNs() int64 { return c.madeNs }

// Backdate shows the checkout as made at another's MadeNs. It comes before any program has looked.
func (c *Checkout) Backdate(madeNs int64) {
	b := c.branch
	b.mu.Lock()
	defer b.mu.Unlock()
	foldersNs := max(b.started, b.times.foldersNs)
	for _, e := range b.entries {
		foldersNs = max(foldersNs, e.mtimeNs)
	}
	b.times.backdating = backdating{c.madeNs, foldersNs, max(0, c.madeNs-madeNs)}
}

// RedoFolderTimes follows the Writes that have been made again. Each time lasts until a program changes the folder.
func (c *Checkout) RedoFolderTimes(folders []FolderTime) {
	b := c.branch
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, folder := range folders {
		if e := b.paths[folder.Path]; e != nil && e.isDir() {
			e.dateNs = folder.Ns
		}
	}
}

// ShownTime returns what a program is to see for the time that Stat has given a path.
func (f FS) ShownTime(path string, ns int64) int64 {
	b := f.Branch
	b.mu.Lock()
	defer b.mu.Unlock()
	moved := b.times.backdating
	if moved.by == 0 || ns < b.times.CheckedOutSince() {
		return ns
	}
	switch e := b.paths[path]; {
	case e != nil && (e.dateNs == ns || e.file != nil && e.file.mtimeNs == ns): // a program has chosen it
		return ns
	case ns <= moved.until:
		return ns - moved.by
	case ns <= moved.foldersUntil && e != nil && e.isDir():
		return moved.until + 1 - moved.by
	}
	return ns
}
