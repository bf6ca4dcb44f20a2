package storeclient

import (
	"context"

	"github.com/branchyard/branchyard/internal/base/tasks"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A SimulatedStore stands in for the connection to a store.
type SimulatedStore interface {
	// Go is rpc.Method's. The request's type tells the method.
	Go(request any, done func(reply any, err error))
	Silent() bool
}

// NewSimulated is New for a client in a simulation, where dial gives the store at an address.
func NewSimulated(
	runtime tasks.Runtime, dial func(address string) SimulatedStore, config func() *pb.Config, cacheBytes int64,
) *Client {
	connect := func(address string) wire { return wire{new(rpc.Client), dial(address)} }
	c := newClient(runtime, connect, config, cacheBytes)
	c.blocks = newShared[block, []byte](cacheBytes, 1) // no seed would decide which part evicts a page
	c.excerptsAbove = 0                                // its files are all small
	return c
}

// Runtime returns the one in which the client's calls block.
func (c *Client) Runtime() tasks.Runtime { return c.runtime }

// A wire leads to one store. If that is simulated, the rpc.Client only keeps its health.
type wire struct {
	*rpc.Client
	simulated SimulatedStore
}

func (w wire) Silent() bool {
	if w.simulated != nil {
		return w.simulated.Silent()
	}
	return w.Client.Silent()
}

// send is rpc.Method.Go.
func send[Request, Reply any](method rpc.Method[Request, Reply], to wire, request *Request, done func(*Reply, error)) {
	if to.simulated == nil {
		method.Go(to.Client, request, done)
		return
	}
	to.simulated.Go(request, func(reply any, err error) {
		typed, _ := reply.(*Reply)
		done(typed, err)
	})
}

// call is rpc.Method.Call.
func call[Request, Reply any](
	ctx context.Context, runtime tasks.Runtime, method rpc.Method[Request, Reply], to wire, request *Request,
) (*Reply, error) {
	if to.simulated == nil {
		return method.Call(ctx, to.Client, request)
	}
	var got answer[Reply]
	answered := make(chan struct{})
	send(method, to, request, func(reply *Reply, err error) {
		got.reply, got.err = reply, err
		close(answered)
	})
	if !runtime.Receive(ctx, answered) {
		return nil, ctx.Err()
	}
	return got.reply, got.err
}
