package gitshim

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"os/exec"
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
	goesTo = lazy.Regexp(wholeCommand(`(?:checkout(?: (?:QUIET|--detach|-q?b WORD))*|switch(?: (?:QUIET|--detach|-q?c WORD))*` +
		`|reset(?: (?:QUIET|--hard|--mixed))*) COMMIT(?: (?:QUIET))?`))
	merges = lazy.Regexp(wholeCommand(`merge` + mergeOptions + ` COMMIT` + mergeOptions))
	picks  = lazy.Regexp(wholeCommand(`(?:cherry-pick|revert)(?: (?:-x|--no-edit))* COMMIT(?: --no-edit)?`))
	pops   = lazy.Regexp(wholeCommand(`stash (?:pop|apply)(?: (?:QUIET))?(?: (stash@\{\d+\}))?`))
)

const mergeOptions = `(?: (?:QUIET|--no-edit|--ff|--no-ff|--ff-only|--squash|--no-commit|--no-verify|-m WORD))*`

// mergeSettings are those that give a merge other options or another strategy, or that move its hooks.
const mergeSettings = `^(pull\.twohead|branch\..*\.mergeoptions|stash\.index|core\.hookspath|hook\..*)$`

// addSources tells the worker every commit from which the command can take files, if those are sure.
func (c *command) addSources(request *gitcall.Request) {
	words := strings.Join(append([]string{c.name}, c.args...), "\x00")
	var commits []string
	if found := goesTo().FindStringSubmatch(words); found != nil {
		if commits = c.answer(1, "rev-parse", commitNamed(found[1])); commits == nil && c.namesOnlyAFile(found[1]) {
			commits = c.answer(1, "rev-parse", commitNamed("HEAD"))
		}
	} else if words == "merge\x00--abort" {
		commits = c.answer(1, "rev-parse", commitNamed("HEAD"))
	} else if found := merges().FindStringSubmatch(words); found != nil && found[1] != "FETCH_HEAD" && c.mergesPlainly() {
		if theirs := c.answer(1, "rev-parse", commitNamed(found[1])); theirs != nil {
			commits = withBase(theirs, c.answer(1, "merge-base", "--all", "HEAD", theirs[0]))
		}
	} else if found := picks().FindStringSubmatch(words); found != nil && c.mergesPlainly() {
		commits = c.answer(2, "rev-parse", commitNamed(found[1]), commitNamed(found[1])+"^@")
		if c.name == "revert" {
			slices.Reverse(commits)
		}
	} else if found := pops().FindStringSubmatch(words); found != nil && c.mergesPlainly() {
		stash := cmp.Or(found[1], "refs/stash@{0}")
		commits = c.answer(3, "rev-parse", commitNamed(stash), commitNamed(stash)+"^@") // a fourth has untracked files
	}
	request.Sources = commits
}

func withBase(theirs, base []string) []string {
	if base == nil {
		return nil
	}
	return append(theirs, base...)
}

func commitNamed(word string) string {
	if word == "-" {
		word = "@{-1}"
	}
	return word + "^{commit}"
}

// answer returns the ids that git prints. It returns none unless they are so many, and git has nothing to warn of, such as
// a name that is both a tag and a branch.
func (c *command) answer(count int, args ...string) []string {
	var warnings bytes.Buffer
	ask := c.question(slices.Concat([]string{"-c", "core.warnAmbiguousRefs=true"}, args)...)
	ask.Stderr = &warnings
	output, err := ask.Output()
	if ids := strings.Fields(string(output)); err == nil && warnings.Len() == 0 && len(ids) == count {
		return ids
	}
	return nil
}

func (c *command) question(args ...string) *exec.Cmd {
	ask := c.realGit(slices.Concat(c.options, args)...)
	ask.Env = append(ask.Environ(), indexVariable+"="+noIndex)
	return ask
}

// mergesPlainly reports whether a merge has git's default strategy, and no hook that runs before its files are written.
func (c *command) mergesPlainly() bool {
	for _, hook := range []string{"reference-transaction", "post-index-change"} {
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
