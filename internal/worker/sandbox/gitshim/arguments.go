package gitshim

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/base/lazy"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// arguments are those of status, diff, log or show.
type arguments struct {
	options   []string
	revisions []string
	paths     []string // relative to the workspace
}

// joined spells the options that take a separate value as one word.
var joined = map[string]string{
	"-n": "--max-count=", "--max-count": "--max-count=", "--skip": "--skip=", "--grep": "--grep=", "--author": "--author=",
	"--output": "--output=", "--date": "--date=", "--diff-filter": "--diff-filter=", "-S": "-S", "-G": "-G",
	"-I": "-I",
}

// notPathspec matches what git would take for a revision although it may look like a pattern.
var notPathspec = lazy.Regexp(`[@^]\{|^:([^(!^/]|$)`)

// parse tells revisions from paths. As in git, a word before "--" must be one or the other: a mistyped branch must
// not pass for a path in which nothing has changed.
func (s *shim) parse(args []string) (arguments, error) {
	return s.parseWith(args, func(word string, beforeDashes bool) (isRevision bool, err error) {
		if word != ".." && rangePattern().MatchString(word) {
			return true, nil
		}
		if revisionPattern().MatchString(word) {
			if _, err := s.version(word); !errors.Is(err, errBadRevision) {
				return true, err
			}
		}
		if isPath, err := s.namesPath(word); err != nil || isPath && !beforeDashes {
			return false, err
		}
		return false, fmt.Errorf("%w. If it is a path, put -- before it", badRevision(word))
	})
}

// namesPath reports whether a word is a pattern, or a path that the branch has or has removed.
// It looks in the branch last, because that is a read.
func (s *shim) namesPath(word string) (bool, error) {
	path, fromTop := strings.CutPrefix(word, ":/")
	if notPathspec().MatchString(word) || word == "" {
		return false, nil
	} else if isPattern(path) {
		return true, nil
	}
	var err error
	if !fromTop {
		path, err = s.workspacePath(word)
	}
	if err != nil || path == "" {
		return true, err
	}
	if found, err := s.local.history.InTrunk(path); found || err != nil {
		return found, err
	}
	_, err = os.Lstat(filepath.Join(confine.Workspace, path))
	return err == nil, nil
}

// parseWith leaves it to isRevision to judge each word that is not an option.
func (s *shim) parseWith(
	args []string, isRevision func(word string, beforeDashes bool) (bool, error),
) (a arguments, err error) {
	var paths []string
	for i := 0; i < len(args); i++ {
		switch word := args[i]; {
		case word == "--":
			paths, i = append(paths, args[i+1:]...), len(args)
		case joined[word] != "" && i+1 < len(args):
			a.options, i = append(a.options, joined[word]+args[i+1]), i+1
		case strings.HasPrefix(word, "-"):
			a.options = append(a.options, word)
		default:
			if yes, err := isRevision(word, slices.Contains(args[i:], "--")); err != nil {
				return a, err
			} else if yes {
				a.revisions = append(a.revisions, word)
			} else {
				paths = append(paths, word)
			}
		}
	}
	a.paths = make([]string, len(paths))
	for i, path := range paths {
		if a.paths[i], err = s.workspacePath(path); err != nil {
			return a, err
		}
	}
	return a, nil
}

// workspacePath leaves a pathspec with magic, such as ":!vendor", as it is.
func (s *shim) workspacePath(path string) (string, error) {
	if strings.HasPrefix(path, ":") {
		return path, nil
	}
	full := resolve(confine.Workspace+"/"+s.dir, path)
	if !within(full, confine.Workspace) {
		return "", fmt.Errorf("%q is outside %s", path, confine.Workspace)
	}
	return relative(full), nil
}

func isPattern(path string) bool {
	return strings.HasPrefix(path, ":") || strings.ContainsAny(path, `*?[\`)
}

// pathspecs returns the paths as git takes them in any folder.
func (a arguments) pathspecs() []string {
	specs := []string{"--"}
	for _, path := range a.paths {
		if !strings.HasPrefix(path, ":") {
			path = ":(top)" + path
		}
		specs = append(specs, path)
	}
	return specs
}

// mayMatch spares fetching a file that git would leave out.
func (a arguments) mayMatch(file string) bool {
	return len(a.paths) == 0 || slices.ContainsFunc(a.paths, func(path string) bool { return isPattern(path) || within(file, path) })
}
