package gitrepo

import (
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/base/lazy"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
)

// writers says which programs write what git has given them. Any other's writes are the agent's own doing.
// A program's words only ever excuse it, so one that is not understood cannot undo anything.
type writers struct {
	// readers are the names of those that have opened an object from before a move.
	readers map[string]bool
	// exported says that git may have made a patch or an archive of a commit that was left behind.
	exported bool
}

// unpackers are the programs that write the files of a patch or an archive.
var unpackers = []string{"patch", "tar", "unzip"}

// sideOption settles a conflict in favour of one side.
var sideOption = lazy.Regexp(` (--|-X ?|--strategy-option[= ])(ours|theirs) `)

func (j judgement) noteReader(name string, by branch.FS, id gitformat.ID) error {
	_, isBehind := j.superseded[id]
	if isBehind && j.isCommit(id) { // which tells of no file
		j.exported = j.exported || j.exports(by.Words())
		return nil
	}
	if j.mayBeGit(name) {
		return nil
	}
	if source, isBlob := j.objects.source(id).(*blob); isBlob {
		landed, err := j.trunk.node(source.path)
		if err != nil {
			return err
		}
		isBehind = landed.ID != id
	}
	if !isBehind || !j.has(readyPath) {
		return nil
	}
	j.readers[name] = true
	return j.take(pathBytes)
}

func (w *writers) mayBeGit(name string) bool {
	return name == "git" || name == gitcall.Program || w.readers[name] || w.exported && slices.Contains(unpackers, name)
}

// mayGoBack reports whether a program may be taking back what the agent has not asked for.
func (j judgement) mayGoBack(name string, by branch.FS, path string) bool {
	if by.Words == nil || !j.mayBeGit(name) || !j.has(readyPath) {
		return false
	}
	command, words := splitCommand(by.Words())
	switch command {
	case "rm", "mv", "bisect", "bisect--helper":
		return false
	case "show", "cat-file": // the agent has sent one side of a conflict there
		if index, _ := j.readStaged(j.trunk, gitcall.Index); index.inConflict(path) {
			return false
		}
	case "apply", "am":
		return j.exported
	case "revert":
		return slices.Contains(words, "--stdin") ||
			slices.ContainsFunc(words, isRange) && slices.ContainsFunc(namesAmong(words), j.isLeftBehind)
	}
	if sideOption().MatchString(" " + strings.Join(words, " ") + " ") {
		return false
	}
	names := namesAmong(words)
	return !slices.ContainsFunc(names, j.asksForThePast) || slices.ContainsFunc(names, j.isLeftBehind)
}

// exports reports whether a command prints the way back to a commit that was left behind, or its files.
func (j judgement) exports(all []string) bool {
	command, words := splitCommand(all)
	printsFiles := command == "archive" || command == "format-patch" || strings.HasPrefix(command, "diff")
	return printsFiles && slices.ContainsFunc(namesAmong(words), j.isLeftBehind)
}

// noteOtherWorkTrees counts one that was left behind as an export. Git prints the way back from there without naming it.
func (r *Repository) noteOtherWorkTrees() error {
	return r.judgeFiles(func(j judgement) error {
		paths, err := j.filesUnder(".git/worktrees")
		for _, path := range paths {
			if !j.exported && strings.Count(path, "/") == 3 && strings.HasSuffix(path, "/HEAD") {
				head, _ := j.read(path) // it may just have been removed
				j.exported = j.isLeftBehind(strings.TrimPrefix(strings.TrimSpace(string(head)), "ref: "))
			}
		}
		return err
	})
}

// asksForThePast reports whether a word names a point of the history, or counts back from the present.
func (j judgement) asksForThePast(word string) bool {
	name := startOf(word)
	isListed := func(c *commit) bool { return isStartOf(c.id, name) }
	return j.namesAVersion(j.trunk, name) || slices.ContainsFunc(j.trunk.commits, isListed) ||
		name != word && slices.Contains([]string{"HEAD", "@", "main", "origin/main"}, name)
}

// isLeftBehind reports whether a word may stand for where the agent was before a move.
func (j judgement) isLeftBehind(word string) bool {
	name := startOf(word)
	for id := range j.superseded {
		if isStartOf(id, name) {
			return true
		}
	}
	short := strings.TrimPrefix(strings.TrimPrefix(name, "refs/"), "heads/")
	ref, _ := j.read(".git/refs/heads/" + short) // most words name no branch
	id, _ := gitformat.ParseID(strings.TrimSpace(string(ref)))
	if name == "HEAD" {
		id = j.head()
	}
	age, err := j.agesForMount().of(id)
	return age < j.trunk.head || err != nil || name == "stash" || strings.Contains(name, "@{")
}

// splitCommand returns what follows git's own options.
func splitCommand(words []string) (command string, rest []string) {
	for i := 1; i < len(words); i++ {
		if slices.Contains([]string{"-C", "-c", "--git-dir", "--work-tree"}, words[i]) {
			i++
		} else if !strings.HasPrefix(words[i], "-") {
			return words[i], words[i+1:]
		}
	}
	return "", nil
}

// namesAmong returns the parts of a command's words that may name a commit.
func namesAmong(words []string) (names []string) {
	if dashes := slices.Index(words, "--"); dashes >= 0 {
		words = words[:dashes]
	}
	for _, word := range words {
		for name := range strings.SplitSeq(word[strings.IndexByte(word, '=')+1:], "..") {
			names = append(names, strings.TrimLeft(name, ".^"))
		}
	}
	return names
}

func isRange(word string) bool { return strings.Contains(word, "..") || strings.HasPrefix(word, "^") }

// startOf returns the name from which one such as HEAD~2 counts back.
func startOf(word string) string { return word[:strings.IndexAny(word+"~", "~^:")] }

func isStartOf(id gitformat.ID, digits string) bool {
	const shortest = 7
	return len(digits) >= shortest && strings.HasPrefix(id.String(), digits)
}
