package gitshim

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/base/lazy"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// commits yields, newest first, the commits in (after, newest] that changed one of the paths.
func (s *shim) commits(after, newest uint64, paths []string) iter.Seq2[agent.Commit, error] {
	return func(yield func(agent.Commit, error) bool) {
		for limit := 16; newest > after; limit = 256 {
			page, next, err := s.local.Log(newest, limit, paths)
			if err != nil {
				yield(agent.Commit{}, err)
				return
			}
			for _, commit := range page {
				if commit.Version <= after || !yield(commit, nil) {
					return
				}
			}
			newest = next
		}
	}
}

// logOptions say which commits to print, and how.
type logOptions struct {
	count, skip  int
	single       bool // a revision stands for itself, and not for its ancestors too
	reverse      bool
	grep, author *regexp.Regexp
	style        style
	diff         []string // options for each commit's diff, if it is wanted
}

var (
	countPattern = lazy.Regexp(`^(?:-n?|--max-count=)(\d+)$`)
	diffPattern  = lazy.Regexp(`^(-p|--patch|--stat(=.*)?|--shortstat|--numstat|--name-only|--name-status|--summary|-U\d+|--unified=\d+)$`)
	// The history is one straight line with no other names, so these change nothing.
	idleOptions = []string{
		"--all", "--graph", "--decorate", "--no-decorate", "--no-merges", "--first-parent", "--no-color", "--color",
		"--abbrev-commit", "--no-show-signature", "--no-ext-diff",
	}
)

func parseLogOptions(words []string, o logOptions) (_ logOptions, err error) {
	quiet, ownDiff := false, []string(nil)
	for _, word := range words {
		switch name, value, _ := strings.Cut(word, "="); {
		case countPattern().MatchString(word):
			o.count, err = strconv.Atoi(countPattern().FindStringSubmatch(word)[1])
			o.single = false
		case name == "--skip":
			o.skip, err = strconv.Atoi(value)
		case name == "--grep":
			o.grep, err = orPattern(o.grep, value)
		case name == "--author":
			o.author, err = orPattern(o.author, value)
		case word == "--reverse":
			o.reverse = true
		case word == "--oneline":
			o.style.format, o.style.oneline, o.style.empty = "%h %s", true, false
		case word == "--pretty":
			err = o.style.setFormat("medium")
		case name == "--format" || name == "--pretty":
			err = o.style.setFormat(value)
		case name == "--date":
			err = o.style.setDate(value)
		case word == "-s" || word == "--no-patch":
			quiet = true
		case diffPattern().MatchString(word):
			ownDiff = append(ownDiff, word)
		case !slices.Contains(idleOptions, name):
			return o, fmt.Errorf("%s is not among the options that git log and git show have in a Branchyard run: "+
				"-n, --skip, --reverse, --grep, --author, --oneline, --format, --date, -p, --stat, --name-only and --name-status", name)
		}
		if err != nil {
			return o, fmt.Errorf("%s: %w", word, err)
		}
	}
	if quiet || ownDiff != nil {
		o.diff = ownDiff
	}
	return o, nil
}

// orPattern returns an expression that matches what an earlier one does, if there is one, or what one of git's does.
func orPattern(earlier *regexp.Regexp, basic string) (*regexp.Regexp, error) {
	pattern := "(?m:" + basicPattern(basic) + ")"
	if earlier != nil {
		pattern = earlier.String() + "|" + pattern
	}
	return regexp.Compile(pattern)
}

func (s *shim) log(args []string) error { return s.printLog(args, logOptions{count: math.MaxInt}) }

func (s *shim) show(args []string) error {
	for _, word := range args {
		revision, path, found := strings.Cut(word, ":")
		if !found || !revisionPattern().MatchString(revision) {
			continue
		} else if len(args) > 1 {
			return unsupported("git show " + word + " with other arguments")
		}
		return s.showFile(revision, path)
	}
	return s.printLog(args, logOptions{count: math.MaxInt, single: true, diff: []string{"--patch"}})
}

