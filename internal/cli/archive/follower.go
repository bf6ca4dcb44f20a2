package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// notePeriod is how often an archiver with no news tells the cluster that it is alive.
const notePeriod = time.Minute

// A follower writes segments, has bases written beside them, and confirms what both together can restore.
type follower struct {
	*Archiver
	// at is where the last segment ends. It is nil until a base gives the log somewhere to start.
	at       *pb.ArchivePosition
	logBytes uint64 // since the last base
	// Segments lead to at with no gap from base, and from next if that is not later. They have yet to pass next.to.
	base, next *base
	copying    *copying
	unfinished *pb.ArchivePosition // of a base that an earlier archiver began
	damaged    []span              // segments at the end of the log, which it writes again

	// These are the runs that have been written, and that ended without a commit at at's version. A store may have given
	// one from past at's index, so only those that an earlier answer had too are known to be covered by that mark.
	written, known []uint64

	confirmations []mark // in the bucket
	confirmed     *mark  // by this process
	noted         time.Time

	auditor *auditor
	// lost says that the cluster has yet to hear that the archive cannot restore what it may have confirmed.
	lost bool
}

// copying is a base under way.
type copying struct {
	cancel func()
	done   chan struct{}
	base   *base
	err    error
}

// resume finds out how far the archive has come. It reads the names, and only the last segment and the bases' own objects.
func (f *follower) resume(ctx context.Context) (err error) {
	if f.confirmations, err = f.listConfirmations(ctx); err != nil {
		return err
	}
	bases, err := f.listBases(ctx)
	for i := len(bases) - 1; i >= 0 && err == nil && f.base == nil; i-- {
		err = f.tolerate(f.resumeFrom(ctx, bases[i]))
	}
	if err != nil {
		return err
	}
	unfinished, err := f.unfinishedBase(ctx, bases)
	if unfinished == nil {
		return err
	}
	if err = f.join(ctx, unfinished); err == nil {
		f.unfinished = unfinished
	}
	return f.tolerate(err)
}

// tolerate reports damage, which a new base mends.
func (f *follower) tolerate(err error) error {
	if isDamage(err) {
		f.Report(Event{Kind: "trouble", Detail: err.Error()})
		return nil
	}
	return err
}

func (f *follower) resumeFrom(ctx context.Context, found span) error {
	volume, err := f.get(ctx, found.baseName())
	if err == nil {
		err = f.join(ctx, volume.Position)
	}
	switch usable := (&base{found, volume.GetBytes()}); {
	case err != nil:
		return err
	case !markOf(f.at).before(found.to):
		f.base = usable
	case f.next == nil:
		f.next = usable
	}
	return nil
}

// join fails unless segments lead from a base's position to where the log goes on. The first call finds out where that is.
func (f *follower) join(ctx context.Context, start *pb.ArchivePosition) error {
	segments, err := f.segments(ctx, start.Version)
	for i := len(segments) - 1; i >= 0 && err == nil && f.at == nil; i-- {
		last, unread := f.read(ctx, segments[i].segmentName(), ignore)
		if err = f.tolerate(unread); unread == nil {
			f.at, f.logBytes = last.Position, last.Bytes
		} else {
			f.damaged = append(f.damaged, segments[i])
		}
	}
	if err != nil {
		return err
	}
	f.at = cmp.Or(f.at, start)
	reached, _ := follow(markOf(start), segments, func(next span) (bool, error) { return !slices.Contains(f.damaged, next), nil })
	if reached.before(markOf(f.at)) {
		return f.gap(reached, segments, markOf(f.at))
	}
	return nil
}

// gap names the segment that is missing after a mark, on the way to a later one.
func (s *shelf) gap(reached mark, segments []span, wanted mark) error {
	missing := span{reached, wanted}
	for _, other := range segments {
		if !reached.before(other.to) {
			missing.from = other.to
		} else if reached.before(other.from) && other.from.before(missing.to) {
			missing.to = other.from
		}
	}
	return s.damage(missing.segmentName(), "missing")
}

