package openbranch

import (
	"bytes"

	"github.com/branchyard/branchyard/api"
)

const (
	// window is how much output a command may be ahead of its caller.
	window = 256 << 10
	// frameCost is charged for each frame, so that a stream of single bytes is bounded too.
	frameCost = 64
)

// A backlog is the part of a command's output that its caller may not have. Positions count the bytes of both streams.
type backlog struct {
	frames     []*api.OutputFrame
	start, end uint64
}

func (o *backlog) size() int { return int(o.end-o.start) + frameCost*len(o.frames) }

func (o *backlog) holds(position uint64) bool { return o.start <= position && position <= o.end }

func (o *backlog) add(stderr bool, data []byte) {
	if len(o.frames) == 0 || o.frames[len(o.frames)-1].Stderr != stderr {
		o.frames = append(o.frames, &api.OutputFrame{Stderr: stderr})
	}
	last := o.frames[len(o.frames)-1]
	last.Data = append(last.Data, data...)
	o.end += uint64(len(data))
}

// from returns a copy of the output from a position that the backlog holds.
func (o *backlog) from(position uint64) (frames []*api.OutputFrame) {
	skip := int(position - o.start)
	for _, frame := range o.frames {
		if skip < len(frame.Data) {
			frames = append(frames, &api.OutputFrame{Stderr: frame.Stderr, Data: bytes.Clone(frame.Data[skip:])})
		}
		skip = max(0, skip-len(frame.Data))
	}
	return frames
}

func (o *backlog) dropTo(position uint64) { o.frames, o.start = o.from(position), position }
