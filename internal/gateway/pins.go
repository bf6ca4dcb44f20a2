package gateway

import (
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// pinLingers is how long a version stays pinned after an export, for the listings with which a backup goes on.
const pinLingers = 10 * time.Second

// pins are the versions that long reads are using. Heartbeats carry the oldest, and the leader retains it.
type pins struct {
	mutex sync.Mutex
	held  map[uint64]*pin
}

type pin struct {
	readers    int
	since, end time.Time // end counts once there are no readers
}

// pin keeps a version until release is called, and for linger after that. It takes one that has been given up only if that is pinned already.
func (g *gateway) pin(who *caller, version uint64, linger time.Duration) (release func()) {
	g.pins.mutex.Lock()
	defer g.pins.mutex.Unlock()
	p := g.pins.held[version]
	if p == nil {
		if keep := g.link.Config().KeepVersions; version == 0 || keep > 0 && version+keep < who.position.GetHead() {
			return func() {}
		}
		p = &pin{since: time.Now()}
		g.pins.held[version] = p
		if len(g.pins.held) == 1 {
			g.link.Poke()
		}
	}
	p.readers++
	return func() {
		g.pins.mutex.Lock()
		defer g.pins.mutex.Unlock()
		if p.readers--; time.Now().Add(linger).After(p.end) {
			p.end = time.Now().Add(linger)
		}
	}
}

// oldest returns the oldest pinned version, or zero. Nobody holds one for longer than a run could.
func (p *pins) oldest() (oldest uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for version, held := range p.held {
		if held.readers == 0 && time.Now().After(held.end) {
			delete(p.held, version)
		} else if time.Since(held.since) < limits.MaxTimeout && (oldest == 0 || version < oldest) {
			oldest = version
		}
	}
	return oldest
}

// linger is how long a caller's pin outlasts its call. Only the operator takes backups.
func (c *caller) linger() time.Duration {
	if c.operator {
		return pinLingers
	}
	return 0
}
