package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/workerapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// Most runs that end sooner than this bring their output with them, and are never tailed.
	tailDelay      = 50 * time.Millisecond
	restartedFrame = 1 << 31
	// framesPerWorker is more than fit in a run's output.
	framesPerWorker = 1 << 20
	// eventBytes is the size at which an event takes no more frames.
	eventBytes = 1 << 20
)

// firstFrame is the position of a run's first frame. A restart loses the earlier ones, of which a client may have seen any number.
func firstFrame(lostWorker string, losses uint32) uint32 {
	if lostWorker != "" {
		return restartedFrame + (max(losses, 1)-1)*framesPerWorker
	}
	return 0
}

// An outputStream sends a run's frames in order: from its worker while it is live, and then from the stores.
type outputStream struct {
	gateway *gateway
	caller  *caller
	account *account
	stream  *connect.ServerStream[api.RunEvent]
	id      string
	next    uint32
	// placed has the worker to which this call has given the run, if any. It is nil for a call that only reads.
	placed *atomic.Pointer[rpc.Client]
}

func (g *gateway) RunAttached(ctx context.Context, request *api.RunRequest, stream *connect.ServerStream[api.RunEvent]) error {
	e, err := g.admit(callerOf(ctx), request)
	if err != nil {
		return err
	}
	e.Index = e.caller.position.Index // or a run that has just ended could wait in a queue, only to find its receipt
	output := &outputStream{gateway: g, caller: e.caller, account: accountOf(ctx), stream: stream, id: request.Spec.Id, placed: &e.executing}
	var result *api.RunResult
	output.followDuring(ctx, tailDelay, func() { result, err = e.run(ctx) })
	if err != nil {
		return err
	}
	if !e.wholeOutput && result.Receipt != nil {
		end, _, err := g.findRun(ctx, e.caller, result.Id)
		if err == nil {
			result.Output, err = g.storedOutput(ctx, end)
		}
		if result.OutputLost = outputLost(end); err != nil {
			return afterAcceptance(err)
		}
	}
	return afterAcceptance(output.finish(result))
}

// afterAcceptance words a failure that came once a run was accepted. Any other code would say that it was not.
func afterAcceptance(err error) error {
	if err == nil {
		return nil
	}
	return unavailable("the run was accepted, but its result cannot be sent: %s", public(err).Message())
}

func outputLost(end *pb.End) bool { return end.GetOutputLost() || end.GetCollected() }

func (g *gateway) Logs(ctx context.Context, request *api.LogsRequest, stream *connect.ServerStream[api.RunEvent]) error {
	who := callerOf(ctx)
	output := &outputStream{gateway: g, caller: who, account: accountOf(ctx), stream: stream, id: request.Id, next: request.FromFrame}
	end, live, err := g.findAnywhere(ctx, who, request.Id)
	switch {
	case err != nil:
		return err
	case live != nil && !request.Follow:
		return output.tail(ctx, live, true)
	case live != nil:
		output.followDuring(ctx, 0, func() { end, err = g.awaitAnywhere(ctx, who, live) })
		if err != nil {
			return err
		}
	}
	frames, err := g.storedOutput(ctx, end)
	if err != nil {
		return err
	}
	return output.finish(&api.RunResult{Id: request.Id, Receipt: end.Receipt, Output: frames, OutputLost: outputLost(end)})
}

// followDuring streams live output until wait returns. Failures only delay frames, which finish then sends.
func (o *outputStream) followDuring(ctx context.Context, delay time.Duration, wait func()) {
	ctx, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for ; sleep.For(ctx, delay); delay = min(2*delay+retryDelay, time.Second) {
			if o.tailPlaced(ctx) {
				continue
			}
			live, _, _ := o.gateway.LiveRun(ctx, o.caller.tenant, o.id, false)
			if live != nil && o.caller.owns(live.Owner()) {
				_ = o.tail(ctx, live, false)
			}
		}
	}()
	wait()
	cancel()
	<-stopped
}

