package replica

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A Scrub is one pass over everything on the disk. It reads every row and piece, so that damage is found
// while another copy exists, and it gives back the space of segments that are mostly garbage.
//
// It is a mark and sweep. The first walk checks each piece and adds up what is live in each segment. If
// some segments are less than half live, a second walk moves their pieces to the end, and then they are
// deleted. It takes the emptiest, and only as many as the disk has room to move. Only finished segments take part: those whose every wanted piece had a row before the pass.
// A new row can point into one only by taking over from a staged row, so the walks go over those first.
// The segment in use is finished early if it is mostly garbage, or a quiet store would never give it back.
type Scrub struct {
	// Room, if set, returns the disk's free bytes, and whether those are so few that any garbage is worth a move.
	Room func() (free int64, low bool)

	use      Use
	more     bool
	replica  *Replica
	check    bool
	findings uint64            // of damage, before the pass
	live     map[uint32]int64  // bytes, in each finished segment
	indexed  location          // every wanted piece before it had a row before the pass
	shared   map[location]bool // the records that live has counted for a link
	sized    map[location]bool // the records that use has counted for the shard that is being walked
	moving   bool              // the second walk: live holds the segments to empty
	ranges   [][2][]byte       // what is left of the walk
	scratch  []byte
}

// Use is about how many bytes a copy of each shard would take, and how many a low disk would get back.
type Use struct {
	Shards  map[uint32]uint64
	Garbage uint64
}

// Use returns what a finished pass has found.
func (s *Scrub) Use() *Use {
	for _, shard := range s.replica.shards {
		rows, _ := s.replica.db.EstimateDiskUsage(tableKey(shard.number, 0), tableKey(shard.number, 0xff)) // then they count for nothing
		if shard.at.Load() == nil {
			s.use.Garbage += rows
		} else {
			s.use.Shards[shard.number] += rows
		}
	}
	return &s.use
}

// NewScrub starts a pass. Without check it only reclaims space, which reads far less.
func (r *Replica) NewScrub(check bool) *Scrub {
	s := &Scrub{replica: r, check: check, findings: r.Condition().Findings, live: map[uint32]int64{}, scratch: make([]byte, headerSize+storeapi.PieceSize)}
	s.use.Shards = map[uint32]uint64{}
	r.writing.Lock()
	s.indexed, s.shared, s.sized = r.indexed, map[location]bool{}, map[location]bool{}
	r.writing.Unlock()
	for _, number := range r.segments.numbers() {
		if number <= s.indexed.segment {
			s.live[number] = 0
		}
	}
	s.plan()
	return s
}

func (s *Scrub) plan() {
	for number := range uint32(len(s.replica.shards)) {
		first := byte(tablePieces)
		if s.check && !s.moving {
			first = 0
			s.ranges = append(s.ranges, [2][]byte{tableKey(number, tableStaged+1), tableKey(number, 0xff)})
		}
		s.ranges = append(s.ranges,
			[2][]byte{tableKey(number, tableStaged), tableKey(number, tableStaged+1)},
			[2][]byte{tableKey(number, first), tableKey(number, tablePieces+1)})
	}
}

// Step does a little of the pass, and reports whether that was the end.
func (s *Scrub) Step() (done bool, err error) {
	if len(s.ranges) > 0 {
		return false, s.walk()
	} else if s.moving {
		return true, s.removeEmptied()
	}
	if s.check {
		s.replica.noteSearched(s.findings)
	}
	if !s.finishLast() {
		delete(s.live, s.indexed.segment)
	}
	if err := s.choose(); err != nil {
		return false, err
	}
	s.replica.segments.sharing.startEmptying(s.live, s.indexed)
	if s.moving = len(s.live) > 0; s.moving {
		s.plan()
	}
	return !s.moving, nil
}

// More reports whether the pass has freed some segments, and left others for lack of room.
func (s *Scrub) More() bool { return s.more && len(s.live) > 0 }

// worthEmptying reports whether enough of a segment is garbage.
func (s *Scrub) worthEmptying(live, size int64) bool {
	if _, low := s.room(); low {
		return hasGarbage(live, size)
	}
	return live == 0 || live*2 < size
}

func hasGarbage(live, size int64) bool { return live == 0 || live*16 < size*15 }

func (s *Scrub) room() (free int64, low bool) {
	if s.Room == nil {
		return math.MaxInt64, false
	}
	return s.Room()
}

