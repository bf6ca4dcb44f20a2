package replica

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/delta"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A name is a path or a key.
type name struct {
	space pb.Space
	text  string
}

// hash is a name's key in its shard's cache. Of two names with one hash, the cache holds the last that was put.
func (n name) hash() uint64 { return xxhash.Sum64String(n.text) + uint64(n.space) }

// current is an entry in the form that lookups send. In a shard's cache it holds from its version up to
// the shard's position.
//
// A store keeps millions, so each is one block without pointers: a lookup misses the processor's cache
// once, and the collector does not look inside. The fields below are followed by the name, the encoded
// Entry less a file's content, and a small file's content if that is inline, or else its delta if it has one.
type current []byte

// The offsets of a current's fields.
const (
	currentVersion  = 0
	currentSerial   = 8 // with the ordinal, the name of the staged body that the content starts from
	currentOrdinal  = 16
	currentLocation = 20 // of a small file's piece
	currentNameEnd  = 32
	currentEntryEnd = 36
	currentSpace    = 40
	currentSmall    = 41 // 1 for a file whose content may be attached
	currentName     = 42
)

// neverWritten spells out the kind MISSING, because in a reply no bytes at all stand for the entry that the caller knows.
var neverWritten = []byte{1 << 3, byte(pb.Entry_MISSING)}

func newCurrent(n name, entry *pb.Entry) current {
	content, has, small := entry.Content, entry.HasContent, isSmall(entry)
	var inline []byte
	base := delta.Under(entry)
	if entry.Kind == pb.Entry_FILE {
		if entry.Content, entry.HasContent = nil, false; small && base.Serial == 0 {
			inline = content
		} else if small {
			inline = entry.Body.Delta
		}
	}
	order, size, nameEnd := binary.LittleEndian, entry.SizeVT(), currentName+len(n.text)
	c := make(current, nameEnd+size, nameEnd+max(size, len(neverWritten))+len(inline))
	if _, _ = entry.MarshalToSizedBufferVT(c[nameEnd:]); size == 0 {
		c = append(c, neverWritten...)
	}
	entry.Content, entry.HasContent = content, has
	order.PutUint64(c[currentVersion:], entry.Version)
	order.PutUint64(c[currentSerial:], base.Serial)
	order.PutUint32(c[currentOrdinal:], uint32(base.Ordinal))
	order.PutUint32(c[currentNameEnd:], uint32(nameEnd))
	order.PutUint32(c[currentEntryEnd:], uint32(len(c)))
	if c[currentSpace] = byte(n.space); small {
		c[currentSmall] = 1
	}
	copy(c[currentName:], n.text)
	return append(c, inline...)
}

func isSmall(entry *pb.Entry) bool {
	return entry.Kind == pb.Entry_FILE && entry.Edits == 0 && entry.Size <= storeapi.SmallFile
}

func (c current) field(offset int) uint32 { return binary.LittleEndian.Uint32(c[offset:]) }
func (c current) version() uint64         { return binary.LittleEndian.Uint64(c[currentVersion:]) }
func (c current) small() bool             { return c[currentSmall] == 1 }
func (c current) encoded() []byte         { return c[c.field(currentNameEnd):c.field(currentEntryEnd)] }
func (c current) inline() []byte          { return c[c.field(currentEntryEnd):] }
func (c current) location() location      { return parseLocation(c[currentLocation:]) }

// locate is for a current that nobody else has yet.
func (c current) locate(at location) { at.appendTo(c[:currentLocation]) }

// delta returns a small file's delta, if it has one.
func (c current) delta() []byte {
	if _, staged := c.piece(0); !staged {
		return nil
	}
	return c.inline()
}

// inherit is locate with the location in an earlier current, which may be nil, if that is of the same piece.
func (c current) inherit(earlier current) {
	if earlier != nil && string(earlier[currentSerial:currentLocation]) == string(c[currentSerial:currentLocation]) {
		c.locate(earlier.location())
	}
}

// is reports whether c, which may be nil, is about a name.
func (c current) is(n name) bool {
	return c != nil && c[currentSpace] == byte(n.space) && string(c[currentName:c.field(currentNameEnd)]) == n.text
}

// piece returns where a small file's content is, or false if it is inline or this is anything else.
func (c current) piece(shard uint32) (pieceID, bool) {
	serial := binary.LittleEndian.Uint64(c[currentSerial:])
	return pieceID{serial, shard, c.field(currentOrdinal), 0}, c.small() && serial != 0
}

func (c current) entry() (*pb.Entry, error) {
	entry := &pb.Entry{}
	return entry, entry.UnmarshalVT(c.encoded())
}
