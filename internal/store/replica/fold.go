package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Folding merged edits
//
// A merged file is its body and every edit since. Below the horizon, a collection puts a fold in the place of those
// edits: the file's content after the last of them. The entry does not change, so no reader can tell, and replicas may fold
// at different versions. The body stays, as the entry names it.
//
// A fold's rows follow those of its edit, in the name's own group, under serials that no import has. So whatever reads
// names passes over them, and whatever goes back through the edits comes to a fold just where they end. Its parts are
// written in order, and it counts only with the last row, which says that it is whole.

const (
	firstFoldPart, foldEnd = 1 << 63, math.MaxUint64
	foldPartSize           = storeapi.SmallFile
	leastFolded            = 16 // edits
)

func isFoldRow(key []byte) bool {
	return key[tablePrefix-1] == tableNames && binary.BigEndian.Uint64(key[len(key)-8:]) >= firstFoldPart
}

// foldGap is how many edits are worth a fold. As with checkpoints, each then costs about a KiB of writing, whatever the size.
func foldGap(size uint64) uint64 { return max(leastFolded, size>>10) }

// A fold is what its last row says.
type fold struct {
	group         []byte
	filed         uint64 // where its edit is
	version, base uint64 // the entry's
}

// parseFold reports false unless a row is the last of a fold.
func parseFold(key, value []byte) (fold, bool) {
	if !isFoldRow(key) || binary.BigEndian.Uint64(key[len(key)-8:]) != foldEnd {
		return fold{}, false
	}
	group, filed, _ := splitNameKey(key)
	return fold{bytes.Clone(group), filed, binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[8:])}, true
}

func (f fold) key(serial uint64) []byte { return nameKey(bytes.Clone(f.group), f.filed, serial) }

// replaced returns the range of the rows that the fold stands for, with any earlier folds.
func (f fold) replaced() (lower, upper []byte) {
	return append(f.key(foldEnd), 0), nameKey(bytes.Clone(f.group), f.base, 0)
}

// A folding is a collection's state for the name in hand.
type folding struct {
	file   *pb.Entry // at the horizon
	filed  uint64
	edits  uint64 // those that have been passed
	folded bool   // the rest are needless
}

// visitEdit takes the edits of the file at the horizon, newest first.
func (c *Collection) visitEdit(batch *pebble.Batch) error {
	f := &c.folding
	if f.edits++; f.folded || f.edits != foldGap(f.file.Size) || !c.thorough || !c.HasRoom(int(f.file.Size)) {
		return nil
	}
	_, path := parseGroup(c.group)
	content, err := c.replica.mergedContent(c.shard, path, f.file, false)
	if errors.Is(err, ErrDamagedBody) || errors.Is(err, ErrBehind) || errors.Is(err, storeapi.ErrCollected) {
		return nil // it waits for the repair, and the rest of the pass need not
	} else if err != nil {
		return err
	}
	made := fold{c.group, f.filed, f.file.Version, f.file.BaseVersion}
	for offset := int64(0); offset < content.Len(); offset += foldPartSize {
		part := c.replica.db.NewBatch()
		_ = part.Set(made.key(firstFoldPart+uint64(offset/foldPartSize)), content.Slice(offset, min(foldPartSize, content.Len()-offset)), nil)
		if err := c.commit(part, nil); err != nil {
			return err
		}
	}
	_ = batch.Set(made.key(foldEnd), appendNumber(appendNumber(nil, made.version), made.base), nil)
	return c.useFold(batch, made)
}

// useFold deletes what a whole fold makes needless.
func (c *Collection) useFold(batch *pebble.Batch, f fold) error {
	lower, upper := f.replaced()
	c.folding.folded, c.skipTo = true, upper
	_, path := parseGroup(f.group)
	checkpoints := checkpointsKey(c.shard.number, path)
	below := appendNumber(bytes.Clone(checkpoints), ^(c.at.horizon - 1))
	return errors.Join(c.deleteRange(batch, lower, upper), c.deleteRange(batch, below, successor(checkpoints)))
}

// visitFoldRow leaves alone those above the horizon, which a rebuild has brought.
func (c *Collection) visitFoldRow(batch *pebble.Batch, key, value []byte) error {
	group, filed, _ := splitNameKey(key)
	f, whole := parseFold(key, value)
	switch {
	case !c.passed || !bytes.Equal(group, c.group):
	case filed < c.keepFrom:
		c.deleteRow(batch, key, value)
	case whole && !c.folding.folded:
		return c.useFold(batch, f)
	case len(value) == foldPartSize:
		c.skipTo = nameKey(bytes.Clone(group), filed, foldEnd)
	}
	return nil
}

// An editChain is a merged file's edits, newest first, back to where its content is known.
type editChain struct {
	rows []*change
	// first is the entry that they start from, or nil if one is missing.
	first *pb.Entry
	// If a fold has that entry's content, folded is set and content is it.
	folded  bool
	content []byte
}

// editsOf goes back from a file's entry to a version whose content the caller has, to a fold, or to the body.
func (r *Replica) editsOf(s *shard, path string, file *pb.Entry, known uint64) (chain editChain, err error) {
	group := groupKey(s.number, pb.Space_PATHS, path, false)
	if err := r.reveal(group); err != nil {
		return chain, err
	}
	var lastFiled uint64
	err = r.scan(nameKey(bytes.Clone(group), file.Version, 0), successor(group), func(key, value []byte) (bool, error) {
		_, filed, serial := splitNameKey(key)
		if last := len(chain.rows) - 1; isFoldRow(key) && last >= 0 && filed == lastFiled {
			if chain.folded = serial == foldEnd; chain.folded {
				chain.first, chain.rows = chain.rows[last].Entry, chain.rows[:last]
			} else {
				chain.content = append(doubled(chain.content, len(value)), value...)
			}
			return !chain.folded, nil
		}
		from, visible := s.visibleFrom(filed, serial)
		if !visible || from > file.Version {
			return true, nil
		}
		row, err := parseChange(value, from)
		if err != nil || row.Entry.BaseVersion != file.BaseVersion || row.Entry.Edits != file.Edits-uint64(len(chain.rows)) {
			return false, err
		} else if row.Edit == nil || from <= known {
			chain.first = row.Entry
			return false, nil
		}
		chain.rows, chain.content, lastFiled = append(chain.rows, row), nil, filed
		return true, nil
	})
	return chain, err
}

// foldOver returns where a copy must go on, if the row that it asks for is among those that a fold stands for. Its earlier
// pages came from before the fold was made, or from a peer that lacks it.
func (r *Replica) foldOver(page []byte, collected uint64) (restart []byte, err error) {
	if len(page) <= tablePrefix+nameSuffix || page[tablePrefix-1] != tableNames {
		return nil, nil
	}
	group, filed, _ := splitNameKey(page)
	for from := nameKey(bytes.Clone(group), collected, 0); from != nil && err == nil; {
		lower := from
		from = nil
		err = r.scan(lower, page, func(key, value []byte) (bool, error) {
			_, at, serial := splitNameKey(key)
			if f, whole := parseFold(key, value); whole && f.version <= collected && f.base < filed {
				restart = f.key(firstFoldPart)
			} else if isFoldRow(key) && serial != foldEnd {
				from = nameKey(bytes.Clone(group), at, foldEnd)
			}
			return restart == nil && from == nil, nil
		})
	}
	return restart, err
}
