package edit

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"unsafe"

	"github.com/branchyard/branchyard/internal/base/slab"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A History holds the recent edits of one file. The zero History knows of none. Its owner discards it when
// the file is replaced or removed, and may discard it once no live attempt forked before its Version.
type History struct {
	version, size uint64 // of the file after the last edit
	floor         uint64 // the oldest base that records reaches back to
	forgotten     int    // how many records came before records[0]
	// records grows at its end and shrinks at its start, and no element changes, so snapshots share it.
	records []record
	// writers lists, oldest first, the remembered splices that wrote each name.
	writers map[string][]writer
	slabs   slabs
}

// slabs holds what is remembered, since a hot file may have 200,000 edits. They are forgotten in the order that they came.
type slabs struct {
	edits   slab.Slab[pb.PastEdit]
	splices slab.Slab[pb.PastSplice]
	lists   slab.Slab[*pb.PastSplice]
	names   slab.Slab[string]
	bytes   slab.Slab[byte]
	writers slab.Slab[writer]
}

func (s *slabs) keep(splice *pb.Splice) *pb.PastSplice {
	past := s.splices.Next()
	past.Offset, past.Removed, past.Inserted, past.Exclusive = int64(splice.Offset), int64(splice.Remove), int64(len(splice.Insert)), splice.Exclusive
	past.Order, past.Fact, past.Writes = s.bytes.Copy(splice.Order), s.bytes.Copy(factDigest(splice)), s.names.Copy(splice.Writes)
	for i, name := range past.Writes {
		text := s.bytes.Take(len(name)) // never written again
		past.Writes[i] = unsafe.String(unsafe.SliceData(text), copy(text, name))
	}
	return past
}

type record struct {
	*pb.PastEdit
	// spans[level] sums up the block of that level which ends with this record.
	spans []span
}

type writer struct {
	version uint64
	splice  *pb.PastSplice
}

// Add records that an edit returned by Rebase was committed at version.
//
// An append is not remembered. Only the append rule makes them, and they depend on nothing, so an edit
// of another kind can be concurrent with one only across a change of policy, which is a conflict anyway.
func (h *History) Add(version uint64, e *pb.Edit) {
	if isAppend(e) {
		*h = History{version: version, size: Size(e), floor: version}
		return
	}
	if h.version == 0 {
		h.floor = e.BaseVersion
	}
	h.version, h.size = version, Size(e)
	past := h.slabs.edits.Next()
	past.Version, past.BaseSize, past.Splices = version, e.BaseSize, h.slabs.lists.Take(len(e.Splices))
	for i, s := range e.Splices {
		past.Splices[i] = h.slabs.keep(s)
	}
	h.remember(past)
}

func (h *History) remember(past *pb.PastEdit) {
	if h.writers == nil {
		h.writers = map[string][]writer{}
	}
	for _, s := range past.Splices {
		for _, name := range s.Writes {
			writers := h.writers[name]
			if writers == nil {
				writers = h.slabs.writers.Take(1)[:0]
			}
			h.writers[name] = append(writers, writer{past.Version, s})
		}
	}
	h.records = append(h.records, record{PastEdit: past})
	h.summarize()
}

// factDigest identifies what a fact does, wherever it does it. It is nil for any other splice.
func factDigest(s *pb.Splice) []byte {
	if !s.Fact || len(s.Writes) == 0 {
		return nil
	}
	text := binary.AppendUvarint(nil, s.Remove)
	text = append(binary.AppendUvarint(text, uint64(len(s.Insert))), s.Insert...)
	for _, name := range s.Writes {
		text = append(binary.AppendUvarint(text, uint64(len(name))), name...)
	}
	digest := sha256.Sum256(text)
	return digest[:]
}

// ForgetBelow drops what only an attempt that forked before version could need.
func (h *History) ForgetBelow(version uint64) {
	count := h.firstAfter(version)
	for _, old := range h.records[:count] {
		for _, s := range old.Splices {
			for _, name := range s.Writes {
				if h.writers[name] = h.writers[name][1:]; len(h.writers[name]) == 0 {
					delete(h.writers, name)
				}
			}
		}
		h.floor = old.Version
	}
	h.records, h.forgotten = h.records[count:], h.forgotten+count
	if len(h.records) == 0 {
		h.records, h.writers, h.forgotten, h.slabs = nil, nil, 0, slabs{}
	}
}

// firstAfter returns the index of the first record that is newer than version.
func (h *History) firstAfter(version uint64) int {
	index, found := slices.BinarySearchFunc(h.records, version, func(r record, version uint64) int {
		return cmp.Compare(r.Version, version)
	})
	if found {
		index++
	}
	return index
}

// writersAfter returns the splices that wrote name after version, oldest first.
func (h *History) writersAfter(name string, version uint64) []writer {
	all := h.writers[name]
	index, _ := slices.BinarySearchFunc(all, version+1, func(w writer, version uint64) int {
		return cmp.Compare(w.version, version)
	})
	return all[index:]
}

// Version returns the version of the last edit, or 0.
func (h *History) Version() uint64 { return h.version }

// Len returns how many edits are remembered. Appends take no room.
func (h *History) Len() int { return len(h.records) }

const snapshotFormat = 1

// A Snapshot is a History at one moment. It stays valid while the History goes on changing.
type Snapshot struct {
	version, size, floor uint64
	records              []record
}

// Snapshot takes constant time.
func (h *History) Snapshot() Snapshot { return Snapshot{h.version, h.size, h.floor, h.records} }

// Encode returns the form that Restore reads.
func (s Snapshot) Encode() []byte {
	stored := &pb.EditHistory{Format: snapshotFormat, Version: s.version, Size: s.size, Floor: s.floor}
	for _, r := range s.records {
		stored.Edits = append(stored.Edits, r.PastEdit)
	}
	encoded, _ := stored.MarshalVT() // It cannot fail: the generated code checks nothing.
	return encoded
}

// Restore rebuilds a History from an encoded Snapshot.
func Restore(encoded []byte) (*History, error) {
	var stored pb.EditHistory
	if err := stored.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("reading a file's edit history: %w", err)
	}
	if stored.Format != snapshotFormat {
		return nil, fmt.Errorf("a file's edit history has format %d, and this program reads %d", stored.Format, snapshotFormat)
	}
	h := &History{version: stored.Version, size: stored.Size, floor: stored.Floor}
	for _, past := range stored.Edits {
		h.remember(past)
	}
	return h, nil
}
