package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/bench/checker"
	"github.com/branchyard/branchyard/internal/bench/trace"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

const (
	// leadTime lets the streams open and the first runs be prepared.
	leadTime = 200 * time.Millisecond
	// warmUp comes before the measured part of a closed loop.
	warmUp = 2 * time.Second
	// prepareAhead is how many runs are parsed and encoded before they are due.
	prepareAhead  = 512
	askAgainAfter = 100 * time.Millisecond
	progressEvery = 5 * time.Second
	// killedWithin is how long the receipts of killed runs may take.
	killedWithin = 30 * time.Second
	// silenceAllowed, on top of six passes of the longest script, is how long no run may end before the rest are given up.
	silenceAllowed = 5 * time.Minute
)

var errGaveUp = errors.New("none came in time")

// offering is the state of the load phase.
type offering struct {
	*Bench
	ctx      context.Context
	stop     context.CancelCauseFunc
	session  session
	pipeline *client.Pipeline
	start    time.Time
	// arriving ends when the arrivals do.
	arriving    context.Context
	endArrivals context.CancelFunc

	outstanding    sync.WaitGroup
	offered, ended atomic.Int64
	longestUs      atomic.Int64
	// latest is the commit that was acknowledged last.
	latest atomic.Pointer[checker.Record]
}

// Offer sends this machine's part of the runs to a loaded cluster, and returns when all have ended.
func (b *Bench) Offer(ctx context.Context) (*Recording, error) {
	o, recording, err := b.open(ctx)
	if err != nil {
		return nil, err
	}
	return recording, o.run(ctx, recording)
}

func (o *offering) run(ctx context.Context, recording *Recording) error {
	defer o.pipeline.Close()
	var watchers sync.WaitGroup
	watchers.Go(func() { recording.Samples = o.sampleLive() })
	watchers.Go(func() { recording.CPU = o.measureCPU() })
	watchers.Go(o.watch)
	watchers.Go(func() {
		select {
		case <-o.Enough:
			o.endArrivals()
		case <-o.arriving.Done():
		}
	})

	if generator, ok := o.Source.(*trace.Generator); ok && generator.ClosedLoop() {
		recording.Records = o.closedLoop()
	} else {
		recording.Records = o.openLoop()
	}
	o.sleepUntil(o.arriving, o.Source.Header().Duration())
	o.endArrivals()
	recording.DurationUs = min(recording.DurationUs, max(o.nowUs(), 0))
	o.outstanding.Wait()
	cause := context.Cause(o.ctx)
	o.stop(nil)
	watchers.Wait()
	if cause != nil && !errors.Is(cause, errGaveUp) {
		o.killRest()
		return cause
	}
	return o.fetchOutputs(ctx, recording.Records)
}

// open connects, waits for the rest of the team if there is one, and sets the start.
func (b *Bench) open(ctx context.Context) (_ *offering, _ *Recording, err error) {
	o := &offering{Bench: b}
	if o.session, err = lastSession(ctx, o.Client); err != nil {
		return nil, nil, err
	}
	if o.session.base == 0 {
		return nil, nil, errors.New("the cluster is not loaded; run the same command with --load-only first")
	}
	tenants, err := o.Client.Tenants(ctx)
	if err != nil {
		return nil, nil, err
	}
	recording := &Recording{Format: recordingFormat, Settings: o.Settings, Part: o.Part, Parts: max(o.Parts, 1)}
	recording.Base, recording.DurationUs = o.session.base, o.Source.Header().Duration().Microseconds()
	recording.PlainRetry, recording.Capacity, recording.LiveQuota, recording.ReadQuota = o.PlainRetry, o.Capacity, map[string]int{}, map[string]int{}
	for _, tenant := range tenants {
		recording.LiveQuota[tenant.Name] = int(cmp.Or(tenant.MaxLiveRuns, limits.DefaultLiveRuns))
		recording.ReadQuota[tenant.Name] = int(cmp.Or(tenant.MaxReads, limits.DefaultReads))
	}
	if b.Part == 0 {
		if err := b.readInitialState(ctx, recording.Base); err != nil {
			return nil, nil, err
		}
	}
	if err := b.assemble(ctx); err != nil {
		return nil, nil, err
	}
	o.start = time.Now().Add(leadTime)
	if o.Concurrency > 0 {
		o.start = o.start.Add(warmUp)
	}
	if !o.StartAt.IsZero() {
		if o.StartAt.Before(o.start) {
			return nil, nil, fmt.Errorf("the start, %s, has passed or is too near", o.StartAt.Format(time.RFC3339))
		}
		o.start = time.Now().Add(time.Until(o.StartAt))
	}
	recording.Start = o.start
	b.say("runs arrive from the Unix time %.3f", float64(o.start.UnixMilli())/1000)
	o.ctx, o.stop = context.WithCancelCause(ctx)
	o.arriving, o.endArrivals = context.WithCancel(o.ctx)
	o.pipeline, err = o.Client.NewPipeline(o.ctx)
	return o, recording, err
}

func (o *offering) nowUs() int64 { return time.Since(o.start).Microseconds() }

