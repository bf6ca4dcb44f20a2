package merge

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/merge/format"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A Draft is one branch's copy of one file, under any rule or none. It gathers typed operations and
// rewrites into one edit. An append alone needs no Draft, nor the file's content: see edit.Append.
//
// A typed operation that fits the rule becomes a splice of the base at once, at a cost that does not
// depend on the file's size. After any other change the draft is compared with its base as a whole.
type Draft struct {
	rule          Rule
	base, content rope.Rope
	// typed holds a splice for each line or key that was set.
	typed map[string]*pb.Splice
	// rewritten says that typed and appended bytes are no longer the whole story.
	rewritten bool
	// relied holds the entries that typed operations depend on, even if they changed no byte.
	relied []string
	// unfit says that a typed operation depended on something which no entry's name covers.
	unfit bool
	// partial is nil unless base and content are not at hand.
	partial *partial
}

// Base returns the content that the draft started from.
func (d *Draft) Base() rope.Rope { return d.whole().base }

// IsUnder reports whether the draft was made under a rule. Only Keys has a format.
func (d *Draft) IsUnder(rule Rule) bool {
	return d.rule.Kind == rule.Kind && d.rule.Checked == rule.Checked && (rule.Kind != Keys || d.rule.Format == rule.Format)
}

// NewDraft starts from the file's committed content.
func NewDraft(rule Rule, base rope.Rope) *Draft {
	return &Draft{rule: rule, base: base, content: base, typed: map[string]*pb.Splice{}}
}

// Content returns the file as the branch sees it.
func (d *Draft) Content() rope.Rope { return d.whole().content }

// Append adds text at the end. In a changelog, that means under the last heading.
func (d *Draft) Append(text []byte) {
	d.content = d.Content().Splice(d.content.Len(), 0, text)
	d.rewritten = d.rewritten || d.rule.Kind == Changelog
	d.unfit = d.unfit || (d.rule.Kind != Append && d.rule.Kind != Changelog)
}

// Rewrite replaces the content, which nobody may change afterwards.
func (d *Draft) Rewrite(content []byte) { d.whole().content, d.rewritten = rope.New(content), true }

// byNumber reports whether a line's number means the same in the draft, in its base, and to the rule.
func (d *Draft) byNumber() bool { return d.rule.Kind == Lines && !d.rewritten && !d.unfit }

// Line returns a line, counted from 0, without its ending.
// The answer depends on the entries named in reads, or on the whole file if reads is nil.
func (d *Draft) Line(number int64) (text []byte, found bool, reads []string) {
	_, text, found = lineAt(d.Content(), number)
	if d.byNumber() {
		reads = []string{lineName(number), lineNumbers}
	}
	return text, found, reads
}

// SetLine replaces a line and keeps its ending. If the line is missing it reports false,
// which is a read of the whole file.
func (d *Draft) SetLine(number int64, text []byte) bool {
	offset, old, found := lineAt(d.Content(), number)
	if !found {
		return false
	}
	// A line feed would renumber the lines. So would an empty last line with no ending, by vanishing.
	vanishes := len(text) == 0 && offset+int64(len(old)) == d.content.Len()
	d.unfit = !d.byNumber() || vanishes || bytes.ContainsRune(text, '\n')
	d.content = d.content.Splice(offset, int64(len(old)), text)
	if !d.unfit {
		name := lineName(number)
		offset, old := d.base.Line(number)
		_, line := d.content.Line(number)
		d.typed[name] = &pb.Splice{
			Offset: uint64(offset), Remove: uint64(len(old)), Insert: line,
			Reads: []string{name, lineNumbers}, Writes: []string{name},
		}
	}
	return true
}

func lineAt(content rope.Rope, number int64) (offset int64, text []byte, found bool) {
	if number < 0 || number > content.Newlines() {
		return 0, nil, false
	}
	offset, line := content.Line(number)
	return offset, trimEnding(line), len(line) > 0
}

func trimEnding(line []byte) []byte {
	if text, ended := bytes.CutSuffix(line, []byte("\n")); ended {
		return bytes.TrimSuffix(text, []byte("\r"))
	}
	return line
}

