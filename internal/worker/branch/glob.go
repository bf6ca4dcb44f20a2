package branch

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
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
		if pattern = CleanPattern(pattern); pattern == ".." || strings.HasPrefix(pattern, "../") {
			return nil, errors.New("it leads out of the workspace")
		}
		if err := limits.Check("a pattern's length", int64(len(pattern)), limits.PathLength); err != nil {
			return nil, err
		} else if !doublestar.ValidatePattern(pattern) {
			return nil, doublestar.ErrBadPattern
		}
		alternatives, err := expandBraces(pattern)
		if err != nil {
			return nil, err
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
			if b.ctx.Err() != nil {
				return errOver
			}
			inside = inside || path == pattern ||
				path != "" && slices.ContainsFunc(alternatives, func(plain string) bool { return doublestar.MatchUnvalidated(plain, path) })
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

// CleanPattern spells a pattern as the branch spells paths. An absolute one may begin with a sandbox's mount point.
func CleanPattern(pattern string) string {
	return strings.Trim(strings.TrimPrefix(path.Clean(pattern)+"/", "/workspace/"), "/")
}

// IsLiteral reports whether a pattern names just one path.
func IsLiteral(pattern string) bool { return !strings.ContainsAny(pattern, `*?[{\`) }

// maxAlternatives bounds the patterns that one with braces stands for.
const maxAlternatives = 1024

// expandBraces returns the patterns that a valid one stands for. Matching one that has braces can take exponential time.
func expandBraces(pattern string) (plain []string, err error) {
	for todo := []string{pattern}; len(todo) > 0; {
		pattern, todo = todo[len(todo)-1], todo[:len(todo)-1]
		cuts := firstBraces(pattern)
		if cuts == nil {
			plain = append(plain, pattern)
		}
		for i := 1; i < len(cuts); i++ {
			todo = append(todo, pattern[:cuts[0]]+pattern[cuts[i-1]+1:cuts[i]]+pattern[cuts[len(cuts)-1]+1:])
		}
		if len(plain)+len(todo) > maxAlternatives {
			return nil, fmt.Errorf("%w: a pattern's braces may stand for %d patterns at most", limits.ErrExceeded, maxAlternatives)
		}
	}
	return plain, nil
}

// firstBraces returns where a pattern's first group opens, where its commas are, and where it closes.
func firstBraces(pattern string) (cuts []int) {
	depth, inClass := 0, false
	for i := 0; i < len(pattern); i++ {
		switch c := pattern[i]; {
		case c == '\\':
			i++
		case inClass || c == '[':
			inClass = c != ']'
		case c == '{':
			if depth++; depth == 1 {
				cuts = append(cuts, i)
			}
		case c == ',' && depth == 1:
			cuts = append(cuts, i)
		case c == '}':
			if depth--; depth == 0 {
				return append(cuts, i)
			}
		}
	}
	return nil
}
