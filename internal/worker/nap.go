package worker

import (
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/admission"
)

// A sandbox is first looked at after firstLook, and then ever less often. One that stays runnable for rarestLook computes.
const firstLook, rarestLook = 20 * time.Millisecond, 500 * time.Millisecond

// A napWatch makes a run idle from when its sandbox is first seen asleep until the sandbox ends. Looking costs
// too much to go on for every sleeper, so only a sandbox of a tenant whose runs are heavy is ever seen to wake.
type napWatch struct {
	admission *admission.Ticket

	mutex       sync.Mutex
	timer       *time.Timer
	idle, ended bool
}

func (n *napWatch) start(runnable func() bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	wait, woke := firstLook, time.Now()
	n.timer = time.AfterFunc(wait, func() {
		asleep := !runnable()
		n.mutex.Lock()
		defer n.mutex.Unlock()
		switch {
		case n.ended:
			return
		case asleep && !n.idle:
			n.admission.Idle()
		case !asleep && n.idle:
			n.admission.Busy()
			woke = time.Now()
		}
		n.idle = asleep
		if !asleep && time.Since(woke) >= rarestLook {
			n.admission.Computing(rarestLook)
		}
		if !asleep || n.admission.Heavy() {
			wait = min(wait+wait/2, rarestLook)
			n.timer.Reset(wait)
		}
	})
}

func (n *napWatch) end() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.ended = true; n.timer != nil {
		n.timer.Stop()
	}
	if n.idle {
		n.admission.Busy()
	}
}
