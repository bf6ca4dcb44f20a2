package branch

import (
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// IsUntouched reports whether no program has changed the checkout. It needs an Observation that began with the check.
func (c *Checkout) IsUntouched() bool {
	b := c.branch
	if keeper := b.traitKeeper(); keeper != nil && hasAny(keeper.Traits()) {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	o := b.sights.observer
	return o != nil && !slices.ContainsFunc(b.entries, o.isWritten)
}

// HasTraits reports whether the programs left a hard link, or a directory with another mode.
func (o *Observation) HasTraits() bool { return hasAny(o.Traits) }

func hasAny(traits *pb.MountTraits) bool { return len(traits.GetLinked())+len(traits.GetToggled()) > 0 }
