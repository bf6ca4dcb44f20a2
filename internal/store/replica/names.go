package replica

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func (s *shard) publish(serial, version uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.published[serial] = version
}

// visibleFrom returns the version at which a row takes effect, or false if it is part of an import that
// has not been published. An import's rows are filed just after the head at which their chunk was logged.
// No commit touches their paths from then until the publication, so that is the right place in the order.
func (s *shard) visibleFrom(filed, serial uint64) (uint64, bool) {
	if serial == 0 {
		return filed, true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	version, ok := s.published[serial]
	return version, ok
}

func parseChange(value []byte, version uint64) (*change, error) {
	row := &change{}
	if err := row.UnmarshalVT(value); err != nil {
		return nil, err
	} else if row.Entry == nil {
		return nil, fmt.Errorf("%w: a name's row has no entry", ErrDamagedRows)
	}
	row.Entry.Version = version
	if row.Entry.Kind == pb.Entry_FILE && row.Entry.Edits == 0 {
		row.Entry.BaseVersion = version
	}
	return row, nil
}

// changes visits the changes in one group that are visible at version, newest first.
func (r *Replica) changes(s *shard, group []byte, version uint64, visit func(*change) bool) error {
	if pb.Space(group[tablePrefix]) == pb.Space_PATHS {
		if err := r.reveal(group); err != nil {
			return err
		}
	}
	return r.scan(nameKey(bytes.Clone(group), version, 0), successor(group), func(key, value []byte) (bool, error) {
		_, filed, serial := splitNameKey(key)
		from, visible := s.visibleFrom(filed, serial)
		if !visible || from > version {
			return true, nil
		}
		row, err := parseChange(value, from)
		return err == nil && visit(row), err
	})
}

// entryIn returns a group's entry at version. An inline file comes with its content.
func (r *Replica) entryIn(s *shard, group []byte, version uint64) (*pb.Entry, error) {
	entry := &pb.Entry{}
	err := r.changes(s, group, version, func(row *change) bool {
		entry = row.Entry
		return false
	})
	return entry, err
}

// entryAt returns what a name stands for at version, from the rows.
func (r *Replica) entryAt(s *shard, n name, version uint64) (*pb.Entry, error) {
	entry, err := r.entryIn(s, groupKey(s.number, n.space, n.text, false), version)
	if err != nil || n.space != pb.Space_PATHS || entry.Kind != pb.Entry_MISSING {
		return entry, err
	}
	directory, err := r.entryIn(s, groupKey(s.number, n.space, n.text, true), version)
	if directory.Kind == pb.Entry_MISSING {
		directory.Version = max(directory.Version, entry.Version)
	}
	return directory, err
}

// groups visits each group from lower up to upper that has an entry at version, or if asked once had. It seeks past the
// versions that it does not need, so a name with a long history costs about as much as any other. The caller reveals them.
func (r *Replica) groups(s *shard, lower, upper []byte, version uint64, removed bool, visit func(group []byte, entry *pb.Entry) bool) error {
	if bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	rows, err := r.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	var done []byte
	stepped := false // a deleted name mostly has one older row, and a step costs far less than a seek
	for more := rows.First(); more; {
		group, filed, serial := splitNameKey(rows.Key())
		from, visible := s.visibleFrom(filed, serial)
		switch {
		case bytes.Equal(group, done) && !stepped:
			more, stepped = rows.Next(), true
		case bytes.Equal(group, done):
			more = rows.SeekGE(successor(group))
		case filed > version:
			more = rows.SeekGE(nameKey(group, version, 0))
		case !visible || from > version:
			more = rows.Next()
		default:
			var row *change
			if row, err = parseChange(rows.Value(), from); err != nil {
				return errors.Join(err, rows.Close())
			}
			done, stepped = append(done[:0], group...), false
			more = (row.Entry.Kind == pb.Entry_MISSING && !removed || visit(done, row.Entry)) && rows.Next()
		}
	}
	return rows.Close()
}
