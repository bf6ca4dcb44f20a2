package gitshim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/base/lazy"
	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
)

// Nothing here is a guess. Each pattern matches the whole of a command, git says what its name stands for, and any doubt
// leaves the command without sources, which costs only time. See journal/checkouts-with-known-sources.md.

// wholeCommand returns a pattern for words that have a NUL between them. Its group is the name of a commit.
func wholeCommand(pattern string) string {
	parts := strings.NewReplacer(" ", `\x00`, "COMMIT", `(-|[\w@][\w@/.~^{}+-]*)`, "WORD", `[^\x00]+`, "QUIET", "-q|--quiet")
	return "^(?:" + parts.Replace(pattern) + ")$"
}

var (
	goesTo = lazy.Regexp(wholeCommand(`(?:checkout(?: (?:QUIET|--detach|-q?f|--force|-q?[bB] WORD))*|switch(?: (?:QUIET|--detach|-q?[cC] WORD))*` +
		`|reset(?: (?:QUIET|--hard|--mixed))*) COMMIT(?: (?:QUIET))?`))
	merges      = lazy.Regexp(wholeCommand(`merge` + mergeOptions + ` COMMIT` + mergeOptions))
	picks       = lazy.Regexp(wholeCommand(`(?:cherry-pick|revert)(?: (?:-x|--no-edit))* COMMIT(?: --no-edit)?`))
	rebases     = lazy.Regexp(wholeCommand(`rebase(?: (?:QUIET))? COMMIT(?: (?:QUIET))?`))
	rebasesFrom = lazy.Regexp(wholeCommand(`rebase(?: (?:QUIET|--no-autostash))* --onto COMMIT [0-9a-f]{40}`)) // as pull runs it
	pulls       = lazy.Regexp(wholeCommand(`pull(?: (?:QUIET|--no-edit|--rebase|--no-rebase|--ff-only))*(?: (origin)(?: main)?)?`))
	pops        = lazy.Regexp(wholeCommand(`stash (?:pop|apply)(?: (?:QUIET))?(?: (stash@\{\d+\}))?`))
)

const mergeOptions = `(?: (?:QUIET|--no-edit|--ff|--no-ff|--ff-only|--squash|--no-commit|--no-verify|--no-autostash|-m WORD))*`

// mergeSettings are those that give a merge other options or another strategy, or that move its hooks.
const mergeSettings = `^(pull\.twohead|branch\..*\.mergeoptions|stash\.index|rebase\..*|core\.hookspath|hook\..*)$`

// mostReplayed bounds the commits on each side of a rebase, all of which the worker compares.
const mostReplayed = 64

// addSources tells the worker every commit from which the command can take files, if those are sure.
func (c *command) addSources(request *gitcall.Request) {
	words, name := strings.Join(append([]string{c.name}, c.args...), "\x00"), ""
	is := func(pattern func() *regexp.Regexp) bool {
		found := pattern().FindStringSubmatch(words)
		if found != nil {
			name = found[1]
		}
		return found != nil
	}
	switch {
	case is(goesTo):
		if request.Sources = c.commit(name); request.Sources == nil && c.namesOnlyAFile(name) {
			request.Sources = c.commit("HEAD")
		}
	case words == "merge\x00--abort":
		request.Sources = c.commit("HEAD")
	case words == "rebase\x00--abort" && contentOf("rebase-apply/orig-head") == "":
		request.Sources = c.commit(contentOf("rebase-merge/orig-head"))
	case is(merges) && (name != "FETCH_HEAD" || fetchedOne()) && c.mergesPlainly():
		request.Sources = c.withBase(name)
	case is(picks) && c.mergesPlainly():
		if request.Sources = c.withParents(name, 1); c.name == "revert" {
			slices.Reverse(request.Sources)
		}
	case is(pops) && c.mergesPlainly():
		request.Sources = c.withParents(cmp.Or(name, "refs/stash@{0}"), 2) // a third has untracked files
	case is(rebases) && c.mergesPlainly(rebaseHooks...):
		request.Sources, request.Replayed = c.sidesOfRebase(name, "")
	case is(rebasesFrom) && c.mergesPlainly(rebaseHooks...):
		request.Sources, request.Replayed = c.sidesOfRebase(name, c.args[len(c.args)-1])
	case is(pulls) && c.mergesPlainly() && c.findsNone("config", "--get-regexp", `^remote\..*\.fetch$`, "!:refs/remotes/"):
		request.Sources = c.commit("HEAD") // which its fetch cannot move. Its merge or rebase is a command of its own
	}
}

