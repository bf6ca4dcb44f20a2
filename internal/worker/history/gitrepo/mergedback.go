package gitrepo

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
)

// Git can also join another commit's text with a check's own edits, as `apply -R`, `revert` and `stash pop` do. No commit
// has the result, so it is judged by its seams.

// learn adds a state that is not git's doing to those of a file.
func (o *outline) learn(state outline) {
	if o.lines == nil {
		o.lines, o.seams = map[uint64]bool{}, map[seam]int{}
	}
	maps.Copy(o.lines, state.lines)
	for at, count := range state.seams {
		o.seams[at] = max(o.seams[at], count)
	}
}

// mayFormat reports whether a program may be writing a formatter's result: it applies a patch as it is or mends its
// spacing, or writes whole files that were made elsewhere.
func mayFormat(writer string, all []string) bool {
	command, _ := splitCommand(all)
	if writer != "patch" && slices.Contains(unpackers, writer) || command == "checkout-index" {
		return true
	}
	mendsSpacing := slices.ContainsFunc(all, func(word string) bool { return strings.HasPrefix(word, "--whitespace") })
	return (writer == "patch" || command == "apply" || mendsSpacing) && !slices.ContainsFunc(all, func(word string) bool {
		return word == "--reverse" || strings.HasPrefix(word, "-") && !strings.HasPrefix(word, "--") && strings.Contains(word, "R")
	})
}

// isMergedBack reports whether git has left a file with text that only another commit has there.
func (r *Repository) isMergedBack(path string, f *takenFile, runs gitformat.Node) (bool, error) {
	others := slices.DeleteFunc(r.handed.openedAt(path), func(id gitformat.ID) bool { return id == runs.ID })
	if len(others) == 0 || runs.Mode == 0 {
		return false, nil
	}
	left, _, errLeft := r.ownOutline(path)
	changed, err := r.blobOutline(runs.ID)
	var own outline
	own.learn(f.ownText)
	own.learn(changed)
	for _, id := range others {
		other, errOther := r.blobOutline(id)
		if err = errors.Join(errLeft, err, errOther); errors.Is(err, gitformat.ErrTooLarge) {
			return false, errLeft
		} else if err != nil {
			return false, err
		}
		if left.hasSeamOnlyOf(other, own) && (!f.mayBeFormatted || !left.hasSeamOnlyOf(changed, other) && left.hasOnlyLinesOf(own, other)) {
			return true, nil
		}
	}
	return false, nil
}

// hasSeamOnlyOf reports whether a state has a seam more often than another does, as a third has too.
func (o outline) hasSeamOnlyOf(third, other outline) bool {
	for at, count := range o.seams {
		if at != (seam{0, uint64(o.Mode)}) && min(count, third.seams[at]) > other.seams[at] {
			return true
		}
	}
	return false
}

func (o outline) hasOnlyLinesOf(a, b outline) bool {
	for line := range o.lines {
		if line != uint64(o.Mode) && !a.lines[line] && !b.lines[line] {
			return false
		}
	}
	return true
}

func (r *Repository) blobOutline(id gitformat.ID) (outline, error) {
	const anyFile = 0o100644
	content, err := r.readBlob(id)
	if err != nil {
		return outline{}, err
	}
	return r.outlineOf(anyFile, io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))))
}
