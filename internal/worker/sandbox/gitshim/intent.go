package gitshim

import (
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
)

// Git expands a sparse index for many reasons, and makes it sparse again before it writes it. That goes by the counts in
// its cached tree, which has none for a directory with an intent to add. Git 2.39 then drops entries, or crashes.

// prepareIndex is prepare for a command that has an index. It gives no sparse one to a git that may do that.
func (c *command) prepareIndex(request *gitcall.Request) (*gitcall.Reply, error) {
	prepared, err := c.prepare(request)
	if err != nil || !c.stages || prepared.Shape != gitcall.Sparse || c.neverExpands() || !c.mayHaveIntent(prepared.Index) {
		return prepared, err
	}
	request.Shape = gitcall.Partial
	if c.name != "add" && c.name != "stage" { // which need only the directories that have changed
		request.Subtrees, request.ListsNames = []string{""}, false
	}
	return c.prepare(request)
}

func (c *command) mayHaveIntent(index []byte) bool {
	if slices.Contains([]string{"add", "stage", "reset"}, c.name) && hasOption(c.args, "-N", "--intent-to-add") {
		return true
	}
	entries, _ := gitformat.ParseIndex(index) // the worker has made it
	return slices.ContainsFunc(entries, func(entry gitformat.Entry) bool { return entry.IntentToAdd })
}

// neverExpands is true of a plain commit or reset, with no pathspec.
func (c *command) neverExpands() bool {
	for i := 0; i < len(c.args); i++ {
		switch word := c.args[i]; {
		case slices.Contains(strings.Fields("-m -am -qm -qam"), word):
			i++
		case !slices.Contains(strings.Fields("-a -q --all --amend --hard --no-edit --no-verify --quiet"), word):
			return false
		}
	}
	return c.name == "commit" || c.name == "reset"
}
