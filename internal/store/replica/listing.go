package replica

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Listings from memory
//
// Listing a directory from the rows seeks in every level, steps over each old version, and first moves the
// directory's deferred rows to Pebble. But its files are rewritten far more often than they come and go, and their
// entries are cached. So the cache also holds a roster for each small directory: every name that it has had. That is true
// of every version, and only a new name ends it. A listing looks those names up, and leaves out the missing ones.

const (
	// rosters is the space of a roster in the cache. Its name is the directory, and its content is the names with a slash after each.
	rosters pb.Space = 0xff
	// maxRoster is the most names in one. A directory that has had more gets an empty roster.
	maxRoster = 256
	// fewMisses is how many of a roster's entries cost less to look up in the rows than all of them do to scan.
	fewMisses = 3
)

// A roster gathers one directory's names, in order.
type roster struct {
	dir   string
	names []byte
	last  string
	count int
}

// add takes each name once for a file and once for a directory.
func (o *roster) add(name string) {
	if name != o.last && o.count <= maxRoster {
		o.names, o.last, o.count = append(append(o.names, name...), '/'), name, o.count+1
	}
}

// offer caches a roster that was read at a version.
func (o *roster) offer(s *shard, version uint64) {
	if o.count > maxRoster {
		o.names = nil
	}
	n := name{rosters, o.dir}
	c := append(make(current, currentName, currentName+len(n.text)+len(o.names)), n.text...)
	c[currentSpace] = byte(rosters)
	binary.LittleEndian.PutUint32(c[currentNameEnd:], uint32(len(c)))
	binary.LittleEndian.PutUint32(c[currentEntryEnd:], uint32(len(c)))
	s.currents.offer(n, append(c, o.names...), version)
}

// rosterOf returns a directory's names, or "" if it has none or too many.
func (r *Replica) rosterOf(s *shard, dir string) (string, error) {
	seen := []sighting{sightingOf(s, name{rosters, dir})}
	if r.sight(seen); seen[0].at == nil {
		return "", ErrNotHeld
	} else if seen[0].found.is(seen[0].name) {
		return string(seen[0].found.inline()), nil
	}
	prefix, o := appendText(spaceKey(s.number, pb.Space_PATHS), dir), roster{dir: dir}
	if err := r.reveal(prefix); err != nil {
		return "", err
	}
	err := r.groups(s, prefix, successor(prefix), seen[0].at.version, true, func(group []byte, _ *pb.Entry) bool {
		_, path := parseGroup(group)
		o.add(lastName(path))
		return o.count <= maxRoster
	})
	if err != nil {
		return "", err
	}
	o.offer(s, seen[0].at.version)
	return string(o.names), nil
}

func lastName(path string) string { return path[strings.LastIndexByte(path, '/')+1:] }

// listCached returns a directory's entries without content, or false if it must be listed from the rows.
func (r *Replica) listCached(s *shard, dir string, version uint64) (entries []*pb.Entry, cached bool, err error) {
	names, err := r.rosterOf(s, dir)
	if names == "" {
		return nil, false, err
	}
	sightings := make([]sighting, 0, strings.Count(names, "/"))
	for child := range strings.SplitSeq(names[:len(names)-1], "/") {
		sightings = append(sightings, sightingOf(s, name{pb.Space_PATHS, keys.Child(dir, child)}))
	}
	for batch := range slices.Chunk(sightings, lookupBatch) {
		r.sight(batch)
	}
	misses := 0
	for _, seen := range sightings {
		if !seen.found.is(seen.name) || seen.found.version() > version {
			misses++
		}
	}
	if misses > fewMisses {
		return nil, false, nil
	}
	blocks := make([]struct {
		entry pb.Entry
		body  pb.Body
	}, len(sightings))
	entries = make([]*pb.Entry, 0, len(sightings))
	for i := range sightings {
		found, err := r.resolve(&sightings[i], version, false)
		if err != nil {
			return nil, false, err
		}
		entry := &blocks[i].entry
		entry.Body, entry.Name = &blocks[i].body, lastName(sightings[i].name.text)
		if err := entry.UnmarshalVTUnsafe(found.encoded()); err != nil {
			return nil, false, err
		} else if entry.Kind != pb.Entry_FILE {
			entry.Body = nil
		}
		if entry.Kind != pb.Entry_MISSING {
			entries = append(entries, entry)
		}
	}
	return entries, true, nil
}
