package branch

import (
	"strings"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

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
