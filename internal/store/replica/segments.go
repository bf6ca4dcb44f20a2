package replica

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/branchyard/branchyard/internal/base/disk"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A record in a segment is a header and a piece's data. The header holds, little-endian: the CRC-32C of
// all that follows it, the shard, the serial, the ordinal, the piece's number and the data's length.
const headerSize = 28

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A location is where a piece's record starts, and the length of its data. Segments count from 1.
type location struct{ segment, offset, length uint32 }

const locationSize = 12

func (l location) encode() []byte { return l.appendTo(make([]byte, 0, locationSize)) }

func (l location) appendTo(value []byte) []byte {
	order := binary.BigEndian
	return order.AppendUint32(order.AppendUint32(order.AppendUint32(value, l.segment), l.offset), l.length)
}

func parseLocation(value []byte) location {
	order := binary.BigEndian
	return location{order.Uint32(value), order.Uint32(value[4:]), order.Uint32(value[8:])}
}

// end returns the place just after the record.
func (l location) end() location {
	return location{segment: l.segment, offset: l.offset + headerSize + l.length}
}

// segments keeps pieces in append-only files, so that a body is written once and never compacted
// along with the rows. A file is never written again after a restart or an error.
type segments struct {
	fs    vfs.FS
	dir   string
	limit uint32 // a segment this large takes no more

	mutex   sync.RWMutex // guards files and resized
	files   map[uint32]vfs.File
	resized map[uint32]uint32 // synced sizes that no row records yet; 0 for a segment that is going

	sharing *sharing

	// Only one append runs at a time, and only it uses these.
	active           vfs.File
	tail             location
	buffer, compared []byte
}

func openSegments(fs vfs.FS, dir string, limit uint32) (*segments, error) {
	s := &segments{fs: fs, dir: dir, limit: limit, sharing: newSharing(), files: map[uint32]vfs.File{}, resized: map[uint32]uint32{}}
	names, err := fs.List(dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		digits, ok := strings.CutSuffix(name, ".segment")
		if number, err := strconv.ParseUint(digits, 10, 32); ok && err == nil {
			file, err := fs.OpenReadWrite(s.path(uint32(number)), vfs.WriteCategoryUnspecified)
			if err != nil {
				return nil, errors.Join(err, s.close())
			}
			s.files[uint32(number)] = file
			s.tail.segment = uint32(number)
		}
	}
	return s, nil
}

// InheritSegments gives a new replica's folder the segments of a damaged one, as second names that take no room.
// No replica writes to an old segment. The new one finds their sound records as staged pieces, and need not fetch those.
func InheritSegments(fs vfs.FS, damaged, dir string) error {
	from, to := fs.PathJoin(damaged, "bodies"), fs.PathJoin(dir, "bodies")
	names, err := fs.List(from)
	err = cmp.Or(err, disk.MakeDir(fs, to))
	for _, name := range names {
		if err == nil {
			err = fs.Link(fs.PathJoin(from, name), fs.PathJoin(to, name))
		}
	}
	return cmp.Or(err, disk.SyncDir(fs, to))
}

func (s *segments) path(number uint32) string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf("%010d.segment", number))
}

func (s *segments) file(number uint32) vfs.File {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.files[number]
}

func (s *segments) numbers() []uint32 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Sorted(maps.Keys(s.files))
}

// append writes pieces with one write and one sync, and returns where each is.
func (s *segments) append(pieces []*pb.Piece) ([]location, error) {
	if s.active == nil || s.tail.offset >= s.limit {
		if err := s.rotate(); err != nil {
			return nil, err
		}
	}
	locations := make([]location, len(pieces))
	s.buffer = s.buffer[:0]
	for i, piece := range pieces {
		locations[i] = location{s.tail.segment, s.tail.offset + uint32(len(s.buffer)), uint32(len(piece.Data))}
		if link := s.linkTo(piece.Data, locations[i]); link != nil {
			piece, locations[i].length = idOf(piece).piece(link), linkSize
			piece.Shard |= linkFlag
		}
		s.buffer = appendRecord(s.buffer, piece)
	}
	_, err := s.active.Write(s.buffer)
	if err == nil {
		err = s.active.SyncData()
	}
	if err != nil {
		// After a failed sync the kernel may have dropped pages, and a second sync would not say so.
		s.active = nil
		return nil, fmt.Errorf("write %s: %w", s.path(s.tail.segment), err)
	}
	s.tail.offset += uint32(len(s.buffer))
	s.resize(s.tail.segment, s.tail.offset)
	for i, piece := range pieces {
		if int(locations[i].length) == len(piece.Data) {
			s.sharing.remember(piece.Data, locations[i])
		}
	}
	return locations, nil
}

