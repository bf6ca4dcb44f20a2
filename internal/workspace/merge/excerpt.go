package merge

import (
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/workspace/merge/format"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Drafts of files that are not at hand
//
// In a file of sorted key=value lines, getting or setting a key depends only on that key's line and place, and on the
// first line's ending. Those two lines are a sorted file themselves. So a partial draft makes each such operation on an
// ordinary draft of them, and moves its splice. Anything else needs Complete first, which makes them all again.

// maxExcerpts is how many keys a partial draft takes. For more, the whole file is the cheaper way.
const maxExcerpts = 16

// A KeyUse is an Entry, or if Sets, a SetEntry.
type KeyUse struct {
	Key, Value string
	Sets       bool
}

// ExcerptOf returns all that a use of a key depends on, or nil unless content is sorted key=value lines.
func ExcerptOf(content rope.Rope, key string) *pb.Excerpt {
	if !isSorted(content) {
		return nil
	}
	_, first := content.Line(0)
	offset, line := searchKey(content, key)
	if offset == 0 {
		return &pb.Excerpt{Text: first}
	}
	return &pb.Excerpt{Text: slices.Concat(first, line), Skipped: uint64(offset) - uint64(len(first))}
}

// FitsExcerpt reports whether an excerpt would settle a use under a rule, and leave the file as fit for the next.
func (u KeyUse) FitsExcerpt(rule Rule) bool {
	return rule.Kind == Keys && format.Named(rule.Format).Name == KeyValue && u.Key != "" && format.SettingOf(u.Key) == u.Key &&
		(!u.Sets || !strings.Contains(u.Value, "\r") && format.IsSimplePair([]byte(u.Key+"="+u.Value)))
}

// partial is what a draft has in place of its base and content.
type partial struct {
	baseSize, size int64
	excerpts       map[string]excerpt // by key
	sets           []KeyUse
}

type excerpt struct {
	*Draft
	skipped uint64
}

// NewPartialDraft is NewDraft for a base of which only the size is known. Until it is complete, it gives neither base nor
// content, and takes only the uses that it has the excerpts for.
func NewPartialDraft(rule Rule, size int64) *Draft {
	d := NewDraft(rule, rope.Rope{})
	d.partial = &partial{baseSize: size, size: size, excerpts: map[string]excerpt{}}
	return d
}

// IsPartial reports whether the draft, which may be nil, lacks its base.
func (d *Draft) IsPartial() bool { return d != nil && d.partial != nil }

// Takes reports whether a partial draft can stay so through a use, and whether it has the excerpt for that already.
func (d *Draft) Takes(use KeyUse) (takes, has bool) {
	_, has = d.partial.excerpts[use.Key]
	return use.FitsExcerpt(d.rule) && (has || len(d.partial.excerpts) < maxExcerpts), has
}

// AddExcerpt gives a partial draft what ExcerptOf returned for its base and a key.
func (d *Draft) AddExcerpt(key string, e *pb.Excerpt) {
	d.partial.excerpts[key] = excerpt{NewDraft(d.rule, rope.New(e.Text)), e.Skipped}
}

// Complete gives a partial draft its base.
func (d *Draft) Complete(base rope.Rope) error {
	whole := NewDraft(d.rule, base)
	for _, use := range d.partial.sets {
		if err := whole.SetEntry(use.Key, []byte(use.Value)); err != nil {
			return err
		}
	}
	*d = *whole
	return nil
}

// Sizes returns those of the base and the content.
func (d *Draft) Sizes() (base, content int64) {
	if d.IsPartial() {
		return d.partial.baseSize, d.partial.size
	}
	return d.base.Len(), d.content.Len()
}

// about returns the draft that settles a key.
func (d *Draft) about(key string) *Draft {
	if d.IsPartial() {
		return d.partial.excerpts[key].Draft
	}
	return d
}

func (d *Draft) setInExcerpt(key string, value []byte) error {
	p := d.partial
	e := p.excerpts[key]
	before := e.content.Len()
	if err := e.SetEntry(key, value); err != nil {
		return err
	}
	splice := e.typed[key].CloneVT()
	splice.Offset += e.skipped
	d.typed[key], d.relied = splice, append(d.relied, key)
	p.size, p.sets = p.size+e.content.Len()-before, append(p.sets, KeyUse{key, string(value), true})
	return nil
}

// whole returns the draft, which must not be partial: it would pass for that of an empty file.
func (d *Draft) whole() *Draft {
	if d.IsPartial() {
		panic("merge: a partial draft was used as a whole one")
	}
	return d
}