// choose leaves in live the segments to empty in this pass. The last of the free space is left to the rows and the log.
func (s *Scrub) choose() error {
	free, _ := s.room()
	free -= free / 8
	for _, number := range slices.SortedFunc(maps.Keys(s.live), func(a, b uint32) int { return cmp.Or(cmp.Compare(s.live[a], s.live[b]), cmp.Compare(a, b)) }) {
		size, err := s.replica.segments.size(number)
		if err != nil {
			return err
		}
		if live := s.live[number]; !s.worthEmptying(live, size) {
			if delete(s.live, number); hasGarbage(live, size) {
				s.use.Garbage += uint64(size - live)
			}
		} else if free -= live; free < 0 {
			delete(s.live, number)
			s.more = true
		}
	}
	return nil
}

// finishLast closes the segment in which the indexed pieces end, if it is worth emptying, and reports whether it ends there too.
func (s *Scrub) finishLast() bool {
	const smallestPart = 16 // of a full segment
	segments := s.replica.segments
	if s.indexed.offset < segments.limit/smallestPart || !s.worthEmptying(s.live[s.indexed.segment], int64(s.indexed.offset)) {
		return false
	}
	s.replica.appending.Lock()
	defer s.replica.appending.Unlock()
	if segments.tail.segment == s.indexed.segment {
		segments.active = nil
	}
	size, err := segments.size(s.indexed.segment)
	return err == nil && size == int64(s.indexed.offset)
}

// mark counts a piece as live. It returns the record that holds its data, and whether it needs a segment that takes part.
func (s *Scrub) mark(id pieceID, at location) (holder location, candidate bool) {
	holder, sound := s.replica.segments.holder(id, at)
	if !sound {
		clear(s.live) // It may be a link, to any of them.
		return at, false
	}
	if _, candidate = s.live[at.segment]; candidate {
		s.live[at.segment] += headerSize + int64(at.length)
	}
	if _, shares := s.live[holder.segment]; shares && holder != at {
		if candidate = true; !s.shared[holder] {
			s.shared[holder] = true
			s.live[holder.segment] += headerSize + int64(holder.length)
		}
	}
	return holder, candidate
}

// size adds a piece to its shard. Bytes that are shared count once in each shard, since a copy of that alone needs them.
func (s *Scrub) size(shard uint32, holder location) {
	if s.sized[holder] {
		s.use.Shards[shard] += headerSize + linkSize
		return
	} else if holder.length >= minShared {
		s.sized[holder] = true
	}
	s.use.Shards[shard] += headerSize + uint64(holder.length)
}

func (s *Scrub) walk() error {
	r, bounds := s.replica, s.ranges[0]
	if err := r.settle(r.shards[binary.BigEndian.Uint16(bounds[0])]); err != nil {
		return err
	}
	var moved []*pb.Piece
	var next []byte
	work := 0
	err := r.scan(bounds[0], bounds[1], func(key, value []byte) (bool, error) {
		if work >= storeapi.PageSize {
			next = bytes.Clone(key)
			return false, nil
		}
		work += storeapi.PageSize/stepRows + len(value)
		table := key[tablePrefix-1]
		if table != tablePieces && table != tableStaged {
			return true, nil
		}
		id, at := parsePieceKey(key), parseLocation(value)
		holder, candidate := s.mark(id, at)
		if table == tablePieces && !s.moving {
			s.size(id.shard, holder)
		}
		if s.moving && !candidate || !s.moving && !s.check {
			return true, nil
		}
		data, holder, sound := r.segments.follow(id, at, s.scratch)
		work += int(holder.length)
		if !sound {
			r.noteDamaged(id, at)
			// The read may succeed another time, and this may be the last copy.
			delete(s.live, at.segment)
			delete(s.live, holder.segment)
			if at.length == linkSize && holder == at {
				clear(s.live)
			}
			return true, nil
		}
		if r.segments.sharing.remember(data, holder); s.moving {
			moved = append(moved, id.piece(bytes.Clone(data)))
		}
		return true, nil
	})
	if s.ranges[0][0] = next; next == nil {
		s.ranges = s.ranges[1:]
		clear(s.sized)
	}
	if err != nil {
		return err
	}
	return r.rewrite(bounds[1][tablePrefix-1]-1, moved)
}

// removeEmptied deletes segments once no row that a crash could bring back points into them.
func (s *Scrub) removeEmptied() error {
	r, emptied := s.replica, slices.Sorted(maps.Keys(s.live))
	for _, number := range emptied {
		r.segments.resize(number, 0)
	}
	r.writing.Lock()
	err := r.commit(r.db.NewBatch())
	r.writing.Unlock()
	if err != nil {
		return err
	} else if err := r.db.Flush(); err != nil {
		return err
	}
	for _, number := range emptied {
		err = errors.Join(err, r.segments.remove(number))
	}
	return err
}
