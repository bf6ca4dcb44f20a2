package rpc

import (
	"context"
	"errors"
	"syscall"
	"time"
)

// SilenceLimit is how long calls may wait without a sign of life before callers turn to other nodes.
const SilenceLimit = 3 * tick

// Silent reports whether the node seems to be dead, paused or cut off.
func (c *Client) Silent() bool { return c.Silence() >= SilenceLimit }

// Available reports whether the node answers, and has not just failed some caller in this process.
func (c *Client) Available(now time.Time) bool { return !c.Health.CoolingDown(now) && !c.Silent() }

// Watch has the node probed once, though no call waits on it, so that Silent is true of an idle one too.
func (c *Client) Watch() {
	if s, _, err := c.begin(nil); err == nil {
		s.out.sent.Store(true)
	}
}

// knock is served by nobody, so any live node answers it with an error.
var knock = Method[text, text]{Name: "knock"}

// Gone reports whether the node's machine says that no process listens at its address.
func (c *Client) Gone(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, SilenceLimit)
	defer cancel()
	c.mutex.Lock()
	connected, redial := c.session != nil && c.failure == nil, time.Until(c.failedAt.Add(redialDelay))
	c.mutex.Unlock()
	if connected {
		return false
	}
	time.Sleep(redial) // or the call would only repeat the last failure
	_, err := knock.Call(ctx, c, new(text))
	return errors.Is(err, syscall.ECONNREFUSED)
}

// A cohort is the calls of FailFast methods that began between two ticks at which the node had been heard.
// Closing it fails them.
type cohort chan struct{}

// unconfirmed has the cohorts that the node may not have got. It is guarded by the client's mutex.
type unconfirmed struct{ older, newer cohort }

// join returns the cohort of a call that begins now.
func (c *Client) join(s *session) cohort {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.unconfirmed.newer == nil {
		s.unconfirmed.newer = make(cohort)
	}
	return s.unconfirmed.newer
}

// tick takes whether the node has been heard since the last tick, and for how many it has been silent.
func (u *unconfirmed) tick(heard bool, silent int32) {
	switch {
	case heard:
		*u = unconfirmed{older: u.newer}
	case silent >= failFastTicks:
		for _, calls := range []cohort{u.older, u.newer} {
			if calls != nil {
				close(calls)
			}
		}
		*u = unconfirmed{}
	}
}

// probeIdle has every connection probed, though no call waits on it. Nodes often fail together, and a caller
// would otherwise find each of them silent in turn.
func (p *Pool) probeIdle() {
	for _, client := range p.clients.Range {
		c := client.(*Client)
		c.mutex.Lock()
		if c.session != nil {
			c.session.out.sent.Store(true)
		}
		c.mutex.Unlock()
	}
}