// showFile prints a file as a revision has it.
func (s *shim) showFile(revision, path string) error {
	version, err := s.version(revision)
	if err == nil && (strings.HasPrefix(path, "./") || strings.HasPrefix(path, "../")) {
		path, err = s.workspacePath(path)
	}
	if err != nil {
		return err
	}
	switch side, err := s.fileAt(version, path); {
	case err != nil:
		return err
	case side.Mode == 0:
		return fmt.Errorf("%s:%s: %w", revision, path, errNoSuchFile)
	case isLarge(side):
		return fmt.Errorf("%q is over %d bytes, too large to show", path, agent.MaxSideSize)
	default:
		_, err = os.Stdout.Write(side.Data)
		return err
	}
}

// fileAt returns a file as a commit has it. One that is the same in the branch is read as cat would.
func (s *shim) fileAt(version uint64, path string) (side agent.Side, err error) {
	l := s.local
	trunk, err := l.landed()
	if err != nil {
		return side, err
	} else if version < trunk.Version {
		_, side, err = l.Sides(version, path)
		return side, err
	}
	later := []uint64{agent.Uncommitted}
	for commit, err := range s.commits(version, agent.Uncommitted, nil) {
		if err != nil {
			return side, err
		}
		later = append(later, commit.Version)
	}
	for _, next := range slices.Backward(later) {
		if changed, err := l.Changed(next); err != nil {
			return side, err
		} else if slices.Contains(changed, path) {
			side, _, err = l.Sides(next, path)
			return side, err
		}
	}
	full := filepath.Join(confine.Workspace, path)
	if committed, err := l.isCommitted(path); err != nil || !committed || relative(full) != path {
		return side, err
	}
	if target, notLink := os.Readlink(full); notLink == nil {
		return agent.Side{Mode: agent.ModeLink, Data: []byte(target)}, nil
	}
	side.Data, err = os.ReadFile(full)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return agent.Side{}, nil
	}
	side.Mode = agent.ModeFile
	return side, err
}

func (s *shim) printLog(args []string, defaults logOptions) error {
	a, err := s.parse(args)
	if err != nil {
		return err
	}
	o, err := parseLogOptions(a.options, defaults)
	if err != nil {
		return err
	}
	return s.printChosen(a, o)
}

func (s *shim) printChosen(a arguments, o logOptions) error {
	printed := 0
	printCommit := func(commit agent.Commit) error {
		printed++
		shown := shownCommit{commit, s.local.id(commit.Version, longID), s.local.id(commit.Version, shortID)}
		if err := o.style.print(shown, printed == 1, o.diff != nil); err != nil || o.diff == nil {
			return err
		}
		return s.compare("diff", []uint64{commit.Version}, arguments{options: o.diff, paths: a.paths})
	}
	if !o.reverse {
		return s.choose(a, o, printCommit)
	}
	var chosen []agent.Commit
	err := s.choose(a, o, func(commit agent.Commit) error {
		chosen = append(chosen, commit)
		return nil
	})
	for i := len(chosen) - 1; i >= 0 && err == nil; i-- {
		err = printCommit(chosen[i])
	}
	return err
}

// choose visits the commits that the arguments ask for, newest first.
func (s *shim) choose(a arguments, o logOptions, visit func(agent.Commit) error) error {
	if i := slices.IndexFunc(a.paths, isPattern); i >= 0 {
		return fmt.Errorf("git log takes files and directories in a Branchyard run, and not patterns such as %q", a.paths[i])
	}
	if len(a.revisions) > 1 {
		return unsupported("A log of several revisions")
	}
	ends, err := s.versions([]string{cmp.Or(append(a.revisions, "HEAD")...)})
	if err != nil || o.count == 0 {
		return err
	}
	after, newest := uint64(0), ends[len(ends)-1]
	switch {
	case len(ends) == 2 && strings.Contains(a.revisions[0], "..."):
		after, newest = slices.Min(ends), slices.Max(ends)
	case len(ends) == 2:
		after = ends[0]
	case o.single:
		after = max(newest, 1) - 1
	}
	for commit, err := range s.commits(after, newest, a.paths) {
		switch {
		case err != nil:
			return err
		case o.grep != nil && !o.grep.MatchString(commit.Message):
		case o.author != nil && !o.author.MatchString(personOf(commit, 'a')):
		case o.skip > 0:
			o.skip--
		default:
			o.count--
			if err := visit(commit); err != nil || o.count == 0 {
				return err
			}
		}
	}
	return nil
}
