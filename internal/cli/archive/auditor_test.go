package archive

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/cli/archive/bucket"
)

// startArchiver runs one that writes many parts and no base of its own accord. await reads its events until one will do.
func (w *world) startArchiver(to bucket.Bucket) (await func(func(Event) bool), stop func()) {
	ctx, cancel := context.WithTimeout(w.Context, 2*time.Minute)
	events, done := make(chan Event), make(chan struct{})
	a := NewArchiver(w, historyID, to, func(event Event) {
		select {
		case events <- event:
		case <-ctx.Done():
		}
	})
	a.Period, a.Linger, a.PartBytes = time.Millisecond, 0, 1<<12
	go func() {
		defer close(done)
		_ = a.Run(ctx) // it is stopped
	}()
	stop = func() { cancel(); <-done }
	w.t.Cleanup(stop)
	return func(enough func(Event) bool) {
		w.t.Helper()
		for {
			select {
			case event := <-events:
				if enough(event) {
					return
				}
			case <-done:
				w.t.Fatal("the archiver has ended, or has not done so in two minutes")
			}
		}
	}, stop
}

func (w *world) confirmsHead(event Event) bool {
	return event.Kind == "confirmed" && event.Version == w.head().Version
}

func TestAnArchiverNoticesEachKindOfLostObject(t *testing.T) {
	t.Parallel()
	for kind, choose := range map[string]func(*world, *Plan) string{
		"a base's part": func(w *world, p *Plan) string { return must(p.get(w.Context, p.base.baseName())).Parts[0] },
		"a segment":     func(_ *world, p *Plan) string { return p.segments[len(p.segments)/2].segmentName() },
		"the last one":  func(_ *world, p *Plan) string { return p.segments[len(p.segments)-1].segmentName() },
		"a segment's part": func(w *world, p *Plan) (name string) {
			for i := 0; name == ""; i++ {
				if parts := must(p.get(w.Context, p.segments[i].segmentName())).Parts; len(parts) > 0 {
					name = parts[0]
				}
			}
			return name
		},
	} {
		for _, restarted := range []bool{false, true} {
			t.Run(fmt.Sprint(kind, ", restarted: ", restarted), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, 7)
				w.grow(10)
				w.still = true
				await, stop := w.startArchiver(w.bucket)
				await(w.confirmsHead)
				w.grow(20)
				await(w.confirmsHead)
				if restarted {
					stop()
					await, stop = w.startArchiver(w.bucket)
					await(w.confirmsHead)
				}
				plan := must(NewPlan(w.Context, w.bucket, "", nil))
				name := choose(w, plan)
				_ = w.bucket.Delete(w.Context, plan.path(name))
				await(func(event Event) bool {
					return event.Kind == "lost" && strings.Contains(event.Detail, name+" is missing")
				})
				await(func(event Event) bool {
					if event.Kind == "confirmed" {
						t.Error("it confirmed a version before its new base")
					}
					return event.Kind == "base"
				})
				await(w.confirmsHead)
				stop()
				if w.checkConfirmed(); w.withdrawals != 2 { // the first is that of an empty bucket
					t.Errorf("the cluster heard of %d losses", w.withdrawals)
				}
			})
		}
	}
}

// The new base has the position of the old, whose notes name the part.
func TestAQuietClustersArchiveIsMended(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8)
	w.grow(10)
	w.still = true
	await, _ := w.startArchiver(w.bucket)
	await(w.confirmsHead)
	plan := must(NewPlan(w.Context, w.bucket, "", nil))
	for _, name := range []string{must(plan.get(w.Context, plan.base.baseName())).Parts[0], confirmedFolder + markOf(plan.last).String()} {
		_ = w.bucket.Delete(w.Context, plan.path(name))
		await(w.confirmsHead)
		if _, err := NewPlan(w.Context, w.bucket, "", nil); err != nil {
			t.Fatalf("after the loss of %s: %v", name, err)
		}
	}
}

// watched counts the reads of segments, and can refuse to list the bases.
type watched struct {
	*memory
	reads   atomic.Int32
	refuses atomic.Bool
}

func (b *watched) Get(ctx context.Context, name string) ([]byte, error) {
	if strings.Contains(name, logFolder) {
		b.reads.Add(1)
	}
	return b.memory.Get(ctx, name)
}

func (b *watched) List(ctx context.Context, folder string) ([]string, error) {
	if b.refuses.Load() && strings.HasSuffix(folder, baseFolder) {
		return nil, errors.New("access denied")
	}
	return b.memory.List(ctx, folder)
}

func TestLooksReadEachSegmentOnceAndPauseByTheirLength(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 9)
	w.grow(10)
	w.still = true
	await, stop := w.startArchiver(w.bucket)
	await(w.confirmsHead)
	w.grow(20)
	await(w.confirmsHead)
	stop()
	plan, to := must(NewPlan(w.Context, w.bucket, "", nil)), &watched{memory: w.bucket}
	for n := range 5 * namesPerPeriod {
		w.bucket.objects[plan.path(fmt.Sprint(segmentPrefix(mark{}), ".", n))] = nil
	}
	a := newAuditor(NewArchiver(w, historyID, to, func(Event) {}))
	for range 3 {
		began := time.Now()
		for ended, err := false, error(nil); !ended; time.Sleep(time.Millisecond) {
			if ended, err = a.tend(w.Context, plan.base, markOf(plan.last)); err != nil {
				t.Fatal(err)
			}
		}
		if pause := 15 * time.Second; a.due.Before(began.Add(pause)) || a.due.After(time.Now().Add(pause)) {
			t.Errorf("the next look is in %v", time.Until(a.due))
		}
		a.due = time.Time{}
	}
	if reads := int(to.reads.Load()); reads != len(plan.segments) {
		t.Errorf("%d reads of %d segments", reads, len(plan.segments))
	}
}

func TestAnArchiverThatCannotLookConfirmsNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	w.grow(10)
	w.still = true
	to := &watched{memory: w.bucket}
	await, _ := w.startArchiver(to)
	await(w.confirmsHead)
	to.refuses.Store(true)
	await(func(event Event) bool { return event.Kind == "trouble" })
	before := len(w.bucket.clone().objects)
	w.grow(10)
	troubles := 0
	await(func(event Event) bool {
		if w.confirmsHead(event) {
			t.Error("it has confirmed the head")
		} else if len(w.bucket.clone().objects) > before {
			troubles++
		}
		return troubles == 100
	})
	to.refuses.Store(false)
	await(w.confirmsHead)
}
