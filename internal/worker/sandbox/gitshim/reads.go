package gitshim

import (
	"os"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
)

// logOptions are those of git log that are known to show nothing of what a file holds. One that is missing here costs
// time, or reads, and never hides a read.
const logOptions = `--abbrev --abbrev-commit --after --all --all-match --ancestry-path --author --author-date-order
	--before --boundary --branches --cherry --cherry-mark --cherry-pick --children --color --committer --count --date
	--date-order --decorate --diff-filter --email --end-of-options --exclude --extended-regexp --find-renames
	--first-parent --fixed-strings --follow --format --full-history --graph --grep --invert-grep --left-right
	--max-count --max-parents --merges --min-parents --name-only --name-status --no-abbrev --no-color --no-decorate
	--no-ext-diff --no-merges --no-patch --no-renames --no-show-signature --no-walk --not --numbered --numstat
	--oneline --parents --perl-regexp --pickaxe-regex --pretty --quiet --regexp-ignore-case --relative-date --remotes
	--reverse --shortstat --simplify-by-decoration --since --skip --source --stat --summary --tags --topo-order --until
	-E -F -P -e -i -ns -s -sn -sne -z`

// patchOptions show the content of no file but those that the pathspecs match.
const patchOptions = "--ignore-all-space --patch --unified --word-diff -U -p -u -w"

// hasOnly reports whether every option is a count, a search for commits, or in a list.
func hasOnly(args []string, list string) bool {
	known := append(strings.Fields(list), "-", "-n", "-M")
	words, _ := beforeDashes(args)
	return !slices.ContainsFunc(words, func(word string) bool {
		name, _, _ := strings.Cut(word, "=")
		isPickaxe := strings.HasPrefix(word, "-S") || strings.HasPrefix(word, "-G")
		return isOption(word) && !isPickaxe && !slices.Contains(known, strings.TrimRight(name, digits))
	})
}

const digits = "0123456789"

// An id may be cut to its first digits.
const shortestID, longestID = 4, 2 * len(gitformat.ID{})

// logsNamedFiles reports whether the command is git log with a patch, and its pathspecs are all single files.
// It looks at the paths that the command names, which are reads already.
func (c *command) logsNamedFiles(paths []string) bool {
	count := len(c.args)
	if c.name != "log" || c.ownIndex || count < 2 || !hasOnly(c.args, logOptions+" "+patchOptions) {
		return false
	}
	before, last := c.args[count-2], c.args[count-1]
	takesNoValue := []string{"--", "-", "-p", "--patch", "--follow", "--oneline"}
	mayBeValue := isOption(before) && !slices.Contains(takesNoValue, strings.TrimRight(before, digits))
	if mayBeValue || isOption(last) {
		return false
	}
	isDir := func(path string) bool {
		info, err := os.Lstat(absolute(path))
		return err == nil && info.IsDir()
	}
	_, err := os.Lstat(resolve(c.dir, last))
	return err == nil && !slices.ContainsFunc(paths, isDir)
}

// namesEmptyTree reports whether a comparison starts from nothing, and so lists every file.
func namesEmptyTree(args []string) bool {
	empty := gitformat.Hash(gitformat.KindTree, nil).String()
	return slices.ContainsFunc(args, func(word string) bool {
		return slices.ContainsFunc(revisionsIn(word), func(name string) bool {
			return len(name) >= shortestID && strings.HasPrefix(empty, name)
		})
	})
}

// listedDirs returns the directories whose own entries the command may show.
func (c *command) listedDirs() (dirs []string) {
	switch {
	case c.name == "ls-tree" && c.reach == noDirectories:
		words := operands(c.args)
		if len(words) < 2 || slices.ContainsFunc(c.args, takesNextWord) {
			words = append(words, ".")
		}
		for _, word := range words {
			if hasOption(c.args, "--full-tree") {
				word = absolute(word)
			}
			dirs = append(dirs, c.pathsOf(word)...)
		}
	case c.name != "show" && c.name != "cat-file" && c.name != "rev-parse":
		return nil
	}
	for _, word := range operands(c.args) {
		if strings.HasSuffix(word, ":") || strings.HasSuffix(word, "^{tree}") || word == "tree" {
			dirs = append(dirs, "")
		} else if strings.Contains(word, ":") {
			dirs = append(dirs, c.pathsOf(word)...)
		}
	}
	return dirs
}
