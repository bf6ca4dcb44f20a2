package lifecycle

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Moving an open branch
//
// The worker stores a snapshot, and offers the run to another, whose acceptance takes the attempt over. Its own sandbox
// runs on meanwhile, so a move that fails costs the branch nothing.

// spareOrdinals is more bodies than a worker can stage for a run that it is moving, and so does not commit.
const spareOrdinals = 1024

var (
	errOldLeader = errors.New("the leading sequencer is of an earlier release: finish the upgrade first")
	errNotTaken  = errors.New("no other worker took the branch")
	errMoved     = errors.New("the run has moved to another worker")
)

func amendment(amend *pb.Amend) *pb.Request {
	return &pb.Request{Call: &pb.Request_Check{Check: &pb.Check{Amend: amend}}}
}

// amend changes what the leader knows of the run.
func (r *Run) amend(ctx context.Context, amend *pb.Amend) error {
	response, err := r.call(ctx, amendment(amend))
	if err == nil && response.Start == nil {
		return errOldLeader
	}
	return err
}

// Extend adds to the time limit of this attempt and any later one, and returns the new limit. Calls must not overlap.
func (r *Run) Extend(ctx context.Context, more time.Duration) (time.Duration, error) {
	limit, longest := r.timeLimit()+more, r.longestTimeLimit()
	if limit > longest {
		return 0, fmt.Errorf("its time limit is %v, and %v more would pass the %v that the tenant %q may ask for",
			r.timeLimit(), more, longest, r.spec.Tenant)
	}
	if err := r.amend(ctx, &pb.Amend{TimeoutMs: uint32(limit.Milliseconds())}); err != nil {
		return 0, err
	}
	r.extendedLimit.Store(int64(limit))
	return limit, nil
}

// Move offers the branch to another worker through send. If it returns nil the run has moved, and ends here.
// No commit may be under way.
func (o *Open) Move(pack Packer, calls *pb.SavedCalls, send func(*pb.Execute) error) error {
	s := o.session
	defer s.watch.pause()()
	moved := false
	defer func() {
		if !moved {
			s.Output.release()
		}
	}()
	from := s.currentAttempt()
	snapshot, err := s.storeForMove(pack, calls)
	if err != nil {
		return err
	}
	move := &pb.Move{Attempt: from, Number: s.moves.Add(1), Snapshot: snapshot, Ordinal: s.ordinal + spareOrdinals}
	spec := s.spec.CloneVT()
	spec.TimeoutMs = uint32(s.timeLimit().Milliseconds())
	sending := send(&pb.Execute{
		Spec: spec, Move: move, Restart: true, Detach: true, LostWorker: s.host.Name,
		ConfigEpoch: world{Run: s.Run}.Settings().Epoch,
	})
	// Whatever send says, only the leader knows who has the run.
	err = s.amend(s.lease, &pb.Amend{ClosedMove: move.Number})
	if _, ended := errors.AsType[*over](err); ended || errors.Is(err, errFenced) || s.lease.Err() != nil {
		moved = true
		s.kill(errMoved)
		return nil
	}
	return cmp.Or(err, sending, errNotTaken)
}

// A Packer returns an archive of the sandbox's own folders, or nil if there can be none. Unless whole is set, it
// leaves out /tmp and ~/.cache.
type Packer func(whole bool) []byte

// saveForMove leaves out as little scratch as it must to fit, and names that. What a build can make again goes first.
func (s *session) saveForMove(pack Packer) (saved *pb.SavedRun, release func(), lost []string, err error) {
	const ignored, temporary, home = "the files that .gitignore ignores", "/tmp, ~/.cache", "/tmp, $HOME"
	whole, homeOnly := pack(true), sync.OnceValue(func() []byte { return pack(false) })
	for _, lost = range [][]string{
		nil, {ignored}, {temporary}, {temporary, ignored}, {home}, {home, ignored}, {home, branch.GitDir, ignored},
	} {
		scratch, keep := whole, []string{""}
		if slices.Contains(lost, temporary) {
			scratch = homeOnly()
		}
		if slices.Contains(lost, home) {
			scratch = nil
		} else if scratch == nil {
			continue
		}
		if slices.Contains(lost, ignored) {
			keep = nil
		}
		saved, release, err = s.save(scratch, keep, !slices.Contains(lost, branch.GitDir))
		if !errors.Is(err, limits.ErrExceeded) {
			break
		}
	}
	return saved, release, lost, err
}

func (s *session) storeForMove(pack Packer, calls *pb.SavedCalls) (id string, err error) {
	saved, release, lost, err := s.saveForMove(pack)
	if err != nil {
		return "", err
	}
	defer release()
	notice := fmt.Sprintf("the branch has moved, because %s was stopping. Its processes were lost.", s.host.Name)
	if len(lost) > 0 {
		notice += " So were these, which could not be saved: " + strings.Join(lost, ", ") + "."
	}
	saved.Move = &pb.SavedMove{
		ElapsedNs: int64(s.watch.elapsed()), WaitedNs: s.tally.waited.Load(), CpuNs: s.tally.cpu.Load(),
		Calls: calls, Notice: notice,
	}
	if s.agentCPU != nil {
		saved.Move.CpuNs += int64(s.agentCPU())
	}
	s.Output.save(saved.Move)
	id, _, err = s.store(saved)
	return id, err
}

// arrive goes on with a branch that another worker has moved here.
func (s *session) arrive(saved *pb.SavedRun) error {
	move := saved.Move
	s.start.move, s.origin.current = move, s.spec.FromSnapshot
	s.tally.waited.Add(move.WaitedNs)
	s.tally.cpu.Add(move.CpuNs)
	s.watch.add(time.Duration(move.ElapsedNs))
	s.watch.renewLimit()
	s.willRepair.Store(saved.WillRepair)
	s.Output.load(move)
	s.notice("%s", move.Notice)
	return s.branch.Load(saved.Branch)
}

// Arrival returns, once, what came with a branch that has moved here. It is nil for any other.
func (o *Open) Arrival() *pb.SavedMove {
	move := o.session.start.move
	o.session.start.move = nil
	return move
}

// HasScratch reports whether the branch began with scratch folders, which each of its sandboxes must be given.
func (o *Open) HasScratch() bool { return len(o.session.start.scratch) > 0 }

func (w *watch) elapsed() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.elapsedLocked()
}

// add counts time that the attempt used elsewhere.
func (w *watch) add(used time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.used += used
}

// release shows followers what was written since save.
func (o *Output) release() {
	o.mu.Lock()
	defer o.wakeAndUnlock()
	o.savedFrames = nil
}

// save hides any later frames until release, because another worker may give their numbers to its own.
func (o *Output) save(move *pb.SavedMove) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.savedFrames = new(len(o.start.frames))
	move.Start, move.End = (&pb.Output{Frames: o.start.frames}).CloneVT(), (&pb.Output{Frames: o.end.frames}).CloneVT()
	move.OutputDropped = o.dropped
}

// load keeps the frames' numbers, by which followers know their places.
func (o *Output) load(move *pb.SavedMove) {
	list := func(saved *pb.Output) frameList {
		l := frameList{frames: saved.GetFrames()}
		for _, frame := range l.frames {
			l.size += frameCost + len(frame.Data)
		}
		return l
	}
	o.mu.Lock()
	defer o.wakeAndUnlock()
	o.start, o.end, o.dropped = list(move.Start), list(move.End), move.OutputDropped
	o.shown = len(o.start.frames)
}
