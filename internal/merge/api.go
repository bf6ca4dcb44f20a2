// Package merge turns a change to a file into an edit that can be merged under the file's rule.
package merge

import (
	"errors"

	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/rope"
)

// A Kind is the name of a rule in a policy.
type Kind string

// The rules. None merges nothing.
const (
	None      Kind = ""
	Append    Kind = "append"
	Lines     Kind = "lines"
	Keys      Kind = "keys"
	Changelog Kind = "changelog"
)

// A Rule says how one file merges. The zero Rule merges nothing.
type Rule struct {
	Kind Kind
	// Format is one of Formats, for Keys only.
	Format string
}

// ErrNotUnderstood marks a change that the rule cannot express. It is a plain replacement of the file.
var ErrNotUnderstood = errors.New("the rule does not cover this change")

// Diff returns the edit that turns before into exactly after. Any error wraps ErrNotUnderstood.
func Diff(rule Rule, baseVersion uint64, before, after []byte) (*pb.Edit, error) {
	return nil, ErrNotUnderstood
}

// A Draft is one branch's copy of one file, under any rule or none. It gathers typed operations and
// rewrites into one edit. An append alone needs no Draft, nor the file's content: see edit.Append.
type Draft struct{}

// NewDraft starts from the file's committed content.
func NewDraft(rule Rule, base rope.Rope) *Draft { return &Draft{} }

// Content returns the file as the branch sees it.
func (d *Draft) Content() rope.Rope { return rope.Rope{} }

// Append adds text at the end.
func (d *Draft) Append(text []byte) {}

// Rewrite replaces the content, which nobody may change afterwards.
func (d *Draft) Rewrite(content []byte) {}

// Line returns a line, counted from 0, without its ending.
// The answer depends on the entries named in reads, or on the whole file if reads is nil.
func (d *Draft) Line(number int64) (text []byte, found bool, reads []string) { return nil, false, nil }

// SetLine replaces a line and keeps its ending. If the line is missing it reports false,
// which is a read of the whole file.
func (d *Draft) SetLine(number int64, text []byte) bool { return false }

// Entry returns the value of a key. A file under any rule but Keys is taken as key=value lines.
// The answer depends on the entries named in reads, or on the whole file if reads is nil, as it is with an error.
func (d *Draft) Entry(key string) (value []byte, found bool, reads []string, err error) {
	return nil, false, nil, nil
}

// SetEntry inserts or replaces a key. An error changes nothing and is a read of the whole file.
func (d *Draft) SetEntry(key string, value []byte) error { return nil }

// Edit returns all the changes as one edit, which may have no splices. If the error wraps ErrNotUnderstood,
// as any does, the branch has read the whole file and replaces it with Content.
func (d *Draft) Edit(baseVersion uint64) (*pb.Edit, error) { return nil, ErrNotUnderstood }

// Unified returns the difference as a patch with three lines of context, or "" if there is none.
// The names go into its header as they are: "a/path", "b/path" or "/dev/null".
func Unified(beforeName, afterName string, before, after []byte) string { return "" }
