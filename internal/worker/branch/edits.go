package branch

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"syscall"

	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/merge/format"
	"github.com/branchyard/branchyard/internal/workspace/merge/policy"
)

var errNoSuchLine = errors.New("the file has no such line")

// policyName is what receipts call the merge policy.
const policyName = "policy:"

// guess returns what the policy says about a path without reading it. Nothing may be merged on a guess.
func (b *Branch) guess(path string) policy.Match {
	settings := b.pinned
	if settings == nil {
		settings = b.world.Settings()
	}
	match := settings.Policy.Lookup(path)
	match.Rule.Checked = b.options.RunsChecks && match.Check != ""
	return match
}

// match returns what the policy says about a path, and reads the policy if it says anything.
// Not merging is right under every policy, so that needs no read.
func (b *Branch) match(path string) (policy.Match, error) {
	match := b.guess(path)
	if b.pinned != nil || match == (policy.Match{}) {
		return match, nil
	}
	if err := b.read(keys.Policy(), policyName); err != nil {
		return policy.Match{}, err
	}
	b.pinned = b.world.Settings()
	return b.guess(path), nil
}

// formatOf returns the format in which typed calls read a file's entries, whether or not a change to it can merge.
func (b *Branch) formatOf(path string) string {
	if rule := b.guess(path).Rule; rule.Kind == merge.Keys {
		return rule.Format
	}
	return format.OfFile(baseName(path))
}

// draftOf returns the whole draft that holds a regular file's content, making one if need be.
func (b *Branch) draftOf(f *file) (*merge.Draft, error) {
	if f.isLink() {
		return nil, syscall.EINVAL
	}
	if f.draft != nil && f.draftFor == f.entry {
		return f.draft, f.completeDraft(b)
	}
	// The draft's base is the committed file at this path, if the change may merge with it.
	e := f.entry
	var base origin
	var match policy.Match
	var err error
	if e.wasFile() && !e.replaced {
		if match, err = b.match(e.path); err != nil {
			return nil, err
		}
		base = b.originOf(e)
	}
	match.Rule.Format = b.formatOf(e.path)
	start := int64(0)
	if base.stored != nil && f.origin.stored == base.stored && (f.own.size == 0 || match.Rule.Kind == merge.Append) {
		start = base.size()
	}
	size := base.size() + f.size() - start
	if err := b.space.chargeDraft(size); err != nil {
		return nil, err
	}
	content, err := b.originRope(base)
	if err != nil {
		return nil, err
	}
	draft := merge.NewDraft(match.Rule, content)
	own := make([]byte, f.size()-start)
	if _, err := b.readAt(f, own, start); err != nil {
		return nil, err
	}
	if start > 0 && len(own) > 0 {
		draft.Append(own)
	} else if start == 0 && base.size()+f.size() > 0 {
		draft.Rewrite(own)
	}
	draft.Redo(merge.Typed{Names: e.namesSet()})
	b.empty(f)
	f.draft, f.draftFor, f.draftBytes = draft, f.entry, size
	b.space.shareBase(draft)
	return draft, nil
}

// findDraft returns the draft of the file at a path, or an empty one that belongs to nothing. use may be nil.
func (b *Branch) findDraft(path string, use *merge.KeyUse) (*entry, *merge.Draft, error) {
	e, err := b.findTyped(path, served)
	switch {
	case err != nil:
		return nil, nil, err
	case e.isDir():
		return nil, nil, syscall.EISDIR
	case !e.isFile():
		return e, merge.NewDraft(merge.Rule{Format: b.formatOf(path)}, rope.Rope{}), nil
	}
	draft, err := b.fileOf(e).draftForUse(b, use)
	// The end of the attempt and the worker's lack of memory can come at any version, so they say nothing about the file.
	if err != nil && b.failure == nil && !errors.Is(err, syscall.ENOMEM) {
		b.dependOn(e, nil)
	}
	return e, draft, err
}

// dependOn records that an answer came from some entries of a file, or from all of it if there are none.
// The keys need no reservation of their own: whatever keyToHold chose is what protects the file.
func (b *Branch) dependOn(e *entry, names []string) {
	switch {
	case e.reliance == unread:
	case names == nil:
		b.rely(e, strict)
	default:
		b.record(keys.Base(e.path), e.path)
		for _, name := range names {
			b.record(keys.Entry(e.path, name), e.path)
		}
	}
}

// charge accounts for bytes that are about to enter a file's draft.
func (b *Branch) charge(f *file, more int) error {
	const overhead = 256 // a splice, and the rope's nodes
	if err := checkFileSize(f.size(), more); err != nil {
		return err
	}
	if err := b.space.chargeDraft(int64(more + overhead)); err != nil {
		return err
	}
	f.draftBytes += int64(more + overhead)
	return nil
}

func (b *Branch) edited(f *file) {
	b.touch(f)
	b.notice(f.entry.path)
}

// setByEntry notes that a typed call has set some entries. They are recorded, since a later write may drop the draft.
func (b *Branch) setByEntry(e *entry, names []string) {
	b.dependOn(e, names)
	if e.noteSet(names...); names == nil {
		e.noteSet("")
	}
	e.file.byEntry = true
	b.edited(e.file)
}

