package branch

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
	"syscall"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/filetime"
	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// ErrDiverged means that a file is no longer what a change was made to, and that no rule merges the two.
var ErrDiverged = errors.New("it has changed since, and the changes do not merge")

// Blob is a file or link apart from any branch. The zero Blob is no file at all.
type Blob struct{ file }

// Stored returns the Blob for what a lookup found. Its content is fetched in pieces, and only if it is needed.
func Stored(snapshot Snapshot, path string, found *pb.Entry) Blob {
	if found.Kind != pb.Entry_FILE {
		return Blob{}
	}
	blob := Blob{file{mode: found.Mode, origin: origin{snapshot, path, found}, built: found.Age.GetBuilt()}}
	if blob.built { // an output that is put back is no more current than it was
		blob.carried, blob.fills = filetime.StampOf(found), found.Age.FillsTarget
	}
	return blob
}

// Bytes returns a Blob with this content.
func Bytes(mode uint32, data []byte) Blob {
	return Blob{file{mode: mode, own: buffer{size: int64(len(data)), memory: data}}}
}

// Transplant makes a change that was made elsewhere: from before to after. The path must hold before,
// or else something with which the change merges under the path's rule. What it leaves there is never scratch.
// It uses up no read quota, since the change was bounded where it was made.
func (b *Branch) Transplant(path string, before, after Blob) error {
	return b.change("change", []string{path}, func() error { return b.transplant(path, &before.file, &after.file, false, merge.Typed{}) })
}

// Undo is Transplant for taking back a commit, which left committed in place of former.
func (b *Branch) Undo(path string, committed, former Blob) error {
	return b.change("change", []string{path}, func() error { return b.transplant(path, &committed.file, &former.file, true, merge.Typed{}) })
}

// TransplantPut is Transplant for a whole file, or a deletion, that was kept at a fork.
func (b *Branch) TransplantPut(before Blob, kept *pb.Mutation, fork uint64) error {
	after := Bytes(kept.Mode, kept.Body.GetInline()).KeptAs(kept, fork)
	return b.change("change", []string{kept.Key}, func() error {
		return b.transplant(kept.Key, &before.file, &after.file, false, merge.Typed{OnAll: kept.RestsOnAll})
	})
}

// TransplantEdit is Transplant for an edit that was kept at a fork.
func (b *Branch) TransplantEdit(before Blob, kept *pb.Mutation, fork uint64) error {
	path, change := kept.Key, kept.Edit
	return b.change("change", []string{path}, func() error {
		if err := b.space.afford(before.size() + int64(edit.Size(change))); err != nil {
			return err
		}
		old, err := b.readAll(&before.file)
		if err != nil {
			return err
		}
		edited, err := edit.Apply(rope.New(old), change)
		if err != nil {
			return err
		}
		typed, err := b.holdTyped(path, old, edited.Bytes(), change)
		if err != nil {
			return err
		}
		typed.OnAll = kept.RestsOnAll
		after := Bytes(before.mode, edited.Bytes()).KeptAs(kept, fork)
		return b.transplant(path, &before.file, &after.file, false, typed)
	})
}

// holdTyped depends on the entries that an edit's typed operations rest on, which its bytes do not show.
// The error is ErrDiverged if another run has changed one.
func (b *Branch) holdTyped(path string, old, edited []byte, change *pb.Edit) (typed merge.Typed, err error) {
	if !slices.ContainsFunc(change.Splices, func(s *pb.Splice) bool { return len(s.Reads) > 0 }) {
		return typed, nil
	}
	defer b.liftQuota()()
	e, err := b.findTyped(path, excusable)
	if err != nil || !e.isFile() {
		return typed, cmp.Or(err, ErrDiverged)
	}
	now, errRead := b.readAll(b.fileOf(e))
	match, err := b.match(path)
	if err := cmp.Or(errRead, err); err != nil {
		return typed, err
	}
	holds := bytes.Equal(old, now) // a file that is too large to parse may still be replaced
	err = b.parseIfItFits(merge.CostOf(match.Rule, old, edited, now), func() {
		typed = merge.TypedIn(match.Rule, old, edited, change)
		holds = typed.HoldsIn(match.Rule, old, now)
	})
	if err != nil || !holds {
		return typed, cmp.Or(err, ErrDiverged)
	}
	if len(typed.Names) > 0 {
		b.dependOn(e, typed.Names)
	}
	return typed, nil
}

// Replace puts a Blob in place of whatever file is at a path, as a change that never merges.
func (b *Branch) Replace(path string, blob Blob) error {
	return b.change("change", []string{path}, func() error {
		defer b.liftQuota()()
		b.entryAt(path).replaced = true
		return b.place(path, &blob.file)
	})
}

