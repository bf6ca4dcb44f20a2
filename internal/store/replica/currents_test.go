package replica

import (
	"sync"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestASlowReaderCannotCacheWhatHasChangedSince(t *testing.T) {
	n, other := name{pb.Space_PATHS, "a"}, name{pb.Space_PATHS, "b"}
	at := func(n name, version uint64) current {
		return newCurrent(n, &pb.Entry{Kind: pb.Entry_FILE, Version: version})
	}
	for how, lose := range map[string]func(*currents){
		"kept":    func(*currents) {},
		"evicted": func(c *currents) { c.remember(other.hash(), at(other, 1)) },
		"deleted": func(c *currents) { c.evict(n.hash(), 7) },
	} {
		c := newCurrents(new(sync.Mutex), 200, 0)
		c.remember(n.hash(), at(n, 7))
		lose(c)
		c.offer(n, at(n, 3), 6)
		if found, ok := c.table.Get(n.hash()); ok && found.version() != 7 {
			t.Errorf("after version 7 was %s, the cache took version %d", how, found.version())
		}
		c.offer(n, at(n, 7), 7)
		if _, ok := c.table.Get(n.hash()); !ok {
			t.Errorf("after version 7 was %s, the cache refuses it", how)
		}
	}
}

func TestARewriteCachedWithoutItsPredecessorLearnsWhereItsPieceIs(t *testing.T) {
	n, at := name{pb.Space_PATHS, "a"}, location{1, 2, 3}
	file := func(version, serial uint64, delta string) current {
		return newCurrent(n, &pb.Entry{Kind: pb.Entry_FILE, Version: version, Size: 9, Body: &pb.Body{Serial: serial, Size: 9, Delta: []byte(delta)}})
	}
	for serial, want := range map[uint64]location{5: at, 4: {}} {
		c, older := newCurrents(new(sync.Mutex), 1000, 0), file(3, serial, "")
		c.remember(n.hash(), file(7, 5, "delta"))
		older.locate(at)
		c.offer(n, older, 6)
		if found, _ := c.table.Get(n.hash()); found.version() != 7 || found.location() != want {
			t.Errorf("offered the piece of run %d, the cache has version %d at %v", serial, found.version(), found.location())
		}
	}
}
