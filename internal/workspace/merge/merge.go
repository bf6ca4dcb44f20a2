// Package merge turns a change to a file into an edit that can be merged under the file's rule.
//
// All knowledge of file formats ends here. An edit is a list of byte splices, each with the names of the
// entries that it reads and writes, and package edit merges those without parsing anything.
package merge

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/merge/format"
	"github.com/branchyard/branchyard/internal/workspace/pb"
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
	// Format is one of Formats, for Keys only. Empty means KeyValue.
	Format string
	// Checked says that a check must pass on whatever is merged, so that changes need not conflict
	// merely because the file cannot tell whether they agree.
	Checked bool
}

// KeyValue is the format of key=value lines.
const KeyValue = format.KeyValueName

// Formats returns the names of the formats that Keys understands.
func Formats() []string { return format.Names() }

// FormatOf returns the format of a file with this base name, which is KeyValue unless the name is well known.
func FormatOf(name string) string { return format.OfFile(name) }

// ErrNotUnderstood marks a change that the rule cannot express. It is a plain replacement of the file.
var ErrNotUnderstood = errors.New("the rule does not cover this change")

// Diff returns the edit that turns before into exactly after. Any error wraps ErrNotUnderstood.
func Diff(rule Rule, baseVersion uint64, before, after []byte) (*pb.Edit, error) {
	var splices []*pb.Splice
	var err error
	switch rule.Kind {
	case Append:
		added, extends := bytes.CutPrefix(after, before)
		if extends {
			return finish(baseVersion, int64(len(before)), edit.Append(0, uint64(len(before)), added).Splices, nil)
		}
		err = errors.New("it does more than add to the end")
	case Lines:
		splices, err = diffLines(string(before), string(after))
	case Keys:
		splices, err = diffKeys(format.Named(rule.Format), string(before), string(after))
		if rule.Checked {
			waiveDoubts(splices)
		}
	case Changelog:
		splices, err = diffKeys(format.Changelog, string(before), string(after))
	default:
		err = errors.New("the file has no rule")
	}
	e, err := finish(baseVersion, int64(len(before)), splices, err)
	if err != nil {
		return nil, err
	}
	// Whatever a parser got wrong, an edit that meets no other writes what the agent wrote.
	if result, err := edit.Apply(rope.New(before), e); err != nil || !bytes.Equal(result.Bytes(), after) {
		return nil, fmt.Errorf("%w: the file's layout changed", ErrNotUnderstood)
	}
	return e, nil
}

// finish wraps splices in a valid edit, or an error in ErrNotUnderstood.
func finish(baseVersion uint64, baseSize int64, splices []*pb.Splice, err error) (*pb.Edit, error) {
	e := &pb.Edit{BaseVersion: baseVersion, BaseSize: uint64(baseSize), Splices: splices}
	if err == nil {
		err = edit.Validate(e)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotUnderstood, err)
	}
	return e, nil
}

// Files merges two descendants of base as a cluster would if theirs committed first and ours second.
// Any error is a conflict, and says why. It wraps ErrNotUnderstood if one side's change is a replacement.
//
// Having both files, it also merges where one side made all of the other's changes: its tool has accepted that result.
func Files(rule Rule, base, ours, theirs []byte) ([]byte, error) {
	if bytes.Equal(base, theirs) {
		return ours, nil
	}
	if bytes.Equal(base, ours) {
		return theirs, nil
	}
	merged, conflict := rebase(rule, base, ours, theirs)
	if conflict != nil && rule.Kind == Keys && !rule.Checked {
		rule.Checked = true
		if merged, err := rebase(rule, base, ours, theirs); err == nil && (bytes.Equal(merged, ours) || bytes.Equal(merged, theirs)) {
			return merged, nil
		}
	}
	return merged, conflict
}

// Absorbed returns the names that the edit from base to ours reads or writes, and that from theirs to merged does not.
func Absorbed(rule Rule, base, ours, theirs, merged []byte) (names []string) {
	before, _ := Diff(rule, 0, base, ours) // an edit that cannot be made replaces the file, and has no names
	after, _ := Diff(rule, 0, theirs, merged)
	left := map[string]bool{}
	for _, s := range after.GetSplices() {
		for _, name := range slices.Concat(s.Reads, s.Writes) {
			left[name] = true
		}
	}
	for _, s := range before.GetSplices() {
		if s.Fact {
			names = append(names, slices.DeleteFunc(slices.Concat(s.Reads, s.Writes), func(name string) bool { return left[name] })...)
		}
	}
	return names
}

func rebase(rule Rule, base, ours, theirs []byte) ([]byte, error) {
	var history edit.History
	merged := rope.New(base)
	var splices []*pb.Splice
	for i, side := range [][]byte{theirs, ours} {
		e, err := Diff(rule, 0, base, side)
		if err != nil {
			return nil, err
		}
		splices = append(splices, e.Splices...)
		if e, err = history.Rebase(e); err != nil {
			return nil, explain(err, splices)
		}
		history.Add(uint64(i+1), e)
		if merged, err = edit.Apply(merged, e); err != nil {
			return nil, err
		}
	}
	return merged.Bytes(), nil
}

// explain words a conflict for someone who has two files and no versions.
func explain(err error, splices []*pb.Splice) error {
	conflict, found := errors.AsType[*edit.Conflict](err)
	if !found {
		return err
	}
	place := cmp.Or(conflict.Entry, "the same or neighbouring lines")
	for _, s := range splices {
		if (place == settings || place == anyEntry) && slices.Contains(s.Writes, settings) {
			place = s.Writes[0] + ", on which every entry depends"
		}
	}
	return fmt.Errorf("the two changes meet at %s", place)
}
