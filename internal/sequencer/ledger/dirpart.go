package ledger

import (
	"slices"
	"unsafe"
)

// A dirPart maps some directories to their counts. It holds no pointer for each, or a large workspace's
// directories would be a third of all that the collector marks. The zero value is empty.
//
// It uses open addressing. A directory whose count falls to zero keeps its slot until the part is rebuilt.
type dirPart struct {
	slots      []dirSlot // a power of two of them, or none
	names      []byte    // is only appended to, so a copy of the part may share it
	used, live int       // slots that have a name, and those of them with a count
}

type dirSlot struct {
	tag        uint64 // 0 in an empty slot
	count      int64
	from, size uint32 // in names
}

// tagOf drops the bits of a hash that chose the part.
func tagOf(hash uint64) uint64 { return hash/dirParts + 1 }

func (p *dirPart) name(s *dirSlot) string {
	return unsafe.String(unsafe.SliceData(p.names[s.from:]), s.size)
}

// find returns a directory's slot, or the empty one where it would go.
func (p *dirPart) find(tag uint64, dir string) *dirSlot {
	for i := tag; ; i++ {
		if s := &p.slots[i&uint64(len(p.slots)-1)]; s.tag == 0 || s.tag == tag && p.name(s) == dir {
			return s
		}
	}
}

func (p *dirPart) count(hash uint64, dir string) int64 {
	if p.live == 0 {
		return 0
	}
	return p.find(tagOf(hash), dir).count
}

func (p *dirPart) add(hash uint64, dir string, gain int64) {
	if 4*p.used >= 3*len(p.slots) {
		p.rebuild()
	}
	p.put(tagOf(hash), dir, gain)
}

func (p *dirPart) put(tag uint64, dir string, gain int64) {
	s := p.find(tag, dir)
	if s.tag == 0 {
		s.tag, s.from, s.size = tag, uint32(len(p.names)), uint32(len(dir))
		p.names, p.used = append(p.names, dir...), p.used+1
	}
	if s.count != 0 {
		p.live--
	}
	if s.count += gain; s.count != 0 {
		p.live++
	}
}

// rebuild drops the directories without a count, and leaves at least half of the slots empty.
func (p *dirPart) rebuild() {
	old, size := *p, 4
	for size < 2*old.live {
		size *= 2
	}
	*p = dirPart{slots: make([]dirSlot, size)}
	for i := range old.slots {
		if s := &old.slots[i]; s.count != 0 {
			p.put(s.tag, old.name(s), s.count)
		}
	}
}

// unshare lets a part change without changing its copies.
func (p *dirPart) unshare() { p.slots = slices.Clone(p.slots) }

// all yields each directory that has a count, in no order.
func (p *dirPart) all(yield func(dir string, count int64) bool) {
	for i := range p.slots {
		if s := &p.slots[i]; s.count != 0 && !yield(p.name(s), s.count) {
			return
		}
	}
}
