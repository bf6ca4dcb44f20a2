package sim

import (
	"time"

	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// callTimeout stands in for a broken connection: a call or reply that is lost fails after this long.
	callTimeout = 700 * time.Millisecond
	retryDelay  = 20 * time.Millisecond
)

// message is a generated message type. Each delivery gets its own copy, as it would from a socket.
type message[T any] interface{ CloneVT() T }

// send makes a call without waiting. Done may run any number of times, like the handler.
func send[Request message[Request], Reply message[Reply]](from, to *world.Machine, request Request, handle func(Request, func(Reply, error)), done func(Reply, error)) {
	if !to.Up() {
		var none Reply
		from.After(time.Millisecond, func() { done(none, rpc.ErrUnreachable) })
		return
	}
	request, alive := request.CloneVT(), from.Alive()
	from.Send(to, func() {
		handle(request.CloneVT(), func(reply Reply, err error) {
			if reply = reply.CloneVT(); err != nil {
				err = rpc.RemoteError(err.Error())
			}
			to.Send(from, func() {
				if alive() {
					done(reply, err)
				}
			})
		})
	})
}

// call makes a call from a task, and waits for its first reply.
func call[Request message[Request], Reply message[Reply]](l *link, to *world.Machine, request Request, handle func(Request, func(Reply, error))) (Reply, error) {
	return callFor(callTimeout, l, to, request, handle)
}

// callOnce is for a call that nothing on its way repeats. It may still arrive after its caller has given up.
// It lasts as long as a run does, or until its connection breaks.
func callOnce[Request message[Request], Reply message[Reply]](l *link, to *world.Machine, request Request, handle func(Request, func(Reply, error))) (Reply, error) {
	arrived := false
	return callFor(l.sim.Between(callTimeout, 5*time.Second), l, to, request, func(request Request, reply func(Reply, error)) {
		if !arrived {
			arrived = true
			handle(request, reply)
		}
	})
}

func callFor[Request message[Request], Reply message[Reply]](timeout time.Duration, l *link, to *world.Machine, request Request, handle func(Request, func(Reply, error))) (Reply, error) {
	var reply Reply
	err, answered := rpc.ErrUnreachable, false
	l.sim.Await(timeout, func(wake func()) {
		if copyLate(l, to, request, handle) && l.sim.Chance(0.5) {
			return // the late one is the only one
		}
		send(l.machine, to, request, handle, func(r Reply, e error) {
			if !answered {
				reply, err, answered = r, e, true
				wake()
			}
		})
	})
	return reply, err
}

// copyLate now and then delivers a copy of a call much later, as a paused gateway does. It reports whether it will.
func copyLate[Request message[Request], Reply any](l *link, to *world.Machine, request Request, handle func(Request, func(Reply, error))) bool {
	s := l.sim
	chance := s.shape.lateCopies
	if rare, _ := any(request).(*pb.Request); chance > 0 && (rare.GetFence() != nil || rare.GetHeartbeat().GetFirst()) {
		chance = 0.3
	}
	if s.faults.over || !l.machine.Reaches(to) || !s.Chance(chance) {
		return false
	}
	request = request.CloneVT()
	s.After(s.awhile(), func() {
		s.Events[LateCopy]++
		to.After(0, func() { handle(request, func(Reply, error) {}) })
	})
	return true
}

// waiters are calls that a node holds until something changes.
type waiters []func()

func (w *waiters) add(retry func()) { *w = append(*w, retry) }

func (w *waiters) wake() {
	waiting := *w
	*w = nil
	for _, retry := range waiting {
		retry()
	}
}
