package replica

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/storeapi"
)

// A name is a path or a key.
type name struct {
	space pb.Space
	text  string
}

// current is an entry in the form that lookups send. In a shard's cache it holds from its version up to
// the shard's position.
type current struct {
	version uint64
	encoded []byte // the Entry, less a file's content
	small   bool   // a file whose content may be attached: inline, or else the piece
	inline  []byte
	piece   pieceID
	at      location
}

// neverWritten spells out the kind MISSING, because in a reply no bytes at all stand for the entry that the caller knows.
var neverWritten = []byte{1 << 3, byte(pb.Entry_MISSING)}

func newCurrent(shard uint32, entry *pb.Entry, at location) *current {
	c := &current{version: entry.Version, at: at}
	content, has := entry.Content, entry.HasContent
	if entry.Kind == pb.Entry_FILE {
		c.small = isSmall(entry)
		c.piece = pieceID{entry.Body.GetSerial(), shard, entry.Body.GetOrdinal(), 0}
		if c.small {
			c.inline = content
		}
		entry.Content, entry.HasContent = nil, false
	}
	if c.encoded, _ = entry.MarshalVT(); len(c.encoded) == 0 {
		c.encoded = neverWritten
	}
	entry.Content, entry.HasContent = content, has
	return c
}

func isSmall(entry *pb.Entry) bool {
	return entry.Kind == pb.Entry_FILE && entry.Edits == 0 && entry.Size <= storeapi.SmallFile
}

func (c *current) entry() (*pb.Entry, error) {
	entry := &pb.Entry{}
	return entry, entry.UnmarshalVT(c.encoded)
}

// remember needs the shard's mutex.
func (s *shard) remember(n name, c *current) {
	const overhead = 200
	s.current.Put(n, c, int64(overhead+len(n.text)+len(c.encoded)+len(c.inline)))
}

// offer caches an entry that was read from the rows at the position that went with losses. Every change
// since then has been put in the cache, so if nothing was lost and the name is absent, the entry still holds.
func (s *shard) offer(n name, c *current, losses uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, present := s.current.Get(n); !present && s.current.Losses() == losses {
		s.remember(n, c)
	}
}

// forget empties the cache, and has it filled again in the background. It needs the shard's mutex.
func (s *shard) forget() {
	s.current.Clear()
	s.cold = spaceKey(s.number, pb.Space_PATHS)
}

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

// find returns what a name stands for at a version that the shard has reached, from the cache if it can.
func (r *Replica) find(s *shard, n name, version uint64) (*current, error) {
	s.mutex.Lock()
	found, cached := s.current.Get(n)
	at, losses := s.at.Load(), s.current.Losses()
	s.mutex.Unlock()
	if at == nil {
		return nil, ErrNotHeld
	}
	if !cached {
		var err error
		if found, err = r.loadCurrent(s, n, at.version); err != nil {
			return nil, err
		}
		s.offer(n, found, losses)
	}
	if found.version <= version {
		return found, nil
	}
	return r.loadCurrent(s, n, version)
}

func (r *Replica) loadCurrent(s *shard, n name, version uint64) (*current, error) {
	entry, err := r.entryAt(s, n, version)
	if err != nil {
		return nil, err
	}
	c := newCurrent(s.number, entry, location{})
	if c.small && c.piece.serial != 0 {
		c.at, _, err = r.locateIn(tablePieces, c.piece)
	}
	return c, err
}

// groups visits each group from lower up to upper that has an entry at version, or if asked once had. It seeks past the
// versions that it does not need, so a name with a long history costs about as much as any other.
func (r *Replica) groups(s *shard, lower, upper []byte, version uint64, removed bool, visit func(group []byte, entry *pb.Entry) bool) error {
	if bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	rows, err := r.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	var done []byte
	for more := rows.First(); more; {
		group, filed, serial := splitNameKey(rows.Key())
		from, visible := s.visibleFrom(filed, serial)
		switch {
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
			done = append(done[:0], group...)
			more = (row.Entry.Kind == pb.Entry_MISSING && !removed || visit(done, row.Entry)) && rows.Next()
		}
	}
	return rows.Close()
}
