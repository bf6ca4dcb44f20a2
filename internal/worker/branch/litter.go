package branch

import (
	"slices"

	"github.com/branchyard/branchyard/agent"
)

// Litter returns the scratch of a check that has ended, and reports whether that is all it has left: the branch would
// land just what it would have without the check. It is called within an Observation, which gets the reads that say so.
func (c *Checkout) Litter() (litter Ignored, isAll bool, err error) {
	if wrote, err := c.HasEffects(); wrote || err != nil {
		return Ignored{}, false, err
	}
	b := c.branch
	err = b.do(nil, "list the changes in", ".", func() (err error) {
		// The same bytes may land with another time or mark.
		isAll = !slices.ContainsFunc(b.entries, func(e *entry) bool {
			isTarget := e.cause == byBuild && c.causes[e.path] != byBuild && c.typeBefore(e.path) == agent.ModeDir
			return isTarget || c.states[e.path].file != nil && b.sights.observer.isWritten(e)
		})
		agents := b.leftOut
		b.leftOut = Ignored{}
		_, litter, err = b.findScratch()
		b.leftOut = agents
		return err
	})
	return litter, isAll, err
}

// LeaveOut has the branch report another checkout's Litter as its own.
func (c *Checkout) LeaveOut(litter Ignored) {
	b := c.branch
	b.mu.Lock()
	defer b.mu.Unlock()
	b.leftOut = Ignored{b.leftOut.Files + litter.Files, slices.Concat(b.leftOut.Names, litter.Names)}
}
