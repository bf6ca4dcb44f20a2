package chaos

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/identity"
)

const (
	chunkBytes = 32 << 10
	// chunksInFlight bounds what one direction of a connection holds while it is slow or cut.
	chunksInFlight = 128
)

// direction is the traffic that one node sends to another, whichever of them dialled.
type direction struct{ from, to string }

// network carries every connection between nodes through a loopback proxy, so that it can cut or slow
// each direction by itself. A cut holds bytes back and closes nothing, which is how TCP sees lost
// packets: silence, and then everything at once if the cut heals in time.
type network struct {
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mutex  sync.Mutex
	cuts   map[direction]bool
	delays map[direction]time.Duration
	// healed is closed and replaced by heal.
	healed chan struct{}
}

// newNetwork starts the proxies, and returns the routes that send each member through its own.
func newNetwork(members []identity.Member) (*network, map[string]map[string]string, error) {
	n := &network{cuts: map[direction]bool{}, delays: map[direction]time.Duration{}, healed: make(chan struct{})}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	routes := map[string]map[string]string{}
	for _, from := range members {
		routes[from.Name] = map[string]string{}
		for _, to := range members {
			if from == to {
				continue
			}
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				n.close()
				return nil, nil, err
			}
			context.AfterFunc(n.ctx, func() { listener.Close() })
			routes[from.Name][to.Address] = listener.Addr().String()
			n.running.Go(func() {
				for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
					n.running.Go(func() { n.connect(caller, from.Name, to) })
				}
			})
		}
	}
	return n, routes, nil
}

func (n *network) close() {
	n.cancel()
	n.running.Wait()
}

// cut stops what any of from sends to any of to.
func (n *network) cut(from, to []string) {
	n.change(from, to, func(d direction) { n.cuts[d] = true })
}

// slow delays what any of from sends to any of to.
func (n *network) slow(from, to []string, delay time.Duration) {
	n.change(from, to, func(d direction) { n.delays[d] = delay })
}

func (n *network) change(from, to []string, apply func(direction)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, sender := range from {
		for _, receiver := range to {
			apply(direction{sender, receiver})
		}
	}
}

// heal ends every cut and delay.
func (n *network) heal() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.cuts)
	clear(n.delays)
	close(n.healed)
	n.healed = make(chan struct{})
}

func (n *network) state(d direction) (cut bool, delay time.Duration, healed <-chan struct{}) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.cuts[d], n.delays[d], n.healed
}

// waitOpen returns false if the network closes first.
func (n *network) waitOpen(d direction) bool {
	for cut, _, healed := n.state(d); cut; cut, _, healed = n.state(d) {
		select {
		case <-healed:
		case <-n.ctx.Done():
			return false
		}
	}
	return true
}

// connect relays one connection. A handshake needs both directions.
func (n *network) connect(caller net.Conn, from string, to identity.Member) {
	defer caller.Close()
	out, back := direction{from, to.Name}, direction{to.Name, from}
	if !n.waitOpen(out) || !n.waitOpen(back) {
		return
	}
	callee, err := new(net.Dialer).DialContext(n.ctx, "tcp", to.Address)
	if err != nil {
		return
	}
	hangUp := func() {
		caller.Close()
		callee.Close()
	}
	defer hangUp()
	defer context.AfterFunc(n.ctx, hangUp)()
	var relays sync.WaitGroup
	relays.Go(func() { n.relay(out, caller, callee) })
	relays.Go(func() { n.relay(back, callee, caller) })
	relays.Wait()
}

// relay copies one direction. The end of the stream is held back and delayed like its bytes.
func (n *network) relay(d direction, source, sink net.Conn) {
	type chunk struct {
		data []byte
		due  time.Time
	}
	chunks := make(chan chunk, chunksInFlight)
	go func() {
		defer close(chunks)
		buffer := make([]byte, chunkBytes)
		for {
			size, err := source.Read(buffer)
			_, delay, _ := n.state(d)
			if chunks <- (chunk{append([]byte(nil), buffer[:size]...), time.Now().Add(delay)}); err != nil {
				return
			}
		}
	}()
	for c := range chunks {
		if time.Sleep(time.Until(c.due)); n.waitOpen(d) {
			_, _ = sink.Write(c.data) // The other relay reads the same failure, and closes the source.
		}
	}
	sink.Close()
}
