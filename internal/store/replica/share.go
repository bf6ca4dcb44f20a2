package replica

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/internal/base/cache"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
)

// Sharing
//
// A file that is renamed, copied or given another mode arrives as a new body. A store that already has a piece's
// bytes writes a link in their place: a record under the new piece's name that says where they are. Rows, peers and the
// log know nothing of it, so every body still has one owner, and only the scrub has to follow links.
//
// A link leads to a whole record and never to another link. Its target is compared byte for byte first, and its segment
// cannot go meanwhile: a scrub spares each segment that a link without a row leads to, and no link is made to one that it is emptying.

const (
	// linkFlag is set in the shard field of a link's header.
	linkFlag = 1 << 31
	// A link's data is its target's location and checksum.
	linkSize = locationSize + 4
	// Smaller pieces are always written out, which spares their readers a second read.
	minShared = storeapi.SmallFile + 1
	// knownPieces bounds the memory of what is where. A piece that has been forgotten is written again.
	knownPieces = 1 << 19
)

func (l location) before(other location) bool {
	return cmp.Or(cmp.Compare(l.segment, other.segment), cmp.Compare(l.offset, other.offset)) < 0
}

// linkOf returns where a record leads, if it is a link.
func linkOf(record []byte) (target location, isLink bool) {
	if len(record) != headerSize+linkSize || binary.LittleEndian.Uint32(record[4:])&linkFlag == 0 {
		return location{}, false
	}
	return parseLocation(record[headerSize:]), true
}

type sharing struct {
	mutex    sync.Mutex
	known    *cache.Cache[uint64, location] // synced whole records, by the hash of their data
	lastLink map[uint32]location            // the newest link into each segment
	emptying map[uint32]bool
}

func newSharing() *sharing {
	return &sharing{known: cache.New[uint64, location](knownPieces), lastLink: map[uint32]location{}}
}

// remember notes a whole record that is synced.
func (s *sharing) remember(data []byte, at location) {
	if len(data) < minShared {
		return
	}
	hash := xxhash.Sum64(data)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.emptying[at.segment] {
		s.known.Put(hash, at, 1)
	}
}

// claim returns a record that may hold data, and keeps its segment for a link that is about to be written.
func (s *sharing) claim(data []byte, link location) (location, bool) {
	if len(data) < minShared {
		return location{}, false
	}
	hash := xxhash.Sum64(data)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target, found := s.known.Get(hash)
	if !found || s.emptying[target.segment] {
		return location{}, false
	}
	s.lastLink[target.segment] = link
	return target, true
}

// startEmptying takes out of segments those that a link from indexed onwards leads to, and allows no new link to the rest.
func (s *sharing) startEmptying(segments map[uint32]int64, indexed location) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.emptying = map[uint32]bool{}
	for number := range segments {
		if link, linked := s.lastLink[number]; linked && !link.before(indexed) {
			delete(segments, number)
		} else {
			s.emptying[number] = true
			delete(s.lastLink, number)
		}
	}
}

// linkTo returns the data of a link to be written at a place, or nil if no sound record holds these bytes.
func (s *segments) linkTo(data []byte, at location) []byte {
	target, found := s.sharing.claim(data, at)
	if !found {
		return nil
	}
	record, _, sound := s.record(target, s.compared)
	if !sound {
		return nil
	} else if s.compared = record; !bytes.Equal(record[headerSize:], data) {
		return nil
	}
	return append(target.encode(), record[:4]...)
}

// follow is read, and also returns the location of the record that holds the data.
func (s *segments) follow(id pieceID, at location, scratch []byte) (data []byte, holder location, sound bool) {
	record, found, sound := s.record(at, scratch)
	if !sound || found != id {
		return nil, at, false
	}
	target, isLink := linkOf(record)
	if !isLink {
		return record[headerSize:], at, true
	}
	checksum := [4]byte(record[headerSize+locationSize:])
	if record, _, sound = s.record(target, scratch); !sound || [4]byte(record) != checksum {
		return nil, target, false
	}
	return record[headerSize:], target, true
}

// holder returns the location of the record that holds a piece's data, without reading that data.
func (s *segments) holder(id pieceID, at location) (holder location, sound bool) {
	if at.length != linkSize {
		return at, true
	}
	record, found, sound := s.record(at, nil)
	if target, isLink := linkOf(record); isLink {
		at = target
	}
	return at, sound && found == id
}
