package branch

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/keys"
	"github.com/branchyard/branchyard/internal/merge"
	"github.com/branchyard/branchyard/internal/pb"
)

// ErrDiverged means that a file is no longer what a change was made to, and that no rule merges the two.
var ErrDiverged = errors.New("it has changed since, and the changes do not merge")

// Blob is a file or link apart from any branch. The zero Blob is no file at all.
type Blob struct {
	Mode uint32
	Data []byte
}

// Transplant makes a change that was made elsewhere: from before to after. The path must hold before,
// or else something with which the change merges under the path's rule.
func (b *Branch) Transplant(path string, before, after Blob) error {
	return b.change("change", []string{path}, func() error {
		e, err := b.findTyped(path, excusable)
		if err != nil {
			return err
		}
		var now Blob
		if e.isFile() {
			now.Mode = b.fileOf(e).mode
			if now.Data, err = b.content(e); err != nil {
				return err
			}
		}
		switch {
		case e.isDir() || now.Mode != before.Mode:
			return ErrDiverged
		case bytes.Equal(now.Data, before.Data):
			return b.place(path, after)
		case now.Mode != after.Mode || now.Mode&agent.ModeType != agent.ModeFile:
			return ErrDiverged
		}
		match, err := b.match(path)
		if err != nil {
			return err
		}
		if later, appended := bytes.CutPrefix(now.Data, before.Data); appended && match.Rule.Kind == merge.Append && !bytes.HasPrefix(after.Data, before.Data) {
			// The rule cannot express taking text out, but what was appended since does not depend on it.
			return b.place(path, Blob{after.Mode, slices.Concat(after.Data, later)})
		}
		if match.Rule.Kind != merge.None {
			if merged, err := b.mergeInto(e, match.Rule, before.Data, after.Data); merged || err != nil {
				return err
			}
		}
		return ErrDiverged
	})
}

func (b *Branch) place(path string, blob Blob) error {
	e, err := b.findToWrite(path, excusable)
	if err != nil {
		return err
	}
	var f *file
	if blob.Mode != 0 {
		f = &file{mode: blob.Mode}
		if err := b.replaceContent(f, blob.Data); err != nil {
			return err
		}
	}
	b.set(e, f, false).tracked = true
	b.notice(path)
	return nil
}

// Match is a committed file that a pattern matched.
type Match struct {
	Path string
	// Version is that of the commit that last changed it.
	Version uint64
}

// Glob returns the files that a pattern matches, and those under any directory that it matches, in a fixed
// order. "*" stays within a name and "**" does not. It reads only the directories that could hold a match.
func (b *Branch) Glob(pattern string) ([]Match, error) {
	return call(b, nil, "match", pattern, func() (matches []Match, err error) {
		pattern = strings.Trim(strings.TrimPrefix(pattern, "./"), "/")
		if !doublestar.ValidatePattern(pattern) {
			return nil, doublestar.ErrBadPattern
		}
		top := pattern
		if !IsLiteral(pattern) {
			top, _ = doublestar.SplitPattern(pattern)
		}
		if top == "." {
			top, pattern = "", strings.TrimSuffix(pattern, ".")
		}
		var visit func(path string, isDir, inside bool) error
		visit = func(path string, isDir, inside bool) error {
			inside = inside || path == pattern || (path != "" && doublestar.MatchUnvalidated(pattern, path))
			if !isDir {
				if inside {
					e, err := b.find(path, strict)
					if err == nil && e.base.GetKind() == pb.Entry_FILE {
						matches = append(matches, Match{path, e.base.Version})
					}
					return err
				}
				return nil
			}
			if !inside && path != "" && !strings.Contains(pattern, "**") && strings.Count(path, "/") >= strings.Count(pattern, "/") {
				return nil
			}
			names, err := b.list(path)
			for i := 0; err == nil && i < len(names); i++ {
				err = visit(keys.Child(path, names[i].Name), names[i].Type == agent.ModeDir, inside)
			}
			return err
		}
		e, err := b.find(top, strict)
		if err == nil {
			err = visit(top, e.isDir(), false)
		}
		return matches, err
	})
}

// IsLiteral reports whether a pattern names just one path.
func IsLiteral(pattern string) bool { return !strings.ContainsAny(pattern, `*?[{\`) }
