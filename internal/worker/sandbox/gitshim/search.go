package gitshim

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/sandbox/searchshim"
)

// searchSettings matches those that change what git grep or git ls-files prints.
const searchSettings = `^(grep\..*|core\.quotepath|color\.(ui|grep))$`

// search answers the command with a search of the branch, if that gives what git would under its settings.
func (c *command) search() (code int, answered bool) {
	changesPathspecs := func(kind string) bool { return os.Getenv("GIT_"+kind+"_PATHSPECS") != "" }
	if c.name != "grep" && c.name != "ls-files" || slices.ContainsFunc([]string{"LITERAL", "GLOB", "NOGLOB", "ICASE"}, changesPathspecs) {
		return 0, false
	}
	var options []string
	if c.mayHaveSearchSettings() {
		ask := c.realGit("config", "--null", "--get-regexp", searchSettings)
		found, err := ask.Output()
		if err != nil && ask.ProcessState.ExitCode() != 1 { // 1 says that there are none
			return 0, false
		}
		for setting := range strings.FieldsFuncSeq(string(found), func(r rune) bool { return r == 0 }) {
			if name, value, _ := strings.Cut(setting, "\n"); !strings.HasPrefix(name, "color.") || strings.EqualFold(value, "always") {
				options = append(options, "-c", name+"="+value)
			}
		}
	}
	return searchshim.Git(c.dir, append(options, c.options...), append([]string{c.name}, c.args...), c.untracked)
}

var errAskGit = errors.New("only git can tell which files it tracks")

// untracked returns the files that a search finds and the index lacks.
func (c *command) untracked() ([]string, error) {
	w, err := dial()
	if err != nil {
		return nil, err
	}
	request := &gitcall.Request{}
	if index := chosenIndex(); index != absolute(gitcall.Index) {
		if request.Index, _ = os.ReadFile(index); len(request.Index) == 0 {
			return nil, errAskGit
		}
	}
	tracked, err := w.call(gitcall.Tracked, request)
	if err != nil || !tracked.Supplied || tracked.Outdated || c.name == "ls-files" && listsMore(tracked) {
		return nil, cmp.Or(err, errAskGit)
	}
	return tracked.Untracked, nil
}

// listsMore reports whether an index has a name twice, or one whose file is gone.
func listsMore(tracked *gitcall.Reply) bool {
	return tracked.InConflict || slices.ContainsFunc(tracked.Dirty, func(file string) bool {
		info, err := os.Lstat(absolute(file))
		return err != nil || info.IsDir()
	})
}

// mayHaveSearchSettings reports whether any source of git's configuration mentions one, or another source.
func (c *command) mayHaveSearchSettings() bool {
	home := os.Getenv("HOME")
	files := []string{
		cmp.Or(os.Getenv("GIT_CONFIG_SYSTEM"), "/etc/gitconfig"), cmp.Or(os.Getenv("GIT_CONFIG_GLOBAL"), home+"/.gitconfig"),
		cmp.Or(os.Getenv("XDG_CONFIG_HOME"), home+"/.config") + "/git/config", gitDir + "/config",
	}
	return os.Getenv(settingsVariable)+os.Getenv("GIT_CONFIG_COUNT") != "" || slices.ContainsFunc(files, func(file string) bool {
		content, _ := os.ReadFile(resolve(c.dir, file)) // git too goes on without one that it cannot read
		text := strings.ToLower(strings.Replace(string(content), gitcall.IncludePinned, "", 1))
		return slices.ContainsFunc([]string{"[grep", "quotepath", "[color", "[include", "worktreeconfig"}, func(word string) bool {
			return strings.Contains(text, word)
		})
	})
}
