package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/cli/gitbridge"
)

func newExport() *cobra.Command {
	var options client.ExportOptions
	var history gitbridge.ExportOptions
	var toGit bool
	var run string
	command := &cobra.Command{
		Use:   "export DIR",
		Short: "Write one snapshot's files into a folder, or the history into git",
		Long: `Write one snapshot's files into a folder. Files of the same names are replaced, and others are left.
Importing that folder later lands only what was changed in it. For that, the files' hashes are noted in branchyard-exports,
under $XDG_STATE_HOME or ~/.local/state. The folder gets a mark in an extended attribute, or where it can have none, in
the file .branchyard-folder-mark. If the export breaks off, each file is whole, and either the old one or the new.

With --git, add the history that a branch of the git repository in DIR lacks: one git commit for each
version that changed a file, or one for all with --squash. The repository is created if need be.

With --git and --prefix, that directory is the repository's top, and nothing of the rest shows.

With --git and --run, make the branch run/ID for review: the changes that a run kept, as one git commit on
top of the version that it saw. It refuses a run whose changes were made to several versions, as after a refresh.

An export to git follows these rules:
  - It refuses a branch that anyone has amended or added to, or that a token with other read prefixes wrote.
  - With --prefix, a version that also changed something outside it loses its message, author, tenant and run.
  - If it is interrupted, it keeps all but its last 30 seconds' work. It never stops within a batch.
  - If the branch is checked out, its files are updated, and git refuses rather than overwrite local changes or ignored
    files.
  - In the repository that was imported, each import with the same prefix has the imported revision as a parent.
  - Paths that git forbids, and files that git fsck refuses, are listed and skipped. So are files in a submodule's
    place, until an import or "context delete" removes its note. Counters, context and mailboxes are not exported.
  - After a restore, the branch continues with one commit for the restored files. If the branch is newer than the
    backup, import it, and export to another.
  - If the start of the history is no longer kept, begin with --squash. If the branch's tip is older than that, choose
    another with --branch.
  - It downloads nothing, so run "git lfs pull" for content that the repository lacks.
  - Like an import, it ignores GIT_* variables, hooks and your global configuration, apart from safe.directory and what
    a partial clone needs to reach its remote.`,
		Example: "  branchyard export ./out\n  branchyard export ./old --at 12 --path src\n" +
			"  branchyard export --git ./repository\n  branchyard export --git ./repository --run fix-parser",
		Args: cobra.ExactArgs(1),
		RunE: Connected(func(c Call) error {
			history.Prefix = workspacePath(history.Prefix)
			switch {
			case toGit && c.Flags().Changed("run"):
				return exportRun(c, run, history)
			case toGit:
				return exportGit(c, history)
			case history.Squash || c.Flags().Changed("branch") || c.Flags().Changed("run") || c.Flags().Changed("prefix"):
				return UsageError("--squash, --branch, --prefix and --run need --git")
			}
			meter := NewProgress()
			options.At, options.Path = c.version("at"), workspacePath(options.Path)
			options.Progress = func(files int) { meter.Show("exporting: %d files", files) }
			result, err := c.Cluster.ExportDir(c.Context(), c.Operands[0], options)
			meter.End()
			if err != nil {
				return err
			}
			if result.Unnoted != "" {
				Note(c.Command, "the export could not be noted, so importing this folder may need --overwrite: %s", Inert(result.Unnoted))
			}
			return Report(c.Command, result, func(out io.Writer) {
				for _, path := range result.Skipped {
					fmt.Fprintf(out, "skipped %s: git or Branchyard could take it for a file of its own\n", Inert(path))
				}
				fmt.Fprintf(out, "exported %s (%s) of version %d\n", Count(result.Files, "file"), Count(result.Bytes, "byte"), result.Version)
			})
		}),
	}
	command.Flags().StringVar(&options.Path, "path", "", "only this workspace directory or file")
	command.Flags().BoolVar(&toGit, "git", false, "write history into a git repository")
	command.Flags().StringVar(&history.Branch, "branch", gitbridge.DefaultBranch, "the git branch to add to")
	command.Flags().StringVar(&history.Prefix, "prefix", "", "the workspace directory that is the repository's top (default: the root)")
	command.Flags().BoolVar(&history.Squash, "squash", false, "write one git commit for everything new")
	command.Flags().StringVar(&run, "run", "", "export this run's kept changes, by default to the branch run/ID")
	command.MarkFlagsMutuallyExclusive("git", "path")
	return atFlag(command)
}

func exportGit(c Call, options gitbridge.ExportOptions) error {
	meter := NewProgress()
	options.At = c.version("at")
	options.Progress = func(version, last uint64) { meter.Show("exporting: version %d of %d", version, last) }
	result, err := gitbridge.Export(c.Context(), c.Cluster, c.Operands[0], options)
	meter.End()
	if err != nil {
		return err
	}
	return reportExport(c, result)
}

func exportRun(c Call, run string, history gitbridge.ExportOptions) error {
	if run == "" || c.version("at") != nil {
		return UsageError("--run takes a run's id, and no --at: the branch starts at the version that the run saw")
	}
	options := gitbridge.ReviewOptions{Run: run, Squash: history.Squash, Prefix: history.Prefix}
	if c.Flags().Changed("branch") {
		options.Branch = history.Branch
	}
	result, err := gitbridge.ExportRun(c.Context(), c.Cluster, c.Operands[0], options)
	if err != nil {
		return err
	}
	return reportExport(c, result)
}

func reportExport(c Call, result *gitbridge.ExportReport) error {
	return Report(c.Command, result, func(out io.Writer) {
		for _, path := range result.Skipped {
			fmt.Fprintf(out, "skipped %s: git does not allow that path, or has a submodule there\n", Inert(path))
		}
		fmt.Fprintf(out, "added %s to branch %s, up to version %d\n", Count(result.Commits, "commit"), result.Branch, result.Version)
	})
}
