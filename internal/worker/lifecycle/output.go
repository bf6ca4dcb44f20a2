package lifecycle

import (
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/secrets"
)

const (
	// frameCost is charged for each frame, so that a stream of single bytes is bounded too.
	frameCost = 32
	// shortOutput is the size up to which output travels with the receipt.
	shortOutput = 64 << 10
	// tailBytes bounds one reply to Frames.
	tailBytes = 1 << 20
)

// Output is a run's output over all its attempts, with its tenant's secrets masked.
// What passes the limit is dropped. It is safe for concurrent use.
type Output struct {
	secrets secrets.Set // set before anything is written

	mu      sync.Mutex
	frames  []*pb.Output_Frame
	size    int
	attempt uint32
	shown   int       // frames that someone has seen, and that so cannot grow
	held    [2][]byte // for each stream, what might be the start of a secret
	closed  bool
	wake    func()
	catchUp func() // has the latest program's pipes emptied into this
}

func (o *Output) hide(hidden secrets.Set) { o.secrets = hidden }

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
	if len(o.secrets) == 0 || o.size >= limits.OutputSize {
		o.add(s.stderr, p)
		return len(p), nil
	}
	held := &o.held[0]
	if s.stderr {
		held = &o.held[1]
	}
	var safe []byte
	safe, *held = o.secrets.MaskStream(append(*held, p...))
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
	for part := range slices.Chunk(result, tailBytes) {
		o.append(false, part)
	}
}

func (o *Output) add(stderr bool, p []byte) {
	room := limits.OutputSize - o.size
	if len(p) == 0 || room <= 0 || o.closed {
		return
	}
	o.append(stderr, p[:min(len(p), room)])
	if o.size >= limits.OutputSize {
		o.append(true, fmt.Appendf(nil, "\nbranchyard: the output has reached its limit of %d MiB, and the rest is dropped\n", limits.OutputSize>>20))
	}
}

func (o *Output) append(stderr bool, p []byte) {
	last := len(o.frames) - 1
	if last < o.shown || o.frames[last].Stderr != stderr || o.frames[last].Attempt != o.attempt || len(o.frames[last].Data) > shortOutput {
		o.frames = append(o.frames, &pb.Output_Frame{Stderr: stderr, Attempt: o.attempt})
		o.size += frameCost
		last++
	}
	o.frames[last].Data = append(o.frames[last].Data, p...)
	o.size += len(p)
}

func (o *Output) wakeAndUnlock() {
	var wake func()
	if o.closed || o.shown < len(o.frames) {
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
	from = min(from, len(o.frames))
	if from == len(o.frames) && !o.closed && wake != nil {
		o.shown, o.wake = from, wake
		return nil
	}
	end := from
	for size := 0; end < len(o.frames) && size < tailBytes; end++ {
		size += len(o.frames[end].Data)
	}
	o.shown = max(o.shown, end)
	return &pb.Output{Frames: o.frames[from:end:end], Done: o.closed && end == len(o.frames)}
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
	frames := o.frames
	for i, rest := range [...][]byte{[]byte(o.secrets.Mask(string(o.held[0]))), []byte(o.secrets.Mask(string(o.held[1]))), result} {
		if len(rest) > 0 {
			frames = append(slices.Clip(frames), &pb.Output_Frame{Stderr: i == 1, Attempt: o.attempt, Data: rest})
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
	if o.size > shortOutput {
		return nil
	}
	return &pb.Output{Frames: o.frames, Done: true}
}
