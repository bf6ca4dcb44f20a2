package branch

// A check whose set-up step is skipped finds files that the step left some time ago. So its checkout is shown as made when
// the step's was, and all is as if the check had started late. Only what programs see is changed, and nothing that lands.

// A backdating moves the times up to one back by some nanoseconds.
type backdating struct{ until, by int64 }

// MadeNs returns a time that is no earlier than that of any of the checkout's files.
func (c *Checkout) MadeNs() int64 { return c.madeNs }

// Backdate shows the checkout as made at another's MadeNs. It comes before any program has looked.
func (c *Checkout) Backdate(madeNs int64) {
	b := c.branch
	b.mu.Lock()
	defer b.mu.Unlock()
	b.times.backdating = backdating{c.madeNs, max(0, c.madeNs-madeNs)}
}

// ShownTime returns what a program is to see for the time that Stat has given a path.
func (f FS) ShownTime(path string, ns int64) int64 {
	b := f.Branch
	b.mu.Lock()
	defer b.mu.Unlock()
	moved := b.times.backdating
	if moved.by == 0 || ns > moved.until || ns < b.times.CheckedOutSince() {
		return ns
	} else if e := b.paths[path]; e != nil && (e.dateNs == ns || e.file != nil && e.file.mtimeNs == ns) { // a program has chosen it
		return ns
	}
	return ns - moved.by
}
