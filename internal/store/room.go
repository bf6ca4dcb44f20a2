package store

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/base/disk"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Room
//
// Freeing space takes some: rows must be flushed, and what is still live moved. So nothing else may take the last of the
// disk, and every write asks first. They come faster than the disk's level is measured.

// A need says how near to the end of the disk a write may go.
type need int

const (
	// What can wait stops where the disk is full.
	canWait need = iota
	// What may lead to freeing space, as the log and compactions do, also gets the reserve and half of the rest.
	mayFree
)

const (
	// lookEvery is how many bytes may be written without asking the disk.
	lookEvery = 256 << 10
	// maxOverdraft is how many bytes of log and bodies a store with a full disk still applies. If every replica
	// fills at once, that takes them to the last commit, so the head can still be read.
	maxOverdraft = 16 << 20
	// haltLasts is how long the log is left alone after a stretch of it did not fit.
	haltLasts = time.Second
)

var errDiskFull = errors.New("the store's disk is full")

// space is what a store knows of its disk.
type space struct {
	level      atomic.Int32 // a disk.Level
	free       atomic.Int64 // bytes
	margin     atomic.Int64 // see disk.Margin
	overdrawn  atomic.Int64 // bytes applied since the disk was last seen to have room
	unmeasured atomic.Int64 // bytes written since it was last asked
	unsynced   atomic.Int64 // bytes of rows that may not be on it yet
	haltedAt   atomic.Int64 // when a stretch of the log last did not fit, in Unix nanoseconds
	promised   atomic.Int64 // bytes of pieces that have found room, and are being written
	promising  sync.Mutex   // held from finding room for pieces until it is promised

	use atomic.Pointer[replica.Use] // as the last scrub found it, or nil
}

// room returns the disk's level. At disk.Low the leader refuses new runs. At disk.Full the store stops
// staging and copying, and soon applying, which leaves Pebble room to finish its writes.
func (s *server) room() disk.Level { return disk.Level(s.level.Load()) }

// halted reports whether a full disk has stopped the store from following the log.
func (s *server) halted() bool {
	level := s.room()
	return level == disk.Full && s.overdrawn.Load() > maxOverdraft || level != disk.Fine && since(&s.haltedAt) < haltLasts
}

func since(unixNano *atomic.Int64) time.Duration { return time.Since(time.Unix(0, unixNano.Load())) }

func (s *server) measureDisk() {
	level, free, err := disk.Measure(s.disk, s.node.Dir)
	if s.complain("measuring the disk", err) {
		return
	} else if since(&s.haltedAt) < troubleLasts {
		level = max(level, disk.Low)
	}
	if disk.Level(s.level.Swap(int32(level))) != level {
		s.link.Load().Poke()
	}
	s.free.Store(int64(free))
	s.metrics.freeBytes.Set(float64(free))
	if level != disk.Full {
		s.overdrawn.Store(0)
	}
	if level == disk.Fine {
		s.complain("keeping room in reserve", s.disk.Reserve(s.node.Dir))
	}
}

// checkRoom fails unless so many bytes may be written.
func (s *server) checkRoom(bytes int, n need) error {
	if s.unmeasured.Add(int64(bytes)) < lookEvery {
		return nil
	}
	usage, err := s.disk.GetDiskUsage(s.node.Dir)
	left := int64(usage.AvailBytes) - int64(disk.Spare(usage)) - s.unsynced.Load() - s.promised.Load()
	if n == mayFree {
		left += int64(disk.Spare(usage))/2 + s.disk.Reserved()
	}
	if err == nil && int64(bytes) > left { // the write reports a disk that cannot be measured
		return errDiskFull
	}
	s.unmeasured.Store(0)
	return nil
}

// describeRoom tells the leader which shards would fit here, and how large those are that are here.
func (s *server) describeRoom(heartbeat *pb.Heartbeat) {
	use := cmp.Or(s.use.Load(), &replica.Use{})
	heartbeat.RoomBytes = new(uint64(max(0, s.free.Load()+int64(use.Garbage)-s.margin.Load())))
	for _, shard := range heartbeat.Shards {
		shard.Bytes = use.Shards[shard.Shard]
	}
}

// lacking returns how many bytes must go for the disk not to be low.
func (s *server) lacking() (bytes uint64, known bool) {
	usage, err := s.disk.GetDiskUsage(s.node.Dir)
	return disk.Margin(usage) - min(usage.AvailBytes, disk.Margin(usage)), err == nil
}

// ifRoom returns write, made to fail unless there is room for the pieces.
func (s *server) ifRoom(n need, write func([]*pb.Piece) error) func([]*pb.Piece) error {
	return func(pieces []*pb.Piece) error {
		bytes := (&pb.Pieces{Pieces: pieces}).SizeVT()
		if err := s.promiseRoom(bytes, n); err != nil {
			return err
		}
		defer s.promised.Add(-int64(bytes))
		return write(pieces)
	}
}

func (s *server) promiseRoom(bytes int, n need) error {
	s.promising.Lock()
	defer s.promising.Unlock()
	err := s.checkRoom(bytes, n)
	if err == nil {
		s.promised.Add(int64(bytes))
	}
	return err
}
