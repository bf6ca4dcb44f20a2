package delta

import (
	"bytes"
	"encoding/binary"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// After a change, the texts are taken to agree again where anchorSize bytes do, within window bytes of the old one.
	anchorSize, window = 24, 4 << 10
	// A file of less than this part of its base would keep too much alive, and read too much.
	smallestPart = 4
)

// Make returns the delta for a file's next content, or nil if it should be staged. The file comes with its content.
//
// It gives up after one short search, so a file that was replaced outright costs next to nothing, whatever its size.
func Make(file *pb.Entry, content []byte) []byte {
	base, had, err := spansOf(make([]span, 0, usualSpans), file)
	if err != nil || uint64(len(content)) < base.Size/smallestPart {
		return nil
	}
	common, near := match(make([]span, 0, usualSpans), file.Content, content)
	if !near {
		return nil
	}
	delta := make([]byte, 0, 32+len(file.Body.Delta))
	for _, number := range []uint64{base.Serial, base.Ordinal, base.Size, base.Version} {
		delta = binary.AppendUvarint(delta, number)
	}
	var last span
	for _, same := range common {
		for _, old := range had {
			if start, end := max(old.to, same.from), min(old.to+old.length, same.from+same.length); start < end {
				delta, last = splice(delta, last, span{old.from + start - old.to, same.to + start - same.from, end - start}, content)
			}
		}
	}
	if delta, _ = splice(delta, last, span{int(base.Size), len(content), 0}, content); len(delta) > MaxSize {
		return nil
	}
	return delta
}

// splice encodes whatever lies between two spans of the base. It returns the span that is still open.
func splice(delta []byte, last, next span, content []byte) ([]byte, span) {
	skip, inserted := next.from-last.from-last.length, content[last.to+last.length:next.to]
	if skip == 0 && len(inserted) == 0 {
		last.length += next.length
		return delta, last
	}
	for _, number := range []int{last.length, skip, len(inserted)} {
		delta = binary.AppendUvarint(delta, uint64(number))
	}
	return append(delta, inserted...), next
}

// match appends spans that two texts share, in order, and reports whether they leave at most MaxSize of the newer.
func match(spans []span, old, now []byte) (_ []span, near bool) {
	head := commonPrefix(old, now)
	tail := commonSuffix(old[head:], now[head:])
	old, now = old[:len(old)-tail], now[:len(now)-tail]
	spans = append(spans, span{0, 0, head})
	from, to, room := head, head, MaxSize
	for room > 0 {
		next, found := resume(old[from:], now[to:], room)
		if !found {
			break
		}
		const spliceSize = 3
		spans, room = append(spans, span{from + next.from, to + next.to, next.length}), room-next.to-spliceSize
		from, to = from+next.from+next.length, to+next.to+next.length
	}
	return append(spans, span{len(old), len(now), tail}), len(now)-to <= room
}

// resume finds the nearest place where two texts agree again, within the first room bytes of the newer.
// It notes the word at each of those offsets, and looks for every few words of the older among them.
func resume(old, now []byte, room int) (next span, found bool) {
	const word, step, slotBits = 8, anchorSize - 8, 10
	if min(len(old), len(now)) < anchorSize {
		return span{}, false
	}
	slot := func(word uint64) uint64 { return word * 0x9e3779b97f4a7c15 >> (64 - slotBits) }
	var offsets [1 << slotBits]uint16
	for to := min(room, len(now)-word); to >= 0; to-- {
		offsets[slot(binary.LittleEndian.Uint64(now[to:]))] = uint16(to)
	}
	// Skipping old bytes is free, but far ones are more likely a lookalike.
	distance := func(s span) int { return s.from + 4*s.to }
	for from := 0; from <= min(len(old), window)-word && (!found || from <= distance(next)+step); from += step {
		sought := binary.LittleEndian.Uint64(old[from:])
		to := int(offsets[slot(sought)])
		if binary.LittleEndian.Uint64(now[to:]) != sought {
			continue
		}
		back := commonSuffix(old[:from], now[:to])
		hit := span{from - back, to - back, back + commonPrefix(old[from:min(len(old), from+anchorSize)], now[to:])}
		if hit.length >= anchorSize && (!found || distance(hit) < distance(next)) {
			next, found = hit, true
		}
	}
	if found {
		next.length = commonPrefix(old[next.from:], now[next.to:])
	}
	return next, found
}

// stride is how many bytes are compared at once.
const stride = 128

func commonPrefix(a, b []byte) (length int) {
	most := min(len(a), len(b))
	for length+stride <= most && bytes.Equal(a[length:length+stride], b[length:length+stride]) {
		length += stride
	}
	for length < most && a[length] == b[length] {
		length++
	}
	return length
}

func commonSuffix(a, b []byte) (length int) {
	most := min(len(a), len(b))
	for length+stride <= most && bytes.Equal(a[len(a)-length-stride:][:stride], b[len(b)-length-stride:][:stride]) {
		length += stride
	}
	for length < most && a[len(a)-1-length] == b[len(b)-1-length] {
		length++
	}
	return length
}