func (e *entry) noteSet(names ...string) {
	for _, name := range names {
		if e.setNames == nil {
			e.setNames = map[string]bool{}
		}
		e.setNames[name] = true
	}
}

// namesSet leaves out the name that stands for all.
func (e *entry) namesSet() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(e.setNames)), func(name string) bool { return name == "" })
}

// findToEdit returns the regular file at a path, creating it if need be.
func (b *Branch) findToEdit(path string) (*file, error) {
	e, err := b.findToWrite(path, served)
	switch {
	case err != nil:
		return nil, err
	case !e.isFile():
		b.notice(path)
		return b.create(e, defaultMode), nil
	case b.fileOf(e).isLink():
		b.dependOn(e, nil)
		return nil, syscall.EINVAL
	}
	return e.file, nil
}

// Append implements agent.Calls.
func (b *Branch) Append(path string, data []byte) error { return b.append(path, data, false) }

// AppendLines is Append, after ending the file's last line if that is open. It then depends on the whole file.
func (b *Branch) AppendLines(path string, data []byte) error { return b.append(path, data, true) }

func (b *Branch) append(path string, data []byte, newLine bool) error {
	return b.change("append to", []string{path}, func() error {
		f, err := b.findToEdit(path)
		if err != nil {
			return err
		}
		if err := f.completeDraft(b); err != nil {
			return err
		}
		if last := []byte{0}; newLine && f.size() > 0 {
			if _, err := b.readAt(f, last, f.size()-1); err != nil {
				return err
			} else if last[0] != '\n' {
				b.dependOn(f.entry, nil)
				data = append([]byte{'\n'}, data...)
			}
		}
		defer b.edited(f)
		if kind := b.guess(path).Rule.Kind; kind != merge.Append && kind != merge.Changelog {
			f.entry.replaced = true
		}
		if f.draft == nil {
			return b.writeAt(f, data, f.size())
		}
		if err := b.charge(f, len(data)); err != nil {
			return err
		}
		f.draft.Append(data)
		return nil
	})
}

// Line implements agent.Calls.
func (b *Branch) Line(path string, number int) (text string, found bool, err error) {
	b.sync(path)
	err = b.do(nil, "read a line of", path, func() error {
		e, draft, err := b.findDraft(path, nil)
		if err != nil {
			return err
		}
		line, exists, names := draft.Line(int64(number))
		b.dependOn(e, names)
		text, found = string(line), exists
		return nil
	})
	return text, found, err
}

// SetLine implements agent.Calls.
func (b *Branch) SetLine(path string, number int, text string) error {
	return b.change("set a line of", []string{path}, func() error {
		e, draft, err := b.findDraft(path, nil)
		if err != nil {
			return err
		}
		if !e.isFile() {
			return syscall.ENOENT
		}
		if err := b.charge(e.file, len(text)); err != nil {
			return err
		}
		if !draft.SetLine(int64(number), []byte(text)) {
			b.dependOn(e, nil)
			return withErrno(errNoSuchLine, syscall.EINVAL)
		}
		_, _, names := draft.Line(int64(number))
		b.setByEntry(e, names)
		return nil
	})
}

// Entry implements agent.Calls.
func (b *Branch) Entry(path, key string) (value string, found bool, err error) {
	b.sync(path)
	err = b.do(nil, "read an entry of", path, func() error {
		e, draft, err := b.findDraft(path, &merge.KeyUse{Key: key})
		if err != nil {
			return err
		}
		var data []byte
		var names []string
		refusal := b.parse(draft.EntryCost(key), func() { data, found, names, err = draft.Entry(key) })
		b.dependOn(e, names)
		value = string(data)
		return cmp.Or(refusal, withErrno(err, syscall.EINVAL))
	})
	return value, found, err
}

// SetEntry implements agent.Calls.
func (b *Branch) SetEntry(path, key, value string) error {
	return b.change("set an entry of", []string{path}, func() error {
		e, draft, err := b.findDraft(path, &merge.KeyUse{Key: key, Value: value, Sets: true})
		if err != nil {
			return err
		}
		if e.isFile() {
			if err := b.charge(e.file, len(key)+len(value)); err != nil {
				return err
			}
		}
		if !draft.SetsInPlace(key) {
			if err := b.space.affordCopy(draft); err != nil {
				b.dependOn(e, nil)
				return err
			}
		}
		var names []string
		refusal := b.parse(draft.EntryCost(key), func() {
			if err = draft.SetEntry(key, []byte(value)); err == nil {
				_, _, names, _ = draft.Entry(key) // an error leaves no names
			}
		})
		if refusal != nil || err != nil {
			b.dependOn(e, nil)
			return cmp.Or(refusal, withErrno(err, syscall.EINVAL))
		}
		if e.isFile() {
			b.setByEntry(e, names)
			return nil
		}
		return b.editFile(path, draft.Content().Bytes())
	})
}

// EditFile implements agent.Calls.
func (b *Branch) EditFile(path string, data []byte) error {
	return b.change("edit", []string{path}, func() error { return b.editFile(path, data) })
}

func (b *Branch) editFile(path string, data []byte) error {
	e, err := b.findToWrite(path, excusable)
	if err == nil {
		_, err = b.rewrite(e, data)
	}
	return err
}