// Entry returns the value of a key. A file under any rule but Keys is taken as key=value lines.
// The answer depends on the entries named in reads, or on the whole file if reads is nil, as it is with an error.
func (d *Draft) Entry(key string) (value []byte, found bool, reads []string, err error) {
	d = d.about(key)
	f := format.Named(d.rule.Format)
	if f.Name == KeyValue && d.findsAtOnce(key) {
		_, line := searchKey(d.content, key)
		_, value, _ = bytes.Cut(trimEnding(line), []byte("="))
		return value, line != nil, d.named([]string{key}), nil
	}
	table, err := openTable(f, string(d.content.Bytes()))
	if err == nil {
		err = table.check(key)
	}
	if err != nil {
		return nil, false, nil, err
	}
	text, found := table.Get(key)
	return []byte(text), found, d.named(table.Names(key)), nil
}

// findsAtOnce reports whether a search of sorted lines settles a key.
func (d *Draft) findsAtOnce(key string) bool {
	return format.SettingOf(key) == key && isSorted(d.content)
}

// named returns names if other branches' edits write them, and nil if only the whole file will do.
func (d *Draft) named(names []string) []string {
	if d.rule.Kind != Keys {
		return nil
	}
	return names
}

// SetsInPlace reports whether SetEntry would leave the rest of the content where it is. Otherwise it copies all of it.
func (d *Draft) SetsInPlace(key string) bool {
	return format.Named(d.rule.Format).Name == KeyValue && d.about(key).findsAtOnce(key)
}

// SetEntry inserts or replaces a key. An error changes nothing and is a read of the whole file.
func (d *Draft) SetEntry(key string, value []byte) error {
	if d.IsPartial() {
		return d.setInExcerpt(key, value)
	}
	f := format.Named(d.rule.Format)
	if d.SetsInPlace(key) {
		if err := format.CheckPair(key, string(value)); err != nil {
			return err
		}
		s := setKey(d.content, key, value)
		d.content = d.content.Splice(int64(s.Offset), int64(s.Remove), s.Insert)
		d.relied, d.unfit = append(d.relied, key), d.unfit || d.rule.Kind != Keys
		if !d.rewritten && !d.unfit {
			d.typed[key] = setKey(d.base, key, value)
		}
		return nil
	}
	table, err := openTable(f, string(d.content.Bytes()))
	if err == nil {
		err = table.check(key)
	}
	if err != nil {
		return err
	}
	text, err := table.Set(key, string(value))
	if err != nil {
		return err
	}
	if table, err = openTable(f, text); err != nil {
		return fmt.Errorf("%q cannot be the value of %q: %w", value, key, err)
	}
	d.Rewrite([]byte(text))
	names := d.named(table.Names(key))
	d.relied, d.unfit = append(d.relied, names...), d.unfit || names == nil
	return nil
}

// Edit returns all the changes as one edit, which may have no splices. If the error wraps ErrNotUnderstood,
// as any does, the branch has read the whole file and replaces it with Content.
func (d *Draft) Edit(baseVersion uint64) (*pb.Edit, error) {
	size, _ := d.Sizes()
	var splices []*pb.Splice
	switch {
	case d.unfit || d.rule.Kind == None:
		return finish(baseVersion, size, nil, errors.New("a typed operation does not fit the rule"))
	case d.rewritten:
		e, err := Diff(d.rule, baseVersion, d.base.Bytes(), d.content.Bytes())
		if err != nil {
			return nil, err
		}
		reads := slices.Clone(d.relied)
		for _, s := range d.typed {
			reads = append(reads, s.Reads...)
		}
		splices = withReads(e.Splices, int(size), reads)
	case d.rule.Kind == Append:
		splices = edit.Append(0, uint64(size), d.content.Slice(size, d.content.Len()-size)).Splices
	default:
		splices = slices.SortedFunc(maps.Values(d.typed), func(a, b *pb.Splice) int {
			return cmp.Or(cmp.Compare(a.Offset, b.Offset), bytes.Compare(a.Order, b.Order))
		})
	}
	return finish(baseVersion, size, splices, nil)
}
