package script

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"
	"unsafe"
)

// An encoded script is a format byte, the seed, the run id, the repair share (or reruns, or refreshes and a time limit)
// and the number of steps, followed by each step's op, three strings and two numbers. Numbers are
// varints, and a string follows its length. A script for the mount ends with the number of its merged paths, and those.
const (
	encodingFormat = 1
	leastStepBytes = 6

	reruns, refreshes = -1, -2
)

// ErrMalformed marks bytes that Encode did not produce.
var ErrMalformed = errors.New("malformed script")

// Encode returns the form of the script that Parse reads.
func (s *Script) Encode() []byte {
	size := 32 + len(s.RunID)
	for i := range s.Steps {
		step := &s.Steps[i]
		size += 2*leastStepBytes + len(step.Path) + len(step.Name) + len(step.Text)
	}
	out := append(make([]byte, 0, size), encodingFormat)
	out = appendString(binary.AppendVarint(out, s.Seed), s.RunID)
	switch {
	case s.Refresh:
		out = binary.AppendVarint(binary.AppendVarint(out, refreshes), int64(s.TimeLimit))
	case s.Repair:
		out = binary.AppendVarint(out, s.RepairPerMillion)
	default:
		out = binary.AppendVarint(out, reruns)
	}
	out = binary.AppendVarint(out, int64(len(s.Steps)))
	for i := range s.Steps {
		step := &s.Steps[i]
		out = append(out, byte(step.Op))
		out = appendString(appendString(appendString(out, step.Path), step.Name), step.Text)
		out = binary.AppendVarint(binary.AppendVarint(out, step.Number), step.Max)
	}
	if s.Mount {
		out = binary.AppendVarint(out, int64(len(s.Merged)))
		for _, path := range s.Merged {
			out = appendString(out, path)
		}
	}
	return out
}

func appendString(out []byte, text string) []byte {
	return append(binary.AppendVarint(out, int64(len(text))), text...)
}

// Parse reverses Encode. The script points into data, which must not change afterwards.
func Parse(data []byte) (*Script, error) {
	in := decoder{data: data, text: unsafe.String(unsafe.SliceData(data), len(data))}
	if format := in.byte(); format != encodingFormat {
		return nil, fmt.Errorf("%w: its format is %d, and this build reads %d", ErrMalformed, format, encodingFormat)
	}
	s := &Script{Seed: in.number(), RunID: in.string()}
	if repair := in.number(); repair >= 0 {
		s.Repair, s.RepairPerMillion = true, repair
	} else if repair == refreshes {
		s.Refresh, s.TimeLimit = true, time.Duration(in.number())
	}
	count := in.number()
	if in.failed || count < 0 || count > int64(len(data)/leastStepBytes) {
		return nil, fmt.Errorf("%w: its start is damaged", ErrMalformed)
	}
	s.Steps = make([]Step, count)
	for i := range s.Steps {
		step := Step{Op: Op(in.byte()), Path: in.string(), Name: in.string(), Text: in.string(), Number: in.number(), Max: in.number()}
		if in.failed || step.Op == 0 || step.Op >= opCount {
			return nil, fmt.Errorf("%w: step %d is damaged", ErrMalformed, i+1)
		}
		s.Steps[i] = step
	}
	if s.Mount = in.at < len(data); s.Mount {
		for count = in.number(); count > 0 && !in.failed; count-- {
			s.Merged = append(s.Merged, in.string())
		}
	}
	if in.failed || in.at != len(data) {
		return nil, fmt.Errorf("%w: what follows the last step is damaged", ErrMalformed)
	}
	return s, nil
}

// decoder reads numbers from data and cuts strings from text, which is the same bytes.
type decoder struct {
	data   []byte
	text   string
	at     int
	failed bool
}

func (d *decoder) byte() byte {
	if d.at == len(d.data) {
		d.failed = true
		return 0
	}
	d.at++
	return d.data[d.at-1]
}

func (d *decoder) number() int64 {
	value, size := binary.Varint(d.data[d.at:])
	if size <= 0 {
		d.failed = true
		return 0
	}
	d.at += size
	return value
}

func (d *decoder) string() string {
	length := d.number()
	if length < 0 || length > int64(len(d.data)-d.at) {
		d.failed = true
		return ""
	}
	d.at += int(length)
	return d.text[d.at-int(length) : d.at]
}