func (b *Branch) transplant(path string, before, after *file, undoes bool, typed merge.Typed) error {
	defer b.liftQuota()()
	e, err := b.findTyped(path, excusable)
	if err != nil {
		return err
	}
	now := &file{}
	if e.isFile() {
		now = b.fileOf(e)
	}
	if e.isDir() || now.mode != before.mode {
		return ErrDiverged
	}
	if now.size() == before.size() {
		if same, err := b.hasPrefix(now, before); err != nil {
			return err
		} else if same {
			return b.place(path, after)
		}
	}
	if typed.OnAll || now.mode != after.mode || now.mode&agent.ModeType != agent.ModeFile {
		return ErrDiverged
	}
	match, err := b.match(path)
	e.mergedAt = e.base.GetVersion()
	switch {
	case err != nil:
		return err
	case match.Rule.Kind == merge.None, match.Check != "" && !match.Rule.Checked:
		return ErrDiverged
	case match.Rule.Kind == merge.Append:
		return b.transplantUnderAppend(e, before, after, undoes)
	}
	return b.transplantByMerging(e, match.Rule, before, after, typed)
}

// transplantUnderAppend holds no whole file in memory, since a log may be long.
func (b *Branch) transplantUnderAppend(e *entry, before, after *file, undoes bool) error {
	now := e.file
	if grown, err := b.hasPrefix(now, before); err != nil {
		return err
	} else if !grown {
		return ErrDiverged
	}
	longer, shorter := after, before
	if undoes && after.size() < before.size() {
		longer, shorter = before, after
	}
	if extends, err := b.hasPrefix(longer, shorter); err != nil {
		return err
	} else if !extends {
		return ErrDiverged
	} else if !undoes {
		return b.appendFrom(now, after, before.size())
	}
	// The rule cannot express taking an end off or putting one back, but what was appended since belongs after either.
	f, err := b.fileFrom(after)
	if err == nil {
		err = b.appendFrom(f, now, before.size())
	}
	if err == nil {
		b.set(e, f, false)
		b.notice(e.path)
	}
	return err
}

func (b *Branch) transplantByMerging(e *entry, rule merge.Rule, before, after *file, typed merge.Typed) error {
	size := before.size() + after.size() + e.file.size()
	if err := b.space.chargeDraft(size); err != nil {
		return err
	}
	defer func() { b.space.drafts -= size }()
	base, err := b.readAll(before)
	if err != nil {
		return err
	}
	ours, err := b.readAll(after)
	if err != nil {
		return err
	}
	if merged, err := b.mergeInto(e, rule, base, ours, typed); merged || err != nil {
		return err
	}
	return ErrDiverged
}

// appendFrom adds to a file what another has from an offset on.
func (b *Branch) appendFrom(to, from *file, offset int64) error {
	for step := make([]byte, min(from.size()-offset, copyStep)); offset < from.size(); offset += copyStep {
		n, err := b.readAt(from, step, offset)
		if err == nil {
			err = b.writeAt(to, step[:n], to.size())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// hasPrefix reports whether a file starts with all of another's content.
func (b *Branch) hasPrefix(f, prefix *file) (bool, error) {
	size := prefix.size()
	switch o, p := f.origin, prefix.origin; {
	case f.size() < size:
		return false, nil
	case size == p.size() && size == o.size() && o.path == p.path && o.stored.GetVersion() == p.stored.GetVersion():
		return true, nil
	}
	ours, theirs := make([]byte, min(size, copyStep)), make([]byte, min(size, copyStep))
	for offset := int64(0); offset < size; offset += copyStep {
		n, err := b.readAt(prefix, theirs, offset)
		if err == nil {
			_, err = b.readAt(f, ours[:n], offset)
		}
		if err != nil || !bytes.Equal(ours[:n], theirs[:n]) {
			return false, err
		}
	}
	return true, nil
}

// fileFrom returns a file of the branch's own, at no path yet, with a Blob's content.
func (b *Branch) fileFrom(blob *file) (*file, error) {
	f := &file{mode: blob.mode, origin: blob.origin}
	// Content that came with the lookup saves a round trip for each file, for as long as there is room to spare.
	if size := int64(len(f.origin.stored.GetContent())); b.space.drafts+size <= draftMemory/2 && b.space.fitsDraft(size) && b.space.chargeDraft(size) == nil {
		f.draftBytes = size
	} else if f.origin.stored.GetHasContent() {
		f.origin.stored = withoutContent(f.origin.stored)
	}
	return f, b.appendFrom(f, blob, blob.origin.size())
}

func (b *Branch) place(path string, blob *file) error {
	e, err := b.findToWrite(path, excusable)
	if errors.Is(err, syscall.ENOTDIR) {
		return ErrDiverged
	} else if err != nil {
		return err
	}
	var f *file
	if blob.mode != 0 {
		if f, err = b.fileFrom(blob); err != nil {
			return err
		}
	}
	if e = b.setAgain(e, f, blob.fills); f != nil {
		e.track()
		b.takeAge(f, blob.built, blob.carried)
	}
	b.notice(path)
	return nil
}

// StoredVersion reads all of a file, as far as validation goes, and returns the version that last changed it:
// 0 if there is no file, and the greatest number if the branch has changed it. It uses up no read quota.
func (b *Branch) StoredVersion(path string) (uint64, error) {
	return call(b, nil, "read", path, func() (uint64, error) {
		defer b.liftQuota()()
		switch e, err := b.find(path, strict); {
		case err != nil:
			return 0, err
		case e.changed:
			return math.MaxUint64, nil
		case e.wasFile():
			return e.base.Version, nil
		}
		return 0, nil
	})
}