func (s *segments) resize(number, size uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.resized[number] = size
}

func (s *segments) haveResized() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.resized) > 0
}

// takeResized yields each size that has changed since the last call.
func (s *segments) takeResized(yield func(number, size uint32)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, number := range slices.Sorted(maps.Keys(s.resized)) {
		yield(number, s.resized[number])
	}
	clear(s.resized)
}

func (s *segments) rotate() error {
	s.active, s.tail = nil, location{segment: s.tail.segment + 1}
	file, err := s.fs.OpenReadWrite(s.path(s.tail.segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	s.files[s.tail.segment] = file
	s.mutex.Unlock()
	if err := disk.SyncDir(s.fs, s.dir); err != nil {
		return err
	}
	s.active = file
	return nil
}

func appendRecord(buffer []byte, piece *pb.Piece) []byte {
	order, start := binary.LittleEndian, len(buffer)
	buffer = order.AppendUint32(order.AppendUint32(buffer, 0), piece.Shard)
	buffer = order.AppendUint32(order.AppendUint64(buffer, piece.Serial), piece.Ordinal)
	buffer = order.AppendUint32(order.AppendUint32(buffer, piece.Number), uint32(len(piece.Data)))
	buffer = append(buffer, piece.Data...)
	order.PutUint32(buffer[start:], crc32.Checksum(buffer[start+4:], castagnoli))
	return buffer
}

// parseRecord returns the id in a whole record, and whether its checksum is right.
func parseRecord(record []byte) (pieceID, bool) {
	order := binary.LittleEndian
	id := pieceID{order.Uint64(record[8:]), order.Uint32(record[4:]) &^ linkFlag, order.Uint32(record[16:]), order.Uint32(record[20:])}
	return id, order.Uint32(record) == crc32.Checksum(record[4:], castagnoli)
}

// read returns a piece's data, or false if what is at the location is not exactly that piece.
// It uses scratch if that is large enough.
func (s *segments) read(id pieceID, at location, scratch []byte) ([]byte, bool) {
	data, _, sound := s.follow(id, at, scratch)
	return data, sound
}

// record returns a whole record with its header, its piece's id, and whether it is sound.
func (s *segments) record(at location, scratch []byte) ([]byte, pieceID, bool) {
	size := headerSize + int(at.length)
	record := slices.Grow(scratch[:0], size)[:size]
	s.mutex.RLock()
	file := s.files[at.segment]
	cached := file != nil && at.length <= storeapi.SmallFile && disk.ReadCached(file, record, int64(at.offset))
	s.mutex.RUnlock()
	if file == nil {
		return nil, pieceID{}, false
	} else if !cached {
		if n, _ := file.ReadAt(record, int64(at.offset)); n < size {
			return nil, pieceID{}, false
		}
	}
	id, sound := parseRecord(record)
	return record, id, sound
}

// recover syncs and yields the records from a place onwards. It leaves a segment at its first bad record.
func (s *segments) recover(from location, yield func(pieceID, location)) error {
	record := make([]byte, headerSize+storeapi.PieceSize)
	for _, number := range s.numbers() {
		if number < from.segment {
			continue
		}
		at := location{segment: number}
		if number == from.segment {
			at.offset = from.offset
		}
		if err := cmp.Or(s.file(number).SyncData(), disk.Uncache(s.file(number))); err != nil {
			return err
		}
		reader := bufio.NewReaderSize(io.NewSectionReader(s.file(number), int64(at.offset), math.MaxUint32), 256<<10)
		for {
			_, err := io.ReadFull(reader, record[:headerSize])
			if at.length = binary.LittleEndian.Uint32(record[24:]); err != nil || at.length > storeapi.PieceSize {
				break
			}
			_, err = io.ReadFull(reader, record[headerSize:headerSize+at.length])
			id, sound := parseRecord(record[:headerSize+at.length])
			if err != nil || !sound {
				break
			}
			if target, isLink := linkOf(record[:headerSize+at.length]); isLink {
				s.sharing.lastLink[target.segment] = at
			}
			yield(id, at)
			at = at.end()
		}
	}
	s.tail.segment = max(s.tail.segment, from.segment)
	return nil
}

// size returns 0 for a segment that is missing.
func (s *segments) size(number uint32) (int64, error) {
	file := s.file(number)
	if file == nil {
		return 0, nil
	}
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (s *segments) remove(number uint32) error {
	s.mutex.Lock()
	file := s.files[number]
	delete(s.files, number)
	s.mutex.Unlock()
	return errors.Join(file.Close(), s.fs.Remove(s.path(number)))
}

func (s *segments) close() (err error) {
	for _, number := range s.numbers() {
		err = cmp.Or(err, s.file(number).Close())
	}
	return err
}
