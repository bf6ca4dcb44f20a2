package rpc

import "testing"

func TestOnlyAnUntrustedNodeThatOwesAnAnswerIsProbed(t *testing.T) {
	s := &session{out: newOutbox(), calls: map[uint64]func([]byte, error){}}
	c := &Client{session: s}
	pings := func(ticks int) int {
		before := s.out.frames
		for range ticks {
			c.probe()
		}
		return s.out.frames - before
	}
	s.out.signal(kindRequest, 1)
	if c.heard(s); pings(5) != 0 {
		t.Error("a node that had answered was probed")
	}
	s.calls[2] = nil
	if pings(1) != 1 {
		t.Error("a node that owes an answer was not probed")
	}
	c.Trust(3 * tick)
	if c.heard(s); pings(3) != 0 || c.Silence() != 0 {
		t.Error("a trusted node was doubted")
	}
	if pings(3) != 1 || c.Silence() != 2*tick {
		t.Errorf("after its trust ran out, its silence is %v", c.Silence())
	}
}
