package replica

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Forgetting deleted names
//
// A name with no row reads as missing, so the row that says it was deleted can go once it is below the horizon and
// is the name's oldest. One thing is read from such rows: a directory is dated by the last change of its names. So a
// directory that exists at the horizon keeps its newest. A tenant may not see that name, and the name may come back. So
// the directory also gets a stand-in: a removal at the same version, of a name that no file can have, which all count.
//
// A replica that was away may never have had the deletion. See bury.go for that.

const (
	// forgetRows is how many deletions are checked under one hold of the lock.
	forgetRows = 128
	// manyForgotten is how many names of one directory, or keys, slow a listing until they are compacted away.
	manyForgotten = 1024
	standInName   = "."
)

// A removal is a row that says that its name was deleted.
type removal struct {
	key     []byte
	version uint64
}

// removals picks the rows to forget, from each name's newest change at the horizon. Those come in the order of their keys.
type removals struct {
	horizon uint64

	// These are about the directory in hand, or the space if it is not of paths.
	prefix    []byte
	exists    bool
	newest    removal
	standIn   removal
	forgotten int

	toForget, toStand [][]byte
	crowded           [][]byte // the prefixes that have lost manyForgotten
}

func (m *removals) note(key []byte, entry *pb.Entry) {
	prefix := key[:tablePrefix+1]
	if pb.Space(key[tablePrefix]) == pb.Space_PATHS {
		prefix = key[:len(prefix)+bytes.IndexByte(key[len(prefix):], 0)+1]
	}
	if !bytes.Equal(prefix, m.prefix) {
		m.leave()
		m.prefix = bytes.Clone(prefix)
	}
	if entry.Kind != pb.Entry_MISSING {
		m.exists = true
		return
	}
	older := removal{bytes.Clone(key), entry.Version}
	if entry.StandsForRemoved {
		m.standIn = older
		return
	} else if older.version > m.newest.version {
		older, m.newest = m.newest, older
	}
	m.forget(older)
}

// forget spares a deletion that the commit at the horizon made, since that commit can still be listed.
func (m *removals) forget(row removal) {
	if row.key != nil && row.version < m.horizon {
		m.toForget, m.forgotten = append(m.toForget, row.key), m.forgotten+1
	}
}

func (m *removals) inDirectory() bool { return len(m.prefix) > tablePrefix+1 }

// leave ends the prefix in hand.
func (m *removals) leave() {
	if isRoot := len(m.prefix) == tablePrefix+2; m.inDirectory() && (m.exists || isRoot) {
		m.renewStandIn()
	} else {
		m.forget(m.newest)
		m.forget(m.standIn)
	}
	if m.forgotten >= manyForgotten {
		m.crowded = append(m.crowded, m.prefix)
	}
	m.prefix, m.exists, m.newest, m.standIn, m.forgotten = nil, false, removal{}, removal{}, 0
}

// renewStandIn does not ask whether any name has been forgotten, since the peer that gave the shard may have done that.
// The next pass deletes the earlier stand-in, like any older row.
func (m *removals) renewStandIn() {
	if m.inDirectory() && m.newest.version > m.standIn.version {
		group := append(appendText(bytes.Clone(m.prefix), standInName), 0)
		m.standIn = removal{nameKey(group, m.newest.version, 0), m.newest.version}
		m.toStand = append(m.toStand, m.standIn.key)
	}
}

// forgetRemovals follows the step that deleted those names' older rows.
func (c *Collection) forgetRemovals(last bool) error {
	m := &c.removals
	if last {
		m.leave()
	}
	m.renewStandIn()
	batch := c.replica.db.NewBatch()
	for _, key := range m.toStand {
		setMessage(batch, key, &change{Entry: &pb.Entry{StandsForRemoved: true}})
	}
	err := c.commit(batch, nil)
	for keys := range slices.Chunk(m.toForget, forgetRows) {
		if err == nil {
			err = c.deleteOldest(keys)
		}
	}
	m.toForget, m.toStand = m.toForget[:0], m.toStand[:0]
	return err
}

// deleteOldest deletes those of some rows that hide no older one. It holds the lock, since a rebuild may bring one back.
func (c *Collection) deleteOldest(keys [][]byte) error {
	r, s := c.replica, c.shard
	r.writing.Lock()
	defer r.writing.Unlock()
	if !s.at.Load().sameTenure(&c.at) {
		return ErrNotHeld
	}
	rows, err := r.db.NewIter(nil)
	if err != nil {
		return err
	}
	batch := r.db.NewBatch()
	for _, key := range keys {
		group, _, _ := splitNameKey(key)
		rows.SetBounds(append(key[:len(key):len(key)], 0), successor(group))
		hides := rows.First()
		if err = cmp.Or(err, rows.Error()); !hides && !bytes.HasPrefix(s.nextCopied, group) {
			c.deleteRow(batch, key, nil)
		}
	}
	return r.commitUnless(cmp.Or(err, rows.Close()), batch)
}

// commitUnless is commit for a batch whose making may have failed.
func (r *Replica) commitUnless(err error, batch *pebble.Batch) error {
	if err != nil || batch.Empty() {
		_ = batch.Close()
		return err
	}
	return r.commit(batch)
}
