package lifecycle

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/memorypool"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Moving an open branch
//
// The worker pauses the sandbox's processes, and lets another fetch the branch and the scratch folders. Nothing is stored.
// That one asks the leader for the attempt only once its own sandbox is ready, so after any failure the branch goes on here.

const (
	// spareOrdinals is more bodies than a worker can stage for a run that it is moving, and so does not commit.
	spareOrdinals = 1024
	// After so many moves have failed with an archive, the next has a smaller one. The branch matters more.
	triesPerArchive = 3
)

var (
	errNotTaken = errors.New("no other worker took the branch")
	errMoved    = errors.New("the run has moved to another worker")
)

// A Sandbox is that of an open branch.
type Sandbox interface {
	// Pause stops every process of the caller's.
	Pause() error
	// Kill ends them.
	Kill() error
	// Pack returns an archive of the sandbox's own folders, which can be read once, or nil if there can be none.
	// Unless whole is set, it leaves out temporaryScratch.
	Pack(whole bool) (Pieces, error)
}

// SetSandbox is called for each supervisor, once it is ready for commands.
func (o *Open) SetSandbox(sandbox Sandbox) { o.current.Store(sandbox) }

func (o *Open) sandbox() Sandbox {
	sandbox, _ := o.current.Load().(Sandbox)
	return sandbox
}

// A Parcel is what one worker fetches from another.
type Parcel struct {
	// State is an encoded pb.MovingRun.
	State   Pieces
	Scratch Pieces
}

// A Destination offers a branch to the worker that has asked for it.
type Destination func(*pb.Execute, *Parcel) error

// moveMemory is a share of its own, so that branches can leave a worker whose memory they have filled.
func (r *Run) moveMemory() memorypool.Share { return r.host.Memory.For("(moving)") }

// Move offers the branch to another worker. If it returns nil the run has moved, and ends here. Otherwise
// the caller resumes the sandbox. untold is a notice that the branch's caller has yet to hear.
// During a commit, it may be called only through WhileCommitWaits.
func (o *Open) Move(calls *pb.SavedCalls, untold string, to Destination) (err error) {
	s := o.session
	defer s.watch.pause()()
	if err := o.quieten(); err != nil {
		return err
	}
	if !s.inSubmit {
		s.steering.Lock()
		defer s.steering.Unlock()
		if s.submitting.Load() { // a refresh has stopped the supervisor
			return errSubmitting
		}
	}
	s.branch.SetMoving(true)
	defer s.branch.SetMoving(false)
	defer func() {
		if err != nil {
			s.Output.release()
		}
	}()
	parcel, size, release, err := o.pack(calls, untold)
	if err != nil {
		return err
	}
	defer release()
	move := &pb.Move{Attempt: s.currentAttempt(), Number: s.moves.Add(1), Ordinal: s.ordinal + spareOrdinals, StateBytes: size}
	spec := s.spec.CloneVT()
	spec.TimeoutMs = uint32(s.timeLimit().Milliseconds())
	sending := to(&pb.Execute{
		Spec: spec, Move: move, Restart: true, Detach: true, LostWorker: s.host.Name,
		ConfigEpoch: world{Run: s.Run}.Settings().Epoch,
	}, parcel)
	// Whatever that worker says, only the leader knows who has the run.
	err = s.amend(s.lease, &pb.Amend{ClosedMove: move.Number})
	if _, ended := errors.AsType[*over](err); ended || errors.Is(err, errFenced) || s.lease.Err() != nil {
		s.kill(errMoved)
		return nil
	}
	return cmp.Or(err, sending, errNotTaken)
}

// pack returns the paused branch, and the size of its state. That borrows memory until release is called.
func (o *Open) pack(calls *pb.SavedCalls, untold string) (parcel *Parcel, size int64, release func(), err error) {
	s := o.session
	output := &pb.SavedMove{}
	s.Output.save(output)
	const onTheirWay = 2 * PieceBytes
	moving, release, lostFiles, err := s.saveForMove(int64(output.SizeVT()+calls.SizeVT()+s.work.save().SizeVT()) + onTheirWay)
	if err != nil {
		return nil, 0, nil, err
	}
	move := moving.Saved.Move
	move.Start, move.End, move.OutputDropped = output.Start, output.End, output.OutputDropped
	move.ElapsedNs, move.Calls, moving.UntoldNotice = int64(s.watch.elapsed()), calls, untold
	moving.Secrets = s.Output.secrets.save()
	if s.agentCPU != nil {
		move.CpuNs += int64(s.agentCPU())
	}
	parcel = &Parcel{Scratch: PiecesOf(nil)}
	lostScratch, err := o.packScratch(func(pieces Pieces, whole bool) bool {
		if tries := s.archivesSent.Load(); tries >= 2*triesPerArchive || whole && tries >= triesPerArchive {
			return false
		}
		moving.HasScratch, parcel.Scratch = true, func(offset int64) ([]byte, error) {
			if offset == 0 {
				s.archivesSent.Add(1)
			}
			return pieces(offset)
		}
		return true
	})
	event := fmt.Sprintf("the branch has moved, because %s was stopping", s.host.Name)
	move.Notice = lostNotice(event, slices.Concat(lostScratch, lostFiles)...)
	state, encoding := moving.MarshalVT()
	if err = cmp.Or(err, encoding); err != nil {
		release()
		return nil, 0, nil, err
	}
	parcel.State = PiecesOf(state)
	return parcel, int64(len(state)), release, nil
}

// saveForMove leaves out as few of the workspace's scratch files as it must to fit, and names those. It leaves out none
// for memory that other moves will give back. besides is the size of what goes with the result.
func (s *session) saveForMove(besides int64) (moving *pb.MovingRun, release func(), lost []string, err error) {
	const ignored = "the files that .gitignore ignores"
	for _, lost = range [][]string{nil, {ignored}, {branch.GitDir, ignored}} {
		keep, omit := []string{""}, omissions(0)
		if slices.Contains(lost, ignored) {
			keep = nil
		}
		if slices.Contains(lost, branch.GitDir) {
			omit = withoutGit
		}
		loan := loan{share: s.moveMemory(), besides: besides}
		moving, err = s.save(omit, keep, loan.takeForBranch)
		if err == nil && omit == withoutGit {
			moving.Saved.Undone, err = s.undoneByGit()
		}
		if err == nil {
			return moving, loan.repay, lost, nil
		}
		if loan.repay(); !errors.Is(err, limits.ErrExceeded) || loan.couldFit {
			break
		}
	}
	return nil, nil, nil, err
}

func (w *watch) elapsed() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.elapsedLocked()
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
	o.savedFrames = new(o.count())
	move.Start, move.End = &pb.Output{Masked: o.secrets.hidInOutput()}, (&pb.Output{Frames: o.end.frames}).CloneVT()
	for len(move.Start.Frames) < o.count() {
		move.Start.Frames = append(move.Start.Frames, o.from(len(move.Start.Frames))...)
	}
	move.OutputDropped = o.dropped
}
