package branch

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/base/lazy"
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
// order. "*" stays within a name and "**" does not. It follows links, and gives what they lead to under its own path.
// It reads only the directories that could hold a match.
func (b *Branch) Glob(pattern string) ([]Match, error) {
	return call(b, nil, "match", pattern, func() ([]Match, error) {
		if pattern = CleanPattern(pattern); pattern == ".." || strings.HasPrefix(pattern, "../") {
			return nil, errors.New("it leads out of the workspace")
		}
		if err := limits.Check("a pattern's length", int64(len(pattern)), limits.PathLength); err != nil {
			return nil, err
		} else if !doublestar.ValidatePattern(pattern) {
			return nil, doublestar.ErrBadPattern
		}
		g := glob{Branch: b, next: []string{pattern}, tried: map[string]bool{}, found: map[string]bool{}}
		for range maxLinks + 1 {
			patterns := g.next
			g.next = nil
			for _, pattern := range patterns {
				if err := g.match(pattern); err != nil {
					return nil, err
				}
			}
		}
		return g.matches, nil
	})
}

const maxLinks = 40 // in a row, as on Linux

// A glob gathers the matches of a pattern, and of those into which links turn it.
type glob struct {
	*Branch
	matches      []Match
	next         []string
	tried, found map[string]bool
}

func (g *glob) match(pattern string) error {
	alternatives, err := expand(pattern)
	if err != nil {
		return err
	}
	top := topOf(pattern)
	if top == "" {
		pattern = strings.TrimSuffix(pattern, ".")
	}
	var visit func(path string, isDir, isLink, inside bool) error
	visit = func(path string, isDir, isLink, inside bool) error {
		if g.ctx.Err() != nil {
			return errOver
		}
		inside = inside || path == pattern ||
			path != "" && slices.ContainsFunc(alternatives, func(plain string) bool { return doublestar.MatchUnvalidated(plain, path) })
		if !isDir {
			if inside || isLink {
				return g.visitFile(path, alternatives, inside)
			}
			return nil
		}
		if !inside && path != "" && !strings.Contains(pattern, "**") && strings.Count(path, "/") >= strings.Count(pattern, "/") {
			return nil
		}
		names, err := g.list(path)
		for i := 0; err == nil && i < len(names); i++ {
			err = visit(keys.Child(path, names[i].Name), names[i].Type == agent.ModeDir, names[i].Type == agent.ModeLink, inside)
		}
		return err
	}
	e, err := g.find(top, strict)
	for err == nil && !e.exists() && keys.Parent(e.path) != "" && g.rules.CanRead(keys.Parent(e.path)) { // a link may lie on the way
		e, err = g.find(keys.Parent(e.path), strict)
	}
	if err != nil || e.path != top && e.isDir() {
		return err
	}
	return visit(e.path, e.isDir(), e.isFile(), false)
}

// topOf returns the path under which all of a pattern's matches lie.
func topOf(pattern string) string {
	if !IsLiteral(pattern) {
		pattern, _ = doublestar.SplitPattern(pattern)
	}
	if pattern == "." {
		return ""
	}
	return pattern
}

// visitFile takes a file if it matches, and has the rest of each pattern tried beyond it if it is a link.
func (g *glob) visitFile(file string, patterns []string, matches bool) error {
	e, err := g.find(file, strict)
	if err != nil || e.base.GetKind() != pb.Entry_FILE {
		return err
	}
	if matches && !g.found[file] {
		g.found[file], g.matches = true, append(g.matches, Match{file, e.base.Version})
	}
	if e.base.Mode&syscall.S_IFMT != agent.ModeLink {
		return nil
	}
	rests := []string{""}
	if !matches {
		if rests = beyond(file, patterns); len(rests) == 0 {
			return nil
		}
	}
	target, within, err := g.targetOf(file)
	if err != nil || !within {
		return err
	}
	for _, rest := range rests {
		pattern := path.Join(escapeWildcards.Replace(target), rest)
		if !g.tried[pattern] && len(pattern) <= limits.PathLength && g.rules.CanSee(topOf(pattern)) {
			g.tried[pattern], g.next = true, append(g.next, pattern)
		}
	}
	return nil
}

// targetOf returns where a link leads, and whether that is in the workspace. Of the other links on the way, it follows
// those that a ".." comes after.
func (g *glob) targetOf(link string) (target string, within bool, err error) {
	at, names := mountPoint+keys.Parent(link), []string{path.Base(link)}
	for links := 0; len(names) > 0 && links <= maxLinks; {
		name := names[0]
		at, names = path.Join(at, name), names[1:]
		target, within = strings.CutPrefix(at+"/", mountPoint)
		target = strings.TrimSuffix(target, "/")
		if !within || target == "" || !g.rules.CanRead(target) || name == ".." || links > 0 && !slices.Contains(names, "..") {
			continue
		}
		e, err := g.find(target, strict)
		if err != nil {
			return "", false, err
		}
		if e.base.GetMode()&syscall.S_IFMT != agent.ModeLink {
			continue
		}
		text, err := g.content(e)
		if err != nil {
			return "", false, err
		}
		if at = path.Dir(at); path.IsAbs(string(text)) {
			at = "/"
		}
		names = append(strings.Split(string(text), "/"), names...)
		links++
	}
	return target, within && len(names) == 0, nil
}

var escapeWildcards = strings.NewReplacer(`*`, `\*`, `?`, `\?`, `[`, `\[`, `{`, `\{`, `\`, `\\`)

// beyond returns what may be left of some patterns once their first names have matched a directory.
func beyond(dir string, patterns []string) (rests []string) {
	for _, pattern := range patterns {
		for i, c := range pattern {
			if c != '/' || !doublestar.MatchUnvalidated(pattern[:i], dir) {
				continue
			}
			if strings.HasSuffix(pattern[:i], "**") {
				rests = append(rests, "**"+pattern[i:])
			} else {
				rests = append(rests, pattern[i+1:])
			}
		}
	}
	return rests
}

const mountPoint = "/workspace/"

// CleanPattern spells a pattern as the branch spells paths. An absolute one may begin with a sandbox's mount point.
func CleanPattern(pattern string) string {
	return strings.Trim(strings.TrimPrefix(path.Clean(pattern)+"/", mountPoint), "/")
}

// IsLiteral reports whether a pattern names just one path.
func IsLiteral(pattern string) bool { return !strings.ContainsAny(pattern, `*?[{\`) }

// maxAlternatives bounds the patterns that one with braces stands for.
const maxAlternatives = 1024

// expand returns the patterns that a valid one stands for. Matching one that has braces can take exponential time.
func expand(pattern string) (plain []string, err error) {
	for todo := []string{pattern}; len(todo) > 0; {
		pattern, todo = todo[len(todo)-1], todo[:len(todo)-1]
		cuts := firstBraces(pattern)
		if stars := starsInName().FindStringSubmatchIndex(pattern); cuts == nil && stars != nil {
			before, after := pattern[:max(stars[2], stars[4])], pattern[max(stars[3], stars[5]):]
			todo = append(todo, before+"*"+after, before+"*/**/*"+after)
		} else if cuts == nil {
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

// starsInName finds a "**" that is only part of a name, and that doublestar would take for "*".
var starsInName = lazy.Regexp(`[^/*\\](\*{2,})|(?:^|/)(\*{2,})[^/*]`)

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