func (f *follower) run(ctx context.Context) error {
	for tick := time.Tick(f.Period); ; {
		if behind, err := f.step(ctx); err != nil {
			return err
		} else if behind {
			continue
		}
		var copied chan struct{}
		if f.copying != nil {
			copied = f.copying.done
		}
		select {
		case <-tick:
		case <-copied:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// step writes one segment if there is anything new, and reports whether more is waiting.
func (f *follower) step(ctx context.Context) (behind bool, err error) {
	if err = f.tendBase(ctx); err == nil {
		behind, err = f.writeSegment(ctx)
	}
	if err == nil && f.base != nil {
		err = f.tendAudit(ctx)
	}
	if errors.Is(err, errCollected) || isDamage(err) {
		f.startAgain(err)
		return false, nil
	} else if err != nil {
		return false, err
	}
	if f.next != nil && !markOf(f.at).before(f.next.to) {
		f.base, f.next, f.lost = f.next, nil, false
	}
	return behind, f.confirm(ctx)
}

// startAgain confirms nothing more until there is a new base.
func (f *follower) startAgain(cause error) {
	event := Event{"trouble", f.at.GetVersion(), cause.Error() + ", so it starts again from a new base"}
	if isDamage(cause) {
		event.Kind, event.Detail = "lost", event.Detail+". Until that is written, the newest versions cannot be restored"
	}
	f.Report(event)
	f.stopBase()
	f.auditor.stop()
	*f = follower{Archiver: f.Archiver, auditor: newAuditor(f.Archiver), confirmations: f.confirmations, noted: f.noted, lost: f.lost || isDamage(cause)}
}

// tendAudit fails if a look has found that a restore would. A confirmation that is gone only has to be written again.
func (f *follower) tendAudit(ctx context.Context) error {
	if ended, err := f.auditor.tend(ctx, f.base.span, markOf(f.at)); !ended || err != nil {
		return err
	}
	return f.persist(ctx, func() error {
		marks, err := f.listConfirmations(ctx)
		if err == nil && f.confirmed != nil && (len(marks) == 0 || marks[len(marks)-1].before(*f.confirmed)) {
			f.confirmed = nil
		}
		return err
	})
}

// tendBase takes the base that has been written, or starts one that is due.
func (f *follower) tendBase(ctx context.Context) error {
	if c := f.copying; c != nil {
		select {
		case <-c.done:
		default:
			return nil
		}
		if f.stopBase(); c.err == nil {
			f.next, f.logBytes, f.NewBase = c.base, 0, false
			f.Report(Event{Kind: "base", Version: c.base.from.version})
		} else if !errors.Is(c.err, errCollected) {
			return c.err
		}
	}
	if !f.needsBase() {
		return nil
	}
	head, err := f.note(ctx, &api.ArchiveNote{Lost: f.lost})
	if err != nil {
		return err
	}
	head = cmp.Or(f.unfinished, head)
	f.at, f.unfinished, f.lost = cmp.Or(f.at, head), nil, false
	ctx, cancel := context.WithCancel(ctx)
	c := &copying{cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(c.done)
		c.base, c.err = f.writeBase(ctx, head)
	}()
	f.copying = c
	return nil
}

func (f *follower) needsBase() bool {
	switch {
	case f.at != nil && f.noted.IsZero(): // the first answer about the log shows whether this is the archive's cluster
		return false
	case f.next != nil || f.base == nil:
		return f.next == nil
	}
	due := f.NewBase || f.unfinished != nil || f.logBytes > max(f.base.bytes, f.BaseBytes)
	return due && f.at.Version == f.at.Ledger.Head // catching up comes first
}

func (f *follower) stopBase() {
	if f.copying != nil {
		f.copying.cancel()
		<-f.copying.done
		f.copying = nil
	}
}

func (f *follower) writeSegment(ctx context.Context) (behind bool, err error) {
	from := markOf(f.at)
	answer := f.newSink(ctx, segmentPrefix(from)+".")
	request := &api.ArchiveLogRequest{After: from.version, Hash: f.at.Hash, Known: f.known}
	if err := cmp.Or(f.persist(ctx, func() error { return f.Cluster.ReadArchiveLog(ctx, request, answer) }), answer.stored()); err != nil {
		return false, err
	}
	reached, to := answer.position, markOf(answer.position)
	if !from.before(to) {
		f.known = f.written
		return false, nil
	} else if answer.bytes == 0 && f.next == nil && settingsOf(reached).EqualVT(settingsOf(f.at)) {
		return false, nil
	}
	volume := &pb.ArchiveVolume{Position: reached, Parts: answer.parts, Records: answer.records, Bytes: f.logBytes + answer.bytes}
	if err := f.put(ctx, span{from, to}.segmentName(), volume); err != nil {
		return false, err
	}
	if f.known = f.written; to.version > from.version {
		f.known = nil
	}
	f.written = slices.Compact(slices.Sorted(slices.Values(slices.Concat(f.known, answer.uncommitted))))
	f.at, f.logBytes, f.auditor.fresh[span{from, to}] = reached, volume.Bytes, volume.Parts
	return reached.Version < reached.Ledger.Head, nil
}

// settingsOf returns what can change without any run ending.
func settingsOf(at *pb.ArchivePosition) *pb.LedgerSnapshot {
	return &pb.LedgerSnapshot{Config: at.Ledger.Config, HadSecrets: at.Ledger.HadSecrets}
}

// confirm tells the bucket how far a restore must get, and only then the cluster.
func (f *follower) confirm(ctx context.Context) error {
	at, version := markOf(f.at), (*uint64)(nil)
	whole := f.base != nil && f.auditor.failing.Load() == 0
	advanced := whole && (f.confirmed == nil || f.confirmed.before(at))
	if !advanced && time.Since(f.noted) < notePeriod {
		return nil
	}
	if advanced {
		name := f.path(confirmedFolder + at.String())
		if err := f.persist(ctx, func() error { return f.bucket.Put(ctx, name, []byte(f.base.baseName())) }); err != nil {
			return err
		}
		f.confirmations = slices.DeleteFunc(f.confirmations, func(other mark) bool {
			if other.before(at) {
				_ = f.bucket.Delete(ctx, f.path(confirmedFolder+other.String())) // one that stays does no harm
			}
			return !at.before(other)
		})
		f.confirmations, f.confirmed = append(f.confirmations, at), &at
	}
	if whole {
		version = &at.version
	}
	if _, err := f.note(ctx, &api.ArchiveNote{Confirmed: version}); err != nil {
		return err
	}
	if f.noted = time.Now(); version != nil {
		f.Report(Event{Kind: "confirmed", Version: at.version})
	}
	return nil
}