// tailPlaced is tail for the worker that was given the run, and spares the leader a call.
// It returns false if the leader must be asked where the run is, or whose it is.
func (o *outputStream) tailPlaced(ctx context.Context) bool {
	if o.placed == nil || o.next >= restartedFrame {
		return false
	}
	worker := o.placed.Load()
	for worker != nil {
		output, err := workerapi.Tail.Call(ctx, worker, &pb.Tail{Run: o.id, FromFrame: o.next})
		switch {
		case err != nil || output.Unknown: // it may still be in the worker's queue
			return true
		case output.Tenant == "" || !o.caller.owns(output.Tenant):
			return false
		}
		err = o.sendLive(output)
		if err != nil || output.Done || len(output.Frames) == 0 {
			return true
		}
	}
	return false
}

// tail sends a live run's output until the run ends, or only as far as it has got. Only a run on a worker has any.
func (o *outputStream) tail(ctx context.Context, live *api.LiveRun, soFar bool) error {
	first := firstFrame(live.LostWorker, live.LostWorkers)
	o.next = max(o.next, first)
	for worker := o.gateway.reach(live.Worker); worker != nil; {
		output, err := workerapi.Tail.Call(ctx, worker, &pb.Tail{Run: o.id, FromFrame: o.next - first, AtOnce: soFar})
		if err != nil {
			return unavailable("%s has the run's output, and does not give it: %v", live.Worker, err)
		} else if output.Unknown {
			return unavailable("the run has just left %s", live.Worker)
		} else if err := o.sendLive(output); err != nil || output.Done || len(output.Frames) == 0 {
			return err
		}
	}
	return nil
}

func (o *outputStream) sendLive(output *pb.Output) error {
	live := o.account.another() // the call's own is busy with the run
	defer live.release(forAnswers)
	if err := live.holdAnswer(output.SizeVT()); err != nil {
		return err
	}
	frames := publicFrames(output.Frames)
	for _, frame := range frames {
		frame.Masked = output.Masked
	}
	return o.send(frames)
}

func (o *outputStream) send(frames []*api.OutputFrame) error {
	if len(frames) == 0 {
		return nil
	}
	if _, err := o.gateway.identify(o.caller.token, nil); err != nil {
		return err
	}
	for len(frames) > 0 {
		count := 0
		for size := 0; count < len(frames) && size < eventBytes; count++ {
			size += len(frames[count].Data)
		}
		event := &api.RunEvent{FirstFrame: o.next, Output: frames[:count]}
		o.next, frames = o.next+uint32(count), frames[count:]
		if err := o.stream.Send(event); err != nil {
			return err
		}
	}
	return nil
}

// finish sends the frames of result's whole output that are still missing, and then the result.
func (o *outputStream) finish(result *api.RunResult) error {
	if err := o.account.holdAnswer(result.SizeVT()); err != nil {
		return err
	}
	first := firstFrame(result.Receipt.GetLostWorker(), result.Receipt.GetLostWorkers())
	o.next = max(o.next, first)
	if err := o.send(result.Output[min(int(o.next-first), len(result.Output)):]); err != nil {
		return err
	}
	result.Output = nil
	return o.stream.Send(&api.RunEvent{FirstFrame: o.next, Result: result})
}

func (g *gateway) storedOutput(ctx context.Context, end *pb.End) ([]*api.OutputFrame, error) {
	switch {
	case end.GetOutputLost():
		return notice("the run ended without its output being stored, so whatever it printed is lost"), nil
	case end.GetCollected():
		return notice("the run is older than the history that the cluster retains, so its output is gone"), nil
	}
	if err := makeRoom(ctx, end.GetOutput().GetSize()); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	data, err := g.stores.RunBody(ctx, end.GetReceipt().GetTenant(), end.GetReceipt().GetId(), end.GetOutput())
	if err != nil {
		return nil, err
	}
	var output pb.Output
	err = output.UnmarshalVT(data)
	return publicFrames(output.Frames), err
}

func notice(text string) []*api.OutputFrame {
	return []*api.OutputFrame{{Stderr: true, Attempt: 1, Data: []byte("branchyard: " + text + "\n")}}
}

func publicFrames(frames []*pb.Output_Frame) (public []*api.OutputFrame) {
	for _, frame := range frames {
		public = append(public, &api.OutputFrame{Stderr: frame.Stderr, Attempt: frame.Attempt, Data: frame.Data})
	}
	return public
}
