package sandbox

import (
	"context"
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/base/cgroup"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// roomPoll is how often a confined sandbox is looked at.
const roomPoll = 50 * time.Millisecond

// A room keeps one command to its Command.Room, and stops it if it does not fit.
type room struct {
	group *cgroup.Sandbox
	stop  func(why error)

	mutex              sync.Mutex
	confined, outgrown bool
}

// keepInRoom returns nil if the command is not confined. ctx must end when the command has.
func (s *sandbox) keepInRoom(ctx context.Context, command *Command, stop func(why error)) *room {
	var bytes uint64
	if command.Room != nil {
		bytes = command.Room()
	}
	if bytes == 0 {
		return nil
	}
	r := &room{group: s.group, stop: stop, confined: true, outgrown: s.group.Confine(bytes) != nil}
	go func() {
		for r.check() == nil && sleep.For(ctx, roomPoll) {
			if command.Room() == 0 {
				r.lift()
				return
			}
		}
	}()
	return r
}

// check returns limits.ErrOutgrown or nil.
func (r *room) check() error {
	if r == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.look()
}

func (r *room) lift() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.outgrown = r.outgrown || r.group.Confine(0) != nil
	r.confined = r.look() != nil
}

func (r *room) look() error {
	if r.confined && !r.outgrown {
		starved, err := r.group.OutOfMemory()
		r.outgrown = starved || err != nil
	}
	if !r.outgrown {
		return nil
	}
	r.stop(limits.ErrOutgrown)
	return limits.ErrOutgrown
}
