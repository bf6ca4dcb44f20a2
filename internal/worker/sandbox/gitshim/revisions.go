package gitshim

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/base/lazy"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// Revisions
//
// The history is one line: the commits that have landed, then in a check the run's commit, then those that the
// program has made. A version is a place on that line. A revision means what it would in a clone, or is refused.

// The id of a commit that has a version is that number in decimal, padded with zeros to the length of git's.
const longID, shortID = 40, 7

const (
	trunkBranch = "main"
	// checkBranch is the one that a check is on, so that it can compare HEAD with main.
	checkBranch = "branchyard/run"
)

const revisionSyntax = `(HEAD|@|(?:HEAD|main)?@\{(?:u|upstream)\}|(?:(?:refs/)?heads/)?(?:main|` + checkBranch + `)|` +
	`(?:(?:refs/)?remotes/)?origin/(?:main|HEAD)|[0-9a-f]{7,40})((?:~\d*|\^\{(?:commit)?\}|\^[01]?)*)`

var (
	revisionPattern = lazy.Regexp(`^` + revisionSyntax + `$`)
	rangePattern    = lazy.Regexp(`^(?:` + revisionSyntax + `)?\.\.\.?(?:` + revisionSyntax + `)?$`)
	stepPattern     = lazy.Regexp(`\^\{\w*\}|[~^]\d*`)
)

var errBadRevision = errors.New("a Branchyard run has HEAD, origin/main, the ids that git log prints, and ~N after any")

func badRevision(word string) error { return fmt.Errorf("bad revision %q: %w", word, errBadRevision) }

// refOf returns the short name of the branch that a revision's name stands for, or "" if it is an id.
func (l *local) refOf(name string) string {
	switch {
	case name == "HEAD" || name == "@":
		return l.branch()
	case strings.Contains(name, "origin/") || strings.Contains(name, "@{"):
		return "origin/" + trunkBranch
	case strings.HasSuffix(name, trunkBranch):
		return trunkBranch
	case strings.HasSuffix(name, checkBranch):
		return checkBranch
	}
	return ""
}

// version returns the commit that a revision names. "" is HEAD. Version 0 is the empty workspace, where no commit
// that the run can see has landed.
func (s *shim) version(revision string) (uint64, error) {
	match := revisionPattern().FindStringSubmatch(cmp.Or(revision, "HEAD"))
	if match == nil {
		return 0, badRevision(revision)
	}
	version, found, err := s.named(match[1])
	for _, step := range stepPattern().FindAllString(match[2], -1) {
		if err == nil && found && !strings.HasSuffix(step, "}") {
			version, found, err = s.ancestor(version, cmp.Or(step[1:], "1"))
		}
	}
	if err == nil && !found {
		err = badRevision(revision)
	}
	return version, err
}

// named returns the commit that a branch or an id names.
func (s *shim) named(name string) (version uint64, found bool, err error) {
	l := s.local
	switch ref := l.refOf(name); {
	case ref == l.branch():
		head, err := l.newest(agent.Uncommitted)
		return head.Version, true, err
	case ref == checkBranch:
		return 0, false, nil
	case ref != "":
		trunk, err := l.landed()
		return trunk.Version, true, err
	}
	if i := slices.IndexFunc(l.Commits, func(c localCommit) bool { return strings.HasPrefix(c.ID, name) }); i >= 0 {
		return l.Base + uint64(i) + 1, true, nil
	}
	// The start of a long id is another number, so only the two printed forms will do.
	version, err = strconv.ParseUint(name, 10, 63)
	if err != nil || name != l.id(version, longID) && (version == 0 || name != l.id(version, shortID)) {
		return 0, false, nil //nolint:nilerr // it is no id
	}
	if version == 0 {
		trunk, err := l.landed()
		return 0, trunk.Version == 0, err
	}
	newest, err := l.newest(version)
	return version, newest.Version == version, err
}

// ancestor returns the commit that is some steps before another.
func (s *shim) ancestor(version uint64, count string) (ancestor uint64, found bool, err error) {
	steps, err := strconv.Atoi(count)
	if err != nil || steps == 0 {
		return version, err == nil, nil // no history is too long for an int
	}
	for commit, err := range s.commits(0, version, nil) {
		if err != nil || steps == 0 {
			return commit.Version, true, err
		}
		version, steps = commit.Version, steps-1
	}
	// What has not landed has the trunk below it, even if none of the trunk's commits is kept or may be read.
	unlanded := version > s.local.trunk || s.local.number(version) > 0
	return 0, steps == 0 && unlanded && s.local.trunk > 0, nil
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

func (s *shim) revParse(args []string) error {
	prefix := strings.TrimPrefix(s.dir+"/", "/")
	facts := map[string]string{
		"--show-toplevel": confine.Workspace, "--show-prefix": prefix,
		"--show-cdup":           strings.Repeat("../", strings.Count(prefix, "/")),
		"--is-inside-work-tree": "true", "--is-inside-git-dir": "false",
		"--is-bare-repository": "false", "--is-shallow-repository": "false",
	}
	width, named, quiet := longID, false, false
	for _, word := range args {
		switch fact, known := facts[word]; {
		case known:
			fmt.Println(fact)
		case word == "--verify":
		case word == "--quiet" || word == "-q":
			quiet = true
		case word == "--abbrev-ref":
			named = true
		case word == "--short" || strings.HasPrefix(word, "--short="):
			width = shortID
		case strings.HasPrefix(word, "-") || word == "":
			return unsupported("git rev-parse " + word)
		default:
			version, err := s.version(word)
			if quiet && errors.Is(err, errBadRevision) {
				return errNo
			} else if err != nil {
				return err
			}
			if match := revisionPattern().FindStringSubmatch(word); !named {
				fmt.Println(s.local.id(version, width))
			} else if ref := s.local.refOf(match[1]); ref != "" && match[2] == "" {
				fmt.Println(ref)
			}
		}
	}
	return nil
}

// mergeBase takes the older of two commits, since one descends from the other.
func (s *shim) mergeBase(args []string) error {
	asks := slices.Contains(args, "--is-ancestor")
	args = slices.DeleteFunc(args, func(word string) bool { return word == "--is-ancestor" || word == "--all" })
	if len(args) != 2 || slices.Contains(args, "") {
		return errors.New("git merge-base takes two revisions in a Branchyard run, and only --all or --is-ancestor")
	}
	first, firstErr := s.version(args[0])
	second, err := s.version(args[1])
	switch err = cmp.Or(firstErr, err); {
	case err != nil:
		return err
	case !asks:
		fmt.Println(s.local.id(min(first, second), longID))
	case first > second:
		return errNo
	}
	return nil
}

// revList is git log with only the ids, or their number.
func (s *shim) revList(args []string) error {
	a, err := s.parse(args)
	if err != nil {
		return err
	} else if len(a.revisions) == 0 {
		return errors.New("git rev-list needs a revision")
	}
	counts := slices.Contains(a.options, "--count")
	a.options = slices.DeleteFunc(a.options, func(option string) bool { return option == "--count" })
	known := []string{"--reverse", "--no-merges", "--first-parent"}
	for _, option := range a.options {
		if !countPattern().MatchString(option) && !slices.Contains(known, option) {
			return unsupported("git rev-list " + option)
		}
	}
	o, err := parseLogOptions(a.options, logOptions{count: math.MaxInt, style: style{format: "%H"}})
	if err != nil {
		return err
	} else if !counts {
		return s.printChosen(a, o)
	}
	count := 0
	err = s.choose(a, o, func(agent.Commit) error {
		count++
		return nil
	})
	if err == nil {
		fmt.Println(count)
	}
	return err
}
