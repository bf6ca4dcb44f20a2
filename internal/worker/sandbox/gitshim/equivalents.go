package gitshim

import (
	"os"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
)

// Some commands would read every tree of the workspace, where other words for the same thing do not.

// asPlumbing makes git diff as deaf to settings as git diff-index is.
var asPlumbing = []string{
	"-c", "diff.renames=false", "-c", "diff.noprefix=false", "-c", "diff.mnemonicPrefix=false",
	"-c", "diff.relative=false",
	"-c", "diff.context=3", "-c", "color.diff=never", "-c", "diff.autoRefreshIndex=false",
	"diff", "--no-ext-diff", "--no-textconv", "--ita-visible-in-index",
}

var diffFormats = []string{
	"-p", "-u", "-U", "-s", "--patch", "--unified", "--binary", "--name-only", "--name-status", "--check", "--stat",
	"--numstat", "--shortstat", "--dirstat", "--summary", "--compact-summary", "--patch-with-stat",
}

// words returns the command's name and arguments as git is given them.
func (c *command) words() []string {
	all := slices.Index(c.args, "--all")
	switch {
	case c.name == "rev-list" && all >= 0: // as fetch runs it, it would walk the trees that replace others
		return slices.Concat([]string{c.name}, c.args[:all], []string{"--exclude=refs/replace/*"}, c.args[all:])
	case c.name == "add" && slices.Contains(c.args, "--renormalize"): // it would read each file, to convert none
		args := slices.Clone(c.args)
		args[slices.Index(args, "--renormalize")] = "--update"
		return append([]string{c.name}, args...)
	case c.name == "ls-files" && c.shape == gitcall.Sparse:
		return append([]string{c.name, "--sparse"}, c.args...)
	case c.name == "diff-index" && c.shape == gitcall.Sparse && len(operands(c.args)) > 0: // it expands a sparse index
		if hasOption(c.args, diffFormats...) && !hasOption(c.args, "--raw") {
			return slices.Concat(asPlumbing, c.args)
		}
		return slices.Concat(asPlumbing, []string{"--raw", "--no-abbrev"}, c.args)
	}
	return append([]string{c.name}, c.args...)
}

// exclusions returns pathspecs that keep a checkout of some paths out of an index's sparse directories, where it has
// nothing to do.
func (c *command) exclusions(paths []string, index []byte) (pathspecs []string) {
	_, dashed := beforeDashes(c.args)
	takesPaths := c.name == "restore" || c.name == "checkout" && len(dashed) > 0
	isLiteral := slices.Contains(c.options, "--literal-pathspecs") || os.Getenv("GIT_LITERAL_PATHSPECS") != ""
	if !takesPaths || isLiteral || hasOption(c.args, "--pathspec-from-file") {
		return nil
	}
	entries, _ := gitformat.ParseIndex(index) // the worker has made it
	for _, entry := range entries {
		holds := func(path string) bool { return path == "" || strings.HasPrefix(entry.Path, path+"/") }
		if entry.IsTree() && slices.ContainsFunc(paths, holds) {
			pathspecs = append(pathspecs, ":(top,literal,exclude)"+strings.TrimSuffix(entry.Path, "/"))
		}
	}
	return pathspecs
}
