package rpc

import "testing"

// quietClient has a session with no connection, so that only the test makes it tick or hear.
func quietClient(p *Pool, address string) *Client {
	c := p.To(address)
	c.session = &session{out: newOutbox(), calls: map[uint64]func([]byte, error){}, hangUp: func() {}}
	return c
}

func failed(calls cohort) bool {
	select {
	case <-calls:
		return true
	default:
		return false
	}
}

func TestSilenceFailsFastOnlyTheCallsThatMayNotHaveArrived(t *testing.T) {
	p := &Pool{}
	c := quietClient(p, "worker")
	c.session.calls[1] = func([]byte, error) {}
	early := c.join(c.session)
	for range 2 {
		c.heard(c.session)
		p.tick()
	}
	late := c.join(c.session)
	for i := range failFastTicks {
		if failed(late) {
			t.Fatalf("the late call failed after %d ticks", i)
		}
		p.tick()
	}
	if failed(early) || !failed(late) {
		t.Errorf("the early call failed: %v, and the late one: %v", failed(early), failed(late))
	}
}

func TestOneNodesSilenceExposesIdleNodesThatAreSilentToo(t *testing.T) {
	p := &Pool{}
	called, idle := quietClient(p, "called"), quietClient(p, "idle")
	called.session.calls[1] = func([]byte, error) {}
	for range failFastTicks {
		p.tick()
	}
	if !idle.Silent() {
		t.Error("the call would be sent to the other silent node next")
	}
}
