package gitshim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/base/lazy"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// arguments are those of status, diff, log or show.
type arguments struct {
	options   []string
	revisions []string
	paths     []string // relative to the workspace
}

// A commit's id is its version in decimal, padded with zeros to the length of git's.
const longID, shortID = 40, 7

func id(version uint64, width int) string { return fmt.Sprintf("%0*d", width, version) }

const revisionSyntax = `(HEAD|@|(?:origin/)?(?:main|master)|\d{7,40})((?:~\d*|\^)*)`

var (
	revisionPattern = lazy.Regexp(`^` + revisionSyntax + `$`)
	rangePattern    = lazy.Regexp(`^(?:` + revisionSyntax + `)?\.\.\.?(?:` + revisionSyntax + `)?$`)
	stepPattern     = lazy.Regexp(`[~^](\d*)`)
	// What git would take for a revision, were there such a branch, tag or commit.
	foreignPattern = lazy.Regexp(`^(origin/|refs/|[0-9a-f]{7,40}$|v\d+\.\d)|[^./]\.\.|@\{|[~^]\d*$`)
)

// joined spells the options that take a separate value as one word.
var joined = map[string]string{
	"-n": "--max-count=", "--max-count": "--max-count=", "--skip": "--skip=", "--grep": "--grep=", "--author": "--author=",
	"--output": "--output=", "--date": "--date=", "--diff-filter": "--diff-filter=", "-S": "-S", "-G": "-G",
}

// parse tells revisions from paths by their spelling, since looking for the path would be a read.
func (s *shim) parse(args []string) (a arguments, err error) {
	var paths []string
	for i := 0; i < len(args); i++ {
		switch word := args[i]; {
		case word == "--":
			paths, i = append(paths, args[i+1:]...), len(args)
		case joined[word] != "" && i+1 < len(args):
			a.options, i = append(a.options, joined[word]+args[i+1]), i+1
		case strings.HasPrefix(word, "-"):
			a.options = append(a.options, word)
		case revisionPattern().MatchString(word) || word != ".." && rangePattern().MatchString(word):
			a.revisions = append(a.revisions, word)
		case foreignPattern().MatchString(word) || slices.Contains(args[i:], "--"):
			return a, badRevision(word)
		default:
			paths = append(paths, word)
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

func badRevision(word string) error {
	return fmt.Errorf("bad revision %q: a Branchyard run has HEAD, HEAD~N and the ids that git log prints. If it is a path, put -- before it", word)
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

// version returns the commit that a revision names. "" is HEAD, and HEAD is 0 in an empty workspace.
func (s *shim) version(revision string) (uint64, error) {
	if revision == "" {
		revision = "HEAD"
	}
	match := revisionPattern().FindStringSubmatch(revision)
	if match == nil {
		return 0, badRevision(revision)
	}
	newest, back := uint64(agent.Uncommitted), 0
	number, err := strconv.ParseUint(match[1], 10, 63)
	if err == nil {
		newest = number
	} else if match[1][0] <= '9' {
		return 0, badRevision(revision)
	}
	for _, step := range stepPattern().FindAllStringSubmatch(match[2], -1) {
		count, err := strconv.Atoi(step[1])
		if err != nil {
			count = 1
		}
		back += count
	}
	for commit, err := range s.commits(0, newest, nil) {
		switch {
		case err != nil:
			return 0, err
		case newest != agent.Uncommitted && commit.Version != newest:
			return 0, badRevision(revision)
		case back == 0:
			return commit.Version, nil
		}
		newest, back = agent.Uncommitted, back-1
	}
	if match[2] != "" || number != 0 {
		return 0, badRevision(revision)
	}
	return 0, nil
}

// versions returns the commits that the revisions name: two for a range.
func (s *shim) versions(revisions []string) (versions []uint64, err error) {
	for _, revision := range revisions {
		for end := range strings.SplitSeq(strings.Replace(revision, "...", "..", 1), "..") {
			version, err := s.version(end)
			if err != nil {
				return nil, err
			}
			versions = append(versions, version)
		}
	}
	return versions, nil
}
