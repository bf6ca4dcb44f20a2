package lifecycle

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/limits"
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
	secrets *runSecrets // set before anything is written

	mu      sync.Mutex
	start   frameList // what can be followed live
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

// visible returns the frames that followers may be shown.
func (o *Output) visible() []*pb.Output_Frame {
	if o.savedFrames != nil {
		return o.start.frames[:*o.savedFrames]
	}
	return o.start.frames
}

// fixed returns how many frames of the start cannot grow.
func (o *Output) fixed() int { return *cmp.Or(o.savedFrames, &o.shown) }

func (o *Output) hide(tenant func() *api.Tenant) { o.secrets = newRunSecrets(tenant) }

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
	hidden := o.secrets.now()
	if len(hidden) == 0 {
		o.add(s.stderr, p)
		return len(p), nil
	}
	held := &o.held[0]
	if s.stderr {
		held = &o.held[1]
	}
	text := p
	if len(*held) > 0 {
		text = slices.Concat(*held, p)
	}
	var safe []byte
	safe, *held = hidden.MaskStream(text)
	o.add(s.stderr, safe)
	return len(p), nil
}

// flush lets out what was held back, once the program that wrote it has ended.
func (o *Output) flush() {
	o.mu.Lock()
	defer o.wakeAndUnlock()
	for i, held := range o.held {
		o.add(i == 1, []byte(o.secrets.Mask(string(held))))
		o.held[i] = nil
	}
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

func (o *Output) add(stderr bool, p []byte) {
	if o.closed {
		return
	}
	fits := min(len(p), max(startBytes-o.start.size, 0))
	o.start.append(stderr, o.attempt, p[:fits], o.fixed())
	o.end.append(stderr, o.attempt, p[fits:], 0)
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
	if o.closed || o.shown < len(o.visible()) {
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
}

// Frames returns the output from a frame onwards. If there is none yet, it returns nil, and
// calls wake once there may be. wake replaces any earlier one, and must not block. With no wake, it returns no frames instead.
func (o *Output) Frames(from int, wake func()) *pb.Output {
	o.mu.Lock()
	defer o.mu.Unlock()
	frames := o.visible()
	from = min(from, len(frames))
	if from == len(frames) && !o.closed && wake != nil {
		o.shown, o.wake = from, wake
		return nil
	}
	end := from
	for size := 0; end < len(frames) && size < tailBytes; end++ {
		size += len(frames[end].Data)
	}
	o.shown = max(o.shown, end)
	return &pb.Output{Frames: frames[from:end:end], Done: o.closed && end == len(frames)}
}

// encode returns the stored form of the output so far, followed by a result that is yet to be delivered.
// A program that submits is still running, so some of what it wrote may be in its pipes, or held back.
func (o *Output) encode(result []byte) []byte {
	o.mu.Lock()
	defer o.mu.Unlock()
	if catchUp := o.catchUp; catchUp != nil {
		o.mu.Unlock()
		catchUp()
		o.mu.Lock()
	}
	frames := slices.Concat(o.start.frames, o.end.frames)
	for i, rest := range [...][]byte{[]byte(o.secrets.Mask(string(o.held[0]))), []byte(o.secrets.Mask(string(o.held[1]))), result} {
		for part := range slices.Chunk(rest, tailBytes) {
			frames = append(frames, &pb.Output_Frame{Stderr: i == 1, Attempt: o.attempt, Data: part})
		}
	}
	if len(frames) == 0 {
		return nil
	}
	encoded, _ := (&pb.Output{Frames: frames}).MarshalVT() // it has no field that can fail
	return encoded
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