// sleepUntil returns false if ctx ends first.
func (o *offering) sleepUntil(ctx context.Context, at time.Duration) bool {
	if wait := at - time.Since(o.start); wait > 0 {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// openLoop offers each run when it is due, whatever became of the earlier ones.
func (o *offering) openLoop() (records []*checker.Record) {
	type prepared struct {
		spec   *api.RunSpec
		record *checker.Record
	}
	ready := make(chan prepared, prepareAhead)
	go func() {
		defer close(ready)
		for run, err := range trace.Part(o.Source, o.Part, max(o.Parts, 1)) {
			if err != nil {
				o.stop(err)
			}
			if o.arriving.Err() != nil {
				return
			}
			spec, record := o.request(o.session, run)
			ready <- prepared{spec, record}
		}
	}()
	for next := range ready {
		if o.sleepUntil(o.arriving, time.Duration(next.record.ArrivalUs)*time.Microsecond) {
			records = append(records, next.record)
			o.send(next.spec, next.record, func() {})
		}
	}
	return records
}

// closedLoop has each agent start a run as soon as its last has ended. The warm-up's times are negative.
func (o *offering) closedLoop() (records []*checker.Record) {
	var agents sync.WaitGroup
	var started atomic.Int64
	byAgent := make([][]*checker.Record, o.Concurrency)
	for agent := range byAgent {
		agents.Go(func() {
			ended := make(chan struct{}, 1)
			for o.sleepUntil(o.arriving, -warmUp) && time.Since(o.start) < o.Source.Header().Duration() {
				run, err := o.Source.Fetch((started.Add(1)-1)*int64(max(o.Parts, 1)) + int64(o.Part))
				if err != nil {
					o.stop(err)
					return
				}
				spec, record := o.request(o.session, run)
				record.ArrivalUs = o.nowUs()
				byAgent[agent] = append(byAgent[agent], record)
				o.send(spec, record, func() { ended <- struct{}{} })
				<-ended
			}
		})
	}
	agents.Wait()
	for _, own := range byAgent {
		records = append(records, own...)
	}
	return records
}

// send offers a run once. While its outcome is unknown it asks again by the same id, which starts nothing twice.
// The client reports no refusal of such a run, so it is asked for until it has a receipt.
func (o *offering) send(spec *api.RunSpec, record *checker.Record, then func()) {
	o.outstanding.Add(1)
	o.offered.Add(1)
	if record.OwnUs > o.longestUs.Load() {
		o.longestUs.Store(record.OwnUs)
	}
	record.SentUs = o.nowUs()
	var answered func(*api.RunResult, error)
	answered = func(result *api.RunResult, err error) {
		record.EndedUs = o.nowUs()
		refusal, refused := errors.AsType[*client.RefusedError](err)
		_, unknown := errors.AsType[*client.UnknownOutcomeError](err)
		switch {
		case err == nil:
			record.AcceptedUs = o.acceptedUs(result.Receipt, record.EndedUs)
			if complete(record, result); record.Outcome == api.Committed {
				if o.latest.Store(record); o.Committed != nil {
					o.Committed(record)
				}
			}
		case refused:
			record.Outcome, record.Reason, record.RetryAfterUs = checker.Refused, shared(refusal.Quota), refusal.RetryAfter.Microseconds()
		case o.ctx.Err() != nil:
			record.Detail = context.Cause(o.ctx).Error()
		case unknown || errors.Is(err, client.ErrUnavailable):
			time.AfterFunc(delayAfter(err), func() { o.pipeline.Go(spec, answered) })
			return
		default:
			o.stop(fmt.Errorf("run %s: %w", spec.Id, err))
		}
		o.ended.Add(1)
		then()
		o.outstanding.Done()
	}
	o.pipeline.Go(spec, answered)
}

// acceptedUs goes by the leader's clock. If that is ahead, the run's length still bounds the error.
func (o *offering) acceptedUs(receipt *api.Receipt, endedUs int64) int64 {
	length := time.Duration(receipt.EndedUnixNs - receipt.AcceptedUnixNs)
	return max(min(time.Unix(0, receipt.AcceptedUnixNs).Sub(o.start).Microseconds(), endedUs-length.Microseconds()), 0)
}

// delayAfter is how long to wait before asking again for a run that got no answer.
func delayAfter(err error) time.Duration {
	if unknown, is := errors.AsType[*client.UnknownOutcomeError](err); is {
		if refusal, refused := errors.AsType[*client.RefusedError](unknown.Cause); refused {
			return max(refusal.RetryAfter, askAgainAfter)
		}
	}
	return askAgainAfter
}

// watch reports progress, and gives up on receipts that do not come.
func (o *offering) watch() {
	var lastEnded int64
	var lastProgress, lastArrival time.Duration
	for at := time.Second; o.sleepUntil(o.ctx, at); at += time.Second {
		offered, ended := o.offered.Load(), o.ended.Load()
		if at%progressEvery == 0 {
			o.say("%s: %d runs offered, %d live", at, offered, offered-ended)
		}
		if ended != lastEnded || ended == offered {
			lastEnded, lastProgress = ended, at
		}
		if o.arriving.Err() == nil {
			lastArrival = at
		}
		patience := silenceAllowed + limits.Attempts*time.Duration(o.longestUs.Load())*time.Microsecond
		if ended < offered && (at-lastProgress > patience || o.Drain > 0 && at-lastArrival > o.Drain) {
			o.say("killing the %d runs that are left", offered-ended)
			o.endArrivals()
			// A run that is still on its way is not live, so one round of kills can miss it.
			for deadline := at + killedWithin; at < deadline && o.sleepUntil(o.ctx, at); at += time.Second {
				o.killRest()
			}
			o.stop(errGaveUp)
		}
	}
}

// killRest ends every live run of the trace's tenants.
func (o *offering) killRest() {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(o.ctx), 10*time.Second)
	defer cancel()
	var kills errgroup.Group
	for _, tenant := range o.Source.Header().Tenants {
		kills.Go(func() error { return o.Client.KillTenant(ctx, tenant.ID) })
	}
	if err := kills.Wait(); err != nil {
		o.say("some runs may still be live: %v", err)
	}
}
