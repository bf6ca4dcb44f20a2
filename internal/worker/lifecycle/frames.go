package lifecycle

import "github.com/branchyard/branchyard/internal/workspace/pb"

// frameCost is charged for each frame, so that a stream of single bytes is bounded too.
const frameCost = 32

// A frameList is a stretch of a run's output.
type frameList struct {
	frames []*pb.Output_Frame
	size   int
}

// append adds to the last frame if it can. The first frames, as many as frozen says, do not change.
func (l *frameList) append(stderr bool, attempt uint32, data []byte, frozen int) {
	if len(data) == 0 {
		return
	}
	var last *pb.Output_Frame
	if len(l.frames) > frozen {
		last = l.frames[len(l.frames)-1]
	}
	if last == nil || last.Stderr != stderr || last.Attempt != attempt || len(last.Data) > shortOutput {
		last = &pb.Output_Frame{Stderr: stderr, Attempt: attempt}
		l.frames = append(l.frames, last)
		l.size += frameCost
	}
	last.Data = append(last.Data, data...)
	l.size += len(data)
}

// keepLast drops the oldest output until the rest fits in size.
func (l *frameList) keepLast(size int) {
	for l.size > size {
		first := l.frames[0]
		cut := min(l.size-size, len(first.Data))
		first.Data = first.Data[cut:]
		l.size -= cut
		if len(first.Data) == 0 {
			l.frames = l.frames[1:]
			l.size -= frameCost
		}
	}
}
