package gateway

import (
	"context"
	"sync"
	"time"
)

// pinLingers is how long a version stays pinned after an export, for the listings with which a backup goes on.
// It also keeps the pin in the last heartbeat of a gateway that stops, and the leader then holds it a while longer.
const pinLingers = 10 * time.Second

// resumeGrace is how long one stays pinned after its reader was cut off.
const resumeGrace = time.Minute

// pins are the versions that long reads are using. Heartbeats carry the oldest, and the leader retains it.
type pins struct {
	mutex sync.Mutex
	held  map[uint64]*pin
}

type pin struct {
	readers int
	end     time.Time // it counts once there are no readers
}

// pin keeps a version until the result is called, and for linger after that. It ignores one that is gone already.
func (g *gateway) pin(who *caller, version uint64, linger time.Duration) func() {
	g.pins.mutex.Lock()
	defer g.pins.mutex.Unlock()
	p := g.pins.held[version]
	if p == nil {
		if version < who.position.GetHorizon() {
			return func() {}
		}
		p = &pin{}
		g.pins.held[version] = p
		if len(g.pins.held) == 1 {
			g.link.Poke()
		}
	}
	p.readers++
	release := sync.OnceFunc(func() {
		g.pins.mutex.Lock()
		defer g.pins.mutex.Unlock()
		if p.readers--; time.Now().Add(linger).After(p.end) {
			p.end = time.Now().Add(linger)
		}
	})
	if who.operator {
		return release
	}
	held, stop := context.WithCancel(g.lifetime)
	go g.releaseOnRevocation(held, who.token, release)
	return func() { stop(); release() }
}

// releaseOnRevocation ends a tenant's pin with its token, since its call may stay open.
func (g *gateway) releaseOnRevocation(held context.Context, token string, release func()) {
	for tick := time.Tick(time.Second); ; {
		select {
		case <-held.Done():
			return
		case <-tick:
			if _, revoked := g.identify(token, nil); revoked != nil {
				release()
				return
			}
		}
	}
}

// oldest returns the oldest pinned version, if any.
func (p *pins) oldest() (oldest *uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for version, held := range p.held {
		if held.readers == 0 && time.Now().After(held.end) {
			delete(p.held, version)
		} else if oldest == nil || version < *oldest {
			oldest = &version
		}
	}
	return oldest
}
