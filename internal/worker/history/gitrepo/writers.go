package gitrepo

import (
	"cmp"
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
	// patchedTo is the trunk at which git first printed the changes since such a commit. Those lead back only in reverse.
	patchedTo *trunk
	// fetched says that a program may have taken files from before a move to where the mount does not see them.
	fetched bool
}

// unpackers are the programs that write the files of a patch or an archive.
var unpackers = []string{"patch", "tar", "unzip"}

// sideOption settles a conflict in favour of one side.
var sideOption = lazy.Regexp(` (--|-X ?|--strategy-option[= ])(ours|theirs) `)

// reverseOption turns a patch round.
var reverseOption = lazy.Regexp(`^(-[^-]*R|--rev)`)

func (j judgement) noteReader(name string, by branch.FS, id gitformat.ID) error {
	_, isBehind := j.superseded[id]
	if isBehind {
		if _, err := j.readCommit(id); err == nil { // which tells of no file
			j.noteNamed(by.Words())
			return nil
		}
	}
	if name == gitcall.Program || j.fetched && j.mayBeGit(name) {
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
	command, _ := splitCommand(by.Words())
	j.fetched = j.fetched || name != "git" || !slices.Contains([]string{"add", "commit", "status", "log", "blame"}, command)
	if j.mayBeGit(name) {
		return nil
	}
	j.readers[name] = true
	return j.take(pathBytes)
}

func (w *writers) mayBeGit(name string) bool {
	return name == "git" || name == gitcall.Program || w.readers[name] || w.exported && slices.Contains(unpackers, name) ||
		w.patchedTo != nil && name == "patch" // which offers to turn a patch round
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
		return j.exported || j.patchedTo != nil && (j.patchedTo != j.trunk || slices.ContainsFunc(words, reverseOption().MatchString))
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

// noteNamed hears of a command that opens a commit which was left behind.
func (j judgement) noteNamed(all []string) {
	command, words := splitCommand(all)
	if !slices.ContainsFunc(namesAmong(words), j.isLeftBehind) {
		return
	}
	j.fetched = true
	switch {
	case command == "diff" && j.leadsForward(words):
		j.patchedTo = cmp.Or(j.patchedTo, j.trunk)
	case command == "archive" || command == "format-patch" || strings.HasPrefix(command, "diff"):
		j.exported = true
	}
}

// leadsForward reports whether a comparison has what was left behind only on its first side.
func (j judgement) leadsForward(words []string) bool {
	maySwap := func(word string) bool { return reverseOption().MatchString(word) || strings.Contains(word, "^") }
	names := namesAmong(slices.DeleteFunc(slices.Clone(words), func(word string) bool { return word != "--" && strings.HasPrefix(word, "-") }))
	return len(names) > 0 && !slices.ContainsFunc(words, maySwap) && !slices.ContainsFunc(append(names[1:], "HEAD"), j.isLeftBehind)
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
	ref, _ := j.read(".git/refs/heads/" + name) // most words name no branch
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