// rebaseHooks run before a rebase has written its last files.
var rebaseHooks = []string{"pre-rebase", "post-checkout", "prepare-commit-msg", "post-commit"}

// fetchedOne reports whether FETCH_HEAD has no commit to merge but its first.
func fetchedOne() bool {
	first, others, _ := strings.Cut(contentOf("FETCH_HEAD"), "\n")
	const unwanted = "\tnot-for-merge\t"
	for line := range strings.Lines(others) {
		if !strings.Contains(line, unwanted) {
			return false
		}
	}
	return !strings.Contains(first, unwanted)
}

func (c *command) commit(name string) []string { return c.answer(1, 1, "rev-parse", commitNamed(name)) }

func (c *command) withParents(name string, count int) []string {
	return c.answer(1+count, 1+count, "rev-parse", commitNamed(name), commitNamed(name)+"^@")
}

// withBase returns a commit and its merge base with HEAD, if there is just one.
func (c *command) withBase(name string) []string {
	if theirs := c.commit(name); theirs != nil {
		if base := c.answer(1, 1, "merge-base", "--all", "HEAD", theirs[0]); base != nil {
			return append(theirs, base...)
		}
	}
	return nil
}

// sidesOfRebase takes the new base, and the commit after which the rebase begins if that is given.
func (c *command) sidesOfRebase(name, after string) (sources, replayed []string) {
	if sources = c.withBase(name); sources == nil || after != "" && !slices.Contains(sources, after) {
		return nil, nil
	}
	list, theirs := []string{"rev-list", fmt.Sprint("--max-count=", mostReplayed+1)}, sources[0]
	if replayed = c.answer(0, mostReplayed, append(list, theirs+"..HEAD")...); replayed != nil && len(replayed) == 0 {
		return sources[:1], nil // it only goes forward
	}
	upstream := c.answer(0, mostReplayed, append(list, "HEAD.."+theirs)...)
	if replayed == nil || upstream == nil || c.answer(0, 0, append(list, "--merges", theirs+"..HEAD")...) == nil {
		return nil, nil
	}
	if len(upstream) == 0 { // git finds it up to date
		return c.commit("HEAD"), nil
	}
	return append(sources, upstream...), replayed
}

func commitNamed(word string) string {
	if word == "-" {
		word = "@{-1}"
	}
	return word + "^{commit}"
}

// answer returns the ids that git prints. It returns nil unless they are so many, and git has nothing to warn of, such as
// a name that is both a tag and a branch.
func (c *command) answer(least, most int, args ...string) []string {
	var warnings bytes.Buffer
	ask := c.question(slices.Concat([]string{"-c", "core.warnAmbiguousRefs=true"}, args)...)
	ask.Stderr = &warnings
	output, err := ask.Output()
	if ids := strings.Fields(string(output)); err == nil && warnings.Len() == 0 && len(ids) >= least && len(ids) <= most {
		return append([]string{}, ids...)
	}
	return nil
}

func (c *command) question(args ...string) *exec.Cmd {
	ask := c.realGit(slices.Concat(c.options, args)...)
	ask.Env = append(ask.Environ(), indexVariable+"="+noIndex)
	return ask
}

// mergesPlainly reports whether a merge has git's default strategy, and no hook that runs before its last files are written.
func (c *command) mergesPlainly(hooks ...string) bool {
	for _, hook := range append(hooks, "reference-transaction", "post-index-change") {
		if _, err := os.Lstat(gitDir + "/hooks/" + hook); !errors.Is(err, os.ErrNotExist) {
			return false
		}
	}
	return os.Getenv("GIT_TEST_MERGE_ALGORITHM") == "" && os.Getenv("GIT_CONFIG") == "" && c.findsNone("config", "--get-regexp", mergeSettings)
}

// namesOnlyAFile reports whether the command's one word is a file, and no object. Git refuses one that is a remote's branch too.
func (c *command) namesOnlyAFile(word string) bool {
	if c.name == "switch" || len(c.args) != 1 || word == "-" || strings.Contains(word, "..") || !c.findsNone("rev-parse", "--verify", "-q", word) {
		return false
	}
	info, err := os.Lstat(resolve(c.dir, word))
	return err == nil && !info.IsDir()
}

func (c *command) findsNone(args ...string) bool {
	const noneFound = 1
	exit, ended := errors.AsType[*exec.ExitError](c.question(args...).Run())
	return ended && exit.ExitCode() == noneFound
}
