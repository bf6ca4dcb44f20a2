package merge

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Typed is what typed operations have put in a change, and its bytes do not show. Whatever carries a change over to
// another version of its file takes this along, so that it merges as it would in a commit. The zero Typed is for a rewrite.
type Typed struct {
	// Names has the entries that they rest on, even if they changed no byte.
	Names []string
	// Lines has the text of each line that was set, if nothing else was done.
	Lines map[int64][]byte
	// OnAll says that they rest on the whole file, so that the change merges with nothing.
	OnAll bool
}

// Typed returns the draft's.
func (d *Draft) Typed() (t Typed) {
	if d.unfit {
		return t
	}
	t.Names = slices.Clone(d.relied)
	var splices []*pb.Splice
	for _, s := range d.typed {
		t.Names, splices = append(t.Names, s.Reads...), append(splices, s)
	}
	if t.Names = sortedSet(t.Names); !d.rewritten {
		t.Lines = linesSet(splices)
	}
	return t
}

// TypedIn returns that of an edit which turns base into ours.
func TypedIn(rule Rule, base, ours []byte, e *pb.Edit) Typed {
	t := Typed{Names: sortedSet(slices.Collect(edit.Reads(e)))}
	if rule.Kind == Lines {
		t.Lines = linesSet(e.Splices)
	} else if len(t.Names) > 0 {
		rule.Checked = false
		plain, _ := Diff(rule, 0, base, ours) // an edit that cannot be made shows nothing
		shown := sortedSet(slices.Collect(edit.Reads(plain)))
		t.Names = slices.DeleteFunc(t.Names, func(name string) bool {
			_, found := slices.BinarySearch(shown, name)
			return found
		})
	}
	return t
}

// LinesSetBy returns that of an edit which only sets lines, and the zero value for any other, or for nil.
func LinesSetBy(e *pb.Edit) (t Typed) {
	if t.Lines = linesSet(e.GetSplices()); t.Lines != nil {
		t.Names = sortedSet(slices.Collect(edit.Reads(e)))
	}
	return t
}

func linesSet(splices []*pb.Splice) (lines map[int64][]byte) {
	for _, s := range splices {
		if len(s.Writes) != 1 || !slices.Equal(s.Reads, []string{s.Writes[0], lineNumbers}) {
			return nil
		} else if lines == nil {
			lines = map[int64][]byte{}
		}
		number, _ := numberOf(s.Writes[0])
		lines[number] = trimEnding(s.Insert)
	}
	return lines
}

// numberOf undoes lineName.
func numberOf(name string) (int64, bool) {
	number, err := strconv.ParseInt(strings.TrimPrefix(name, "line "), 10, 64)
	return number - 1, err == nil
}

// HoldsIn reports whether another descendant of the base has left the entries alone. Its bytes do not say whether it
// set lines or rewrote them, so a line must only have kept its text and its number.
func (t Typed) HoldsIn(rule Rule, base, theirs []byte) bool {
	if len(t.Names) == 0 || bytes.Equal(base, theirs) {
		return true
	}
	other, err := Diff(rule, 0, base, theirs)
	if err != nil {
		return false
	}
	if rule.Kind != Lines {
		return !slices.ContainsFunc(other.Splices, func(s *pb.Splice) bool {
			return slices.ContainsFunc(s.Writes, func(name string) bool {
				_, found := slices.BinarySearch(t.Names, name)
				return found
			})
		})
	}
	before, after := rope.New(base), rope.New(theirs)
	return before.Newlines() == after.Newlines() && !slices.ContainsFunc(t.Names, func(name string) bool {
		number, isLine := numberOf(name)
		if !isLine {
			return false
		} else if number > before.Newlines() {
			return true
		}
		offset, old := before.Line(number)
		_, now := after.Line(number)
		return !bytes.Equal(old, now) || linesAddedBefore(other, base, uint64(offset)) != 0
	})
}

func linesAddedBefore(e *pb.Edit, base []byte, offset uint64) (added int) {
	for _, s := range e.Splices {
		if s.Offset <= offset {
			added += bytes.Count(s.Insert, []byte("\n")) - bytes.Count(base[s.Offset:][:s.Remove], []byte("\n"))
		}
	}
	return added
}

// Redo makes a change's typed operations part of the draft. Any other bytes of that change must be in it already.
func (d *Draft) Redo(t Typed) {
	for number, text := range t.Lines {
		d.SetLine(number, text)
	}
	d.relied = append(d.relied, t.Names...)
}

// Onto returns a file with the lines set.
func (t Typed) Onto(content []byte) []byte {
	d := NewDraft(Rule{Kind: Lines}, rope.New(content))
	d.Redo(t)
	return d.Content().Bytes()
}
