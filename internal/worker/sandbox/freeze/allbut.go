package freeze

import (
	"errors"
	"sync"
	"time"
)

// A Pauser stops all of a sandbox's processes but one, which is named by its id outside.
type Pauser interface {
	PauseAllBut(pid int) (resume func(), err error)
}

// holding has each init whose namespace is in a PauseAllBut.
var holding sync.Map

// PauseAllBut stops every other process until resume is called. Two calls for one namespace must not overlap.
// During works meanwhile, and then stops the one that was spared.
func (n *Namespace) PauseAllBut(pid int) (resume func(), err error) {
	for patience := firstPatience; ; patience *= 2 {
		if resume, err = n.tryAllBut(pid, patience); !errors.Is(err, errImpatient) {
			return resume, err
		}
	}
}

func (n *Namespace) tryAllBut(pid int, patience time.Duration) (resume func(), err error) {
	defer n.takeTurn()()
	release, err := n.seize(patience, pid)
	if err != nil {
		return nil, err
	}
	holding.Store(n.init, true)
	return func() {
		defer n.takeTurn()()
		holding.Delete(n.init)
		release()
	}, nil
}
