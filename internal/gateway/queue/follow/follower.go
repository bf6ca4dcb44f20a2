package follow

import (
	"container/list"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/tasks"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// After a round that was not full, the next is on a beat of roundGap, so that all tenants' calls travel together.
	roundGap = 100 * time.Millisecond
	// patience is how long rounds may fail. Another gateway takes over a queue within it.
	patience = 20 * time.Second
)

// A Follower waits for one tenant's queued runs. It is safe for concurrent use, and runs a goroutine while any is watched.
type Follower struct {
	// Ask takes a round to the tenant's scheduler. The reply is nil if that is of a release that keeps no Book.
	Ask func(*pb.Follow) (*pb.Followed, error)

	mutex   sync.Mutex
	waits   map[string]*list.List // of *Wait, and nil while there is no goroutine
	unnamed []string              // the ids that no round has had
}

// A Wait is one caller's for one run.
type Wait struct {
	id      string
	done    func(*api.RunResult, error)
	element *list.Element // nil once it is over
}

// Watch calls done once a run is not queued, or the scheduler cannot be reached. With neither a result nor an error,
// the run must be looked up. done must not block or call the Follower, and must not change the result.
func (f *Follower) Watch(id string, done func(*api.RunResult, error)) *Wait {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.waits == nil {
		f.waits = map[string]*list.List{}
		go f.follow()
	}
	if f.waits[id] == nil {
		f.waits[id], f.unnamed = list.New(), append(f.unnamed, id)
	}
	w := &Wait{id: id, done: done}
	w.element = f.waits[id].PushBack(w)
	return w
}

// Cancel reports whether it has kept a wait's function from being called.
func (f *Follower) Cancel(w *Wait) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if w.element == nil {
		return false
	}
	if f.waits[w.id].Remove(w.element); f.waits[w.id].Len() == 0 {
		delete(f.waits, w.id)
	}
	w.element = nil
	return true
}

func (f *Follower) follow() {
	round, answered := &pb.Follow{Follower: rand.Uint64()}, time.Now()
	for f.fill(round) {
		reply, err := f.Ask(round)
		if err == nil {
			answered = time.Now()
		}
		full := err == nil && max(len(round.Runs), len(reply.GetLeft())) == perRound
		round = f.take(round, reply, err, time.Since(answered) > patience)
		if !full {
			time.Sleep(tasks.Runtime{}.ToMultiple(roundGap))
		}
	}
}

// fill names some new runs in a round, or reports that none is watched.
func (f *Follower) fill(round *pb.Follow) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.waits) == 0 {
		f.waits, f.unnamed = nil, nil
		return false
	}
	count := min(len(f.unnamed), perRound)
	round.Runs, f.unnamed = f.unnamed[:count:count], f.unnamed[count:]
	return true
}

// take ends the waits that a round has settled, and returns the next round.
func (f *Follower) take(round *pb.Follow, reply *pb.Followed, err error, givesUp bool) *pb.Follow {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case err == nil && reply == nil, givesUp:
		for id := range f.waits {
			f.end(id, nil, err)
		}
		f.unnamed = nil
	case err == nil && !reply.Lost:
		for _, result := range reply.Left {
			if result.Receipt == nil {
				f.end(result.Id, nil, nil)
			} else {
				f.end(result.Id, result, nil)
			}
		}
		return &pb.Follow{Follower: round.Follower, Round: round.Round + 1}
	case round.Round == 0:
		f.unnamed = append(f.unnamed, round.Runs...)
	default:
		f.unnamed = slices.Collect(maps.Keys(f.waits))
	}
	return &pb.Follow{Follower: rand.Uint64()}
}

func (f *Follower) end(id string, result *api.RunResult, err error) {
	waits := f.waits[id]
	if waits == nil {
		return
	}
	delete(f.waits, id)
	for e := waits.Front(); e != nil; e = e.Next() {
		w := e.Value.(*Wait)
		w.element = nil
		w.done(result, err)
	}
}
