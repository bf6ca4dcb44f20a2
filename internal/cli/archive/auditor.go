package archive

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// The pause after a look is periodsPerLook, and one more period for each namesPerPeriod that it has listed.
	// That is one page of S3's, so looks add about one call to the three of each period, however long the log is.
	periodsPerLook, namesPerPeriod = 10, 1000
	parallelReads                  = 16
)

// An auditor looks, again and again and beside the follower, for every object that a restore of the newest version needs.
// It lists their names. It reads only a base's own object and, once, each segment that this process has not written.
type auditor struct {
	*Archiver
	// failing is above zero while a call is being tried again. Meanwhile nothing is known to be there.
	failing atomic.Int32
	// look is nil between two looks. Only that goroutine uses parts and listed meanwhile.
	look *look
	due  time.Time
	// parts has the names that each segment holds, and fresh those that have been written since the last look began.
	parts, fresh map[span][]string
	listed       int
}

type look struct {
	cancel func()
	done   chan struct{}
	err    error
}

func newAuditor(a *Archiver) *auditor {
	return &auditor{Archiver: a, parts: map[span][]string{}, fresh: map[span][]string{}}
}

// tend starts a look that is due, or says how one has ended. It never waits.
func (a *auditor) tend(ctx context.Context, own span, at mark) (ended bool, err error) {
	if l := a.look; l != nil {
		select {
		case <-l.done:
		default:
			return false, nil
		}
		a.stop()
		a.due = time.Now().Add(time.Duration(periodsPerLook+a.listed/namesPerPeriod) * a.Period)
		return true, l.err
	} else if time.Now().Before(a.due) {
		return false, nil
	}
	maps.Copy(a.parts, a.fresh)
	clear(a.fresh)
	ctx, cancel := context.WithCancel(ctx)
	l := &look{cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(l.done)
		maps.DeleteFunc(a.parts, func(segment span, _ []string) bool { return !own.from.before(segment.to) })
		if l.err = a.checkBases(ctx, own, at); isDamage(l.err) { // or a pruning has taken it, for a base that came meanwhile
			l.err = a.checkBases(ctx, own, at)
		}
	}()
	a.look = l
	return false, nil
}

func (a *auditor) stop() {
	if a.look != nil {
		a.look.cancel()
		<-a.look.done
		a.look = nil
	}
}

// ask waits out the bucket's failures, and returns damage.
func (a *auditor) ask(ctx context.Context, call func() error) (damage error) {
	var failed int32
	err := a.persist(ctx, func() error {
		if damage = call(); damage == nil || isDamage(damage) {
			return nil
		}
		a.failing.Add(1)
		failed++
		return damage
	})
	a.failing.Add(-failed)
	return cmp.Or(err, damage)
}

// checkBases fails unless the follower's own base, or a later one, leads to a mark.
func (a *auditor) checkBases(ctx context.Context, own span, at mark) error {
	a.listed = 0
	var bases []span
	if err := a.ask(ctx, func() (err error) {
		bases, err = a.listBases(ctx)
		return err
	}); err != nil {
		return err
	}
	fault := a.damage(own.baseName(), "missing")
	for _, base := range slices.Backward(bases) {
		if base.from.before(own.from) {
			continue
		}
		if fault = a.checkBase(ctx, base); fault == nil {
			fault = a.checkLog(ctx, base.from, slices.MaxFunc([]mark{at, base.to}, mark.compare))
		}
		if !isDamage(fault) {
			break
		}
	}
	return fault
}

func (a *auditor) checkBase(ctx context.Context, base span) error {
	var volume *pb.ArchiveVolume
	held := nameSet{}
	err := a.ask(ctx, func() (err error) {
		if volume, err = a.get(ctx, base.baseName()); err == nil {
			_, err = a.spansAndParts(ctx, partsFolder(base.from), held)
		}
		return err
	})
	a.listed += len(held)
	return cmp.Or(err, a.missing(volume.GetParts(), held))
}

func (a *auditor) checkLog(ctx context.Context, from, to mark) error {
	var segments []span
	held := nameSet{}
	if err := a.ask(ctx, func() (err error) {
		segments, err = a.segmentsAndParts(ctx, from.version, held)
		return err
	}); err != nil {
		return err
	}
	a.listed += len(segments) + len(held)
	var fault error // the first since the last segment that was taken
	take := func(next span) (bool, error) {
		parts, known := a.parts[next]
		missing := a.missing(parts, held)
		if fault = cmp.Or(fault, missing); known && missing == nil {
			fault = nil
			return true, nil
		}
		return false, nil
	}
	reached, _ := follow(from, segments, take) // which never fails
	if !reached.before(to) {
		return nil
	}
	unread := a.learn(ctx, slices.DeleteFunc(slices.Clone(segments), func(other span) bool {
		_, known := a.parts[other]
		return known || !reached.before(other.to) || !other.from.before(to)
	}))
	if unread != nil && !isDamage(unread) {
		return unread
	}
	if reached, _ = follow(reached, segments, take); reached.before(to) {
		return cmp.Or(fault, unread, a.gap(reached, segments, to))
	}
	return nil
}

// learn reads which parts each of some segments has. It goes on past damage.
func (a *auditor) learn(ctx context.Context, segments []span) error {
	parts, faults := make([][]string, len(segments)), make([]error, len(segments))
	var reads errgroup.Group
	reads.SetLimit(parallelReads)
	for i := 0; i < len(segments) && ctx.Err() == nil; i++ {
		reads.Go(func() error {
			faults[i] = a.ask(ctx, func() error {
				volume, err := a.get(ctx, segments[i].segmentName())
				for _, part := range volume.GetParts() {
					parts[i] = append(parts[i], strings.Clone(part)) // or it would keep the whole object in memory
				}
				return err
			})
			return nil
		})
	}
	if err := cmp.Or(reads.Wait(), ctx.Err()); err != nil {
		return err
	}
	for i, segment := range segments {
		if faults[i] == nil {
			a.parts[segment] = parts[i]
		}
	}
	return cmp.Or(faults...)
}
