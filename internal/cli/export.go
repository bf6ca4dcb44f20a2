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
Importing the folder later lands only what was changed in it.

With --git, add the history that a branch of the git repository in DIR lacks: one git commit for each
version that changed a file, or one for all with --squash. The repository is created if need be.

With --git and --run, make the branch run/ID for review: the changes that a run kept, as one git commit on
top of the version that it saw.`,
		Example: "  branchyard export ./out\n  branchyard export ./old --at 12 --path src\n" +
			"  branchyard export --git ./repository\n  branchyard export --git ./repository --run fix-parser",
		Args: cobra.ExactArgs(1),
		RunE: Connected(func(c Call) error {
			switch {
			case toGit && c.Flags().Changed("run"):
				return exportRun(c, run, history)
			case toGit:
				return exportGit(c, history)
			case history.Squash || c.Flags().Changed("branch") || c.Flags().Changed("run"):
				return UsageError("--squash, --branch and --run need --git")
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
				Note(c.Command, "the export could not be noted, so importing this folder would undo any later commit: %s", Inert(result.Unnoted))
			}
			return Report(c.Command, result, func(out io.Writer) {
				for _, path := range result.Skipped {
					fmt.Fprintf(out, "skipped %s: git could take it for a file of its own\n", Inert(path))
				}
				fmt.Fprintf(out, "exported %s (%s) of version %d\n", Count(result.Files, "file"), Count(result.Bytes, "byte"), result.Version)
			})
		}),
	}
	command.Flags().StringVar(&options.Path, "path", "", "only this workspace directory or file")
	command.Flags().BoolVar(&toGit, "git", false, "write history into a git repository")
	command.Flags().StringVar(&history.Branch, "branch", gitbridge.DefaultBranch, "the git branch to add to")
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
	options := gitbridge.ReviewOptions{Run: run, Squash: history.Squash}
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
