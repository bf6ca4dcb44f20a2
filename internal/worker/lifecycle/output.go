package lifecycle

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/memorypool"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// shortOutput is the size up to which output travels with the receipt.
	shortOutput = 64 << 10
	// tailBytes bounds one reply to Frames.
	tailBytes = 1 << 20
	// endBytes of the limit on output are kept for its end, where errors and last answers are.
	endBytes   = 1 << 20
	startBytes = limits.OutputSize - endBytes
)

// Output is a run's output over all its attempts, with its tenant's secrets masked.
// Past the limit its middle is dropped. It is safe for concurrent use.
type Output struct {
	secrets *runSecrets // set under mu, before anything is written. Followers may come sooner

	mu      sync.Mutex
	shelf   shelf     // the first frames of the start
	start   frameList // the rest of what can be followed live. Its size includes shelved
	shelved int
	end     frameList // the latest of what followed the start, which only the stored form has
	dropped bool
	attempt uint32
	shown   int       // frames of the start that someone has seen, and that so cannot grow
	held    [2][]byte // for each stream, what might be the start of a secret
	closed  bool
	wake    func()
	catchUp func() // has the latest program's pipes emptied into this
	// savedFrames is set while a move has that many of the start. They cannot grow, and no others are shown.
	savedFrames *int
}

// count returns how many frames the start has.
func (o *Output) count() int { return o.shelf.frames + len(o.start.frames) }

// visible returns how many frames followers may be shown.
func (o *Output) visible() int { return *cmp.Or(o.savedFrames, new(o.count())) }

// fixed returns how many of the start's frames in memory cannot grow.
func (o *Output) fixed() int { return max(*cmp.Or(o.savedFrames, &o.shown)-o.shelf.frames, 0) }

// from returns some frames of the start, from one onwards.
func (o *Output) from(frame int) []*pb.Output_Frame {
	if frame < o.shelf.frames {
		return o.shelf.from(frame)
	}
	return o.start.frames[frame-o.shelf.frames:]
}

// shelve moves each whole batch of the start out of memory.
func (o *Output) shelve() {
	for o.start.size-o.shelved >= batchBytes {
		count := 0
		for end := o.shelved + batchBytes; o.shelved < end; count++ {
			o.shelved += frameCost + len(o.start.frames[count].Data)
		}
		o.shelf.add(o.start.frames[:count])
		o.start.frames = slices.Concat(o.start.frames[count:]) // a copy lets the others go
	}
}

func (o *Output) hide(tenant func() *api.Tenant) {
	hidden := newRunSecrets(tenant)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.secrets = hidden
}

func (o *Output) shelveIn(newFile func() (branch.Spill, error), share memorypool.Share) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.shelf.newFile, o.shelf.share = newFile, share
}

func (o *Output) setCatchUp(catchUp func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.catchUp = catchUp
}

func (o *Output) begin(attempt uint32) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.attempt = attempt
}

type stream struct {
	output *Output
	stderr bool
}

func (o *Output) stream(stderr bool) io.Writer { return stream{o, stderr} }

func (s stream) Write(p []byte) (int, error) {
	o := s.output
	o.mu.Lock()
	defer o.wakeAndUnlock()
	held := &o.held[0]
	if s.stderr {
		held = &o.held[1]
	}
	text := p
	if len(*held) > 0 {
		text = slices.Concat(*held, p)
	}
	var safe []byte
	safe, *held, _ = o.secrets.maskOutput(text, true)
	o.add(s.stderr, safe)
	return len(p), nil
}

// flush lets out what was held back, once the program that wrote it has ended.
func (o *Output) flush() {
	o.mu.Lock()
	defer o.wakeAndUnlock()
	for i := range o.held {
		o.add(i == 1, o.rest(i))
		o.held[i] = nil
	}
}

// rest returns what a stream has held back, as it is shown if nothing follows.
func (o *Output) rest(stream int) []byte {
	safe, _, _ := o.secrets.maskOutput(o.held[stream], false)
	return safe
}

