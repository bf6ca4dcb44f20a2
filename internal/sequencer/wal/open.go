package wal

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/branchyard/branchyard/internal/base/disk"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Open checks every byte of the log in dir, creating an empty one if there is none.
//
// A crash can leave the last group torn in any way, since a disk need not write in order. Such a tail
// was never acknowledged, and is dropped. A bad record is damage instead if something shows that it had
// been synced: a later record says so, or the next segment does. Damage to the very last group
// cannot be told from a tear. It leaves an older log, and package consensus expects those.
func Open(fs vfs.FS, dir string, options Options) (*Log, error) {
	l := &Log{fs: fs, dir: dir, options: options}
	if err := disk.MakeDir(fs, dir); err != nil {
		return nil, err
	}
	last, err := l.replaySegments()
	if err != nil {
		return nil, err
	}
	if err := l.loadBase(); err != nil {
		return nil, err
	}
	if err := l.removeLeftovers(); err != nil {
		return nil, err
	}
	// Appending after a torn tail would make it look like damage.
	if _, err := l.startSegment(last); err != nil {
		return nil, err
	}
	return l, nil
}

// SetAside moves a damaged log to a new folder, which it returns, so that Open starts an empty one.
// It replaces any log that was set aside before.
func SetAside(fs vfs.FS, dir string) (string, error) {
	aside := dir + ".damaged"
	if err := fs.RemoveAll(aside); err != nil {
		return "", err
	}
	return aside, errors.Join(fs.Rename(dir, aside), disk.SyncDir(fs, fs.PathDir(dir)))
}

func (l *Log) replaySegments() (last *segment, err error) {
	numbers, err := l.numbers(segmentPrefix)
	if err != nil {
		return nil, err
	}
	last = &segment{}
	for i, number := range numbers {
		if i > 0 && number != last.number+1 {
			return nil, l.damaged(segmentName(last.number+1), "it is missing")
		}
		next, previousSize, err := l.replaySegment(number, i == len(numbers)-1)
		if err != nil {
			return nil, err
		}
		if i > 0 && previousSize != last.size {
			return nil, l.damaged(segmentName(last.number), fmt.Sprintf("%d of its %d bytes are intact", last.size, previousSize))
		}
		l.segments, last = append(l.segments, next), next
	}
	return last, nil
}

func (l *Log) replaySegment(number uint64, newest bool) (s *segment, previousSize int64, err error) {
	name := segmentName(number)
	file, err := l.fs.OpenReadWrite(l.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	data, err := l.readAll(name, file)
	if err != nil {
		return nil, 0, err
	}
	header, err := l.unseal(name, data[:min(len(data), segmentHeaderSize)])
	if err != nil {
		return nil, 0, err
	}
	s = &segment{number: number, salt: order.Uint32(header), size: segmentHeaderSize}
	lastGroup, stop := l.replayGroups(s, data)
	for offset := stop + 1; offset < int64(len(data)); offset++ {
		if r, ok := s.parseRecord(data[offset:]); ok && r.synced > stop {
			return nil, 0, l.damaged(name, fmt.Sprintf("the record at byte %d fails its checksum", stop))
		}
	}
	if newest {
		// A process that was killed, or whose sync failed, can leave a whole group that is readable and not durable.
		err = disk.Resync(file, lastGroup)
	}
	return s, int64(order.Uint64(header[4:])), err
}

// replayGroups applies a segment's whole groups, and returns where the last of them starts and where its intact records stop.
func (l *Log) replayGroups(s *segment, data []byte) (lastGroup, offset int64) {
	var group []slot
	var reset bool
	for lastGroup, offset = s.size, s.size; ; {
		r, ok := s.parseRecord(data[offset:])
		if !ok {
			return lastGroup, offset
		}
		switch r.kind {
		case kindReset:
			reset = true
		case kindState:
			l.state, l.base = r.state(), &pb.SnapshotHead{Index: r.Index, Term: r.Term}
			l.index(reset, group)
			lastGroup, s.size, group, reset = s.size, offset+r.size(), group[:0], false
		default:
			entry := r.entry()
			group = append(group, slot{r.Position, s, offset, r.size(), entry.GetType(), entry})
		}
		offset += r.size()
	}
}

// loadBase checks the base snapshot, and that the entries carry on from it.
func (l *Log) loadBase() (err error) {
	if l.base.GetIndex() == 0 {
		l.base = nil
	} else if l.base, _, err = l.ReadSnapshot(); err != nil {
		return err
	}
	if base := l.base.GetIndex(); l.First() > base+1 || l.last().Index < max(base, l.state.Commit) {
		return l.damaged("", fmt.Sprintf("entries after the snapshot at %d are missing", base))
	}
	return nil
}

func (l *Log) removeLeftovers() error {
	names, err := l.fs.List(l.dir)
	slices.Sort(names)
	for _, name := range names {
		if strings.HasSuffix(name, temporarySuffix) {
			err = errors.Join(err, l.fs.Remove(l.path(name)))
		}
	}
	return errors.Join(err, l.removeSnapshots(func(index uint64) bool { return index != l.base.GetIndex() }))
}
