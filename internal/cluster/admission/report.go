package admission

import (
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Report returns what each tenant has had since the last report and what it has waiting, for the leader's accounts.
func (c *Controller) Report() (demands []*pb.Demand) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.fifo {
		return nil
	}
	for _, l := range c.lines {
		var runs int
		for i := range l.queues {
			if q := &l.queues[i]; q.waited(c.progress) > backlogTicks {
				runs += q.len()
			}
		}
		work := time.Duration(l.work.Load() - l.reported)
		l.reported += int64(work)
		if work != 0 || runs > 0 {
			demands = append(demands, &pb.Demand{
				Tenant: l.tenant, WorkUs: work.Microseconds(), WaitingRuns: uint32(runs),
			})
		}
	}
	return demands
}

// Load is how full a worker is.
type Load struct {
	// Queued counts the runs that have yet to be accepted, and Commits those that wait for their turn to commit.
	Queued, Commits int
	// Behind says that some run has waited through a whole tick or has no room, that memory is short, or that slow calls have shrunk the window.
	Behind bool
	// Window is how many runs each gate lets in, and InWindow how many the fuller one has.
	Window, InWindow  int
	Sandboxes, Inline Places
}

// Places counts the attempts that have a place of one kind, and those that wait for one.
type Places struct{ Running, Waiting int }

// Load describes the worker as it is now.
func (c *Controller) Load() Load {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	load := Load{
		Commits: c.gates[commits].waiting, Window: int(c.window.size),
		InWindow: max(c.gates[starts].inside, c.gates[commits].inside),
		Behind:   c.window.size < c.window.most || c.memory.short,
	}
	for kind, places := range [...]*Places{inline: &load.Inline, sandboxes: &load.Sandboxes} {
		places.Running = c.pools[kind].used
		for _, l := range c.active {
			q := &l.queues[kind]
			places.Waiting, load.Queued = places.Waiting+len(q.attempts), load.Queued+q.len()-len(q.attempts)
			load.Behind = load.Behind || q.len() > 0 && (q.waited(c.progress) > 1 || !c.hasRoom(q))
		}
	}
	return load
}
