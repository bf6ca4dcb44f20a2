package logfeed

import (
	"cmp"
	"fmt"
	"iter"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// A field is part of an encoded message, and points into it.
type field struct {
	number       protowire.Number
	varint       uint64
	whole, bytes []byte
}

func (f field) text() string { return unsafe.String(unsafe.SliceData(f.bytes), len(f.bytes)) }

// find returns the zero field if the message has none of that number.
func (c *cutter) find(message []byte, number protowire.Number) field {
	for f := range c.fields(message) {
		if f.number == number {
			return f
		}
	}
	return field{}
}

// fields stops at a malformed field, and sets c.err.
func (c *cutter) fields(message []byte) iter.Seq[field] {
	return func(yield func(field) bool) {
		for f := (field{}); c.next(&message, &f); {
			if !yield(f) {
				return
			}
		}
	}
}

func (c *cutter) next(message *[]byte, f *field) bool {
	if len(*message) == 0 {
		return false
	}
	number, kind, tag := protowire.ConsumeTag(*message)
	*f = field{number: number}
	size := tag
	switch {
	case tag < 0:
	case kind == protowire.BytesType:
		f.bytes, size = protowire.ConsumeBytes((*message)[tag:])
	case kind == protowire.VarintType:
		f.varint, size = protowire.ConsumeVarint((*message)[tag:])
	default:
		size = protowire.ConsumeFieldValue(number, kind, (*message)[tag:])
	}
	if size < 0 {
		c.err = cmp.Or(c.err, fmt.Errorf("decode a batch: %w", protowire.ParseError(size)))
		return false
	}
	f.whole, *message = (*message)[:tag+size], (*message)[tag+size:]
	return true
}

// appendStart appends what comes before a message of some size.
func appendStart(to []byte, number protowire.Number, size int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(to, number, protowire.BytesType), uint64(size))
}