// deliver adds what a built-in agent has for its caller, such as a message, which is neither masked nor cut short.
func (o *Output) deliver(result []byte) {
	o.mu.Lock()
	defer o.wakeAndUnlock()
	if o.end.size > 0 { // it must follow the end, as it does in the stored form
		return
	}
	for part := range slices.Chunk(result, tailBytes) {
		o.start.append(false, o.attempt, part, o.fixed())
	}
}

// repeat adds what a lost worker had saved, as if its program had run again.
func (o *Output) repeat(saved *pb.SavedMove) {
	o.secrets.inherit(saved.Start)
	for _, frame := range slices.Concat(saved.Start.GetFrames(), saved.End.GetFrames()) {
		_, _ = o.stream(frame.Stderr).Write(frame.Data) // it cannot fail
	}
}

func (o *Output) add(stderr bool, p []byte) {
	if o.closed {
		return
	}
	fits := min(len(p), max(startBytes-o.start.size, 0))
	o.start.append(stderr, o.attempt, p[:fits], o.fixed())
	o.end.append(stderr, o.attempt, p[fits:], 0)
	o.shelve()
	if o.end.size <= endBytes {
		return
	}
	o.end.keepLast(endBytes)
	if !o.dropped {
		const notice = "\nbranchyard: the output has passed its limit of %d MiB. Some is dropped here, " +
			"and its last %d MiB follows when the run ends\n"
		o.start.append(true, o.attempt, fmt.Appendf(nil, notice, limits.OutputSize>>20, endBytes>>20), o.fixed())
		o.dropped = true
	}
}

func (o *Output) wakeAndUnlock() {
	var wake func()
	if o.closed || o.shown < o.visible() {
		wake, o.wake = o.wake, nil
	}
	o.mu.Unlock()
	if wake != nil {
		wake()
	}
}

func (o *Output) close() {
	o.mu.Lock()
	defer o.wakeAndUnlock()
	o.closed = true
	o.shelf.close()
}

// Frames returns the output from a frame onwards. If there is none yet, it returns nil, and
// calls wake once there may be. wake replaces any earlier one, and must not block. With no wake, it returns no frames instead.
func (o *Output) Frames(from int, wake func()) *pb.Output {
	o.mu.Lock()
	defer o.mu.Unlock()
	visible := o.visible()
	from = min(from, visible)
	if from == visible && !o.closed && wake != nil {
		o.shown, o.wake = from, wake
		return nil
	}
	if o.closed && o.shelf.file != nil && from < o.shelf.frames {
		return &pb.Output{Unknown: true} // only the stores have it now
	}
	frames, count := o.from(from), 0
	for size := 0; count < min(len(frames), visible-from) && size < tailBytes; count++ {
		size += len(frames[count].Data)
	}
	o.shown = max(o.shown, from+count)
	return &pb.Output{Frames: frames[:count:count], Done: o.closed && from+count == visible, Masked: o.secrets.hidInOutput()}
}

// encode returns the stored form of the output so far, followed by a result that is yet to be delivered.
// A program that submits is still running, so some of what it wrote may be in its pipes, or held back.
func (o *Output) encode(result []byte) *io.SectionReader {
	o.mu.Lock()
	defer o.mu.Unlock()
	if catchUp := o.catchUp; catchUp != nil {
		o.mu.Unlock()
		catchUp()
		o.mu.Lock()
	}
	frames := slices.Concat(o.start.frames, o.end.frames)
	for i, rest := range [...][]byte{o.rest(0), o.rest(1), result} {
		for part := range slices.Chunk(rest, tailBytes) {
			frames = append(frames, &pb.Output_Frame{Stderr: i == 1, Attempt: o.attempt, Data: part})
		}
	}
	return o.shelf.stored(frames)
}

// ifShort returns the whole output of a run that has ended, unless it is long.
func (o *Output) ifShort() *pb.Output {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.start.size > shortOutput {
		return nil
	}
	return &pb.Output{Frames: o.start.frames, Done: true}
}
