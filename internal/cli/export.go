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
	command := &cobra.Command{
		Use:   "export DIR",
		Short: "Write one snapshot's files into a folder, or the history into git",
		Long: `Write one snapshot's files into a folder. Files of the same names are replaced, and others are left.

With --git, add the history that a branch of the git repository in DIR lacks: one git commit for each
version that changed a file, or one for all with --squash. The repository is created if need be.`,
		Example: "  branchyard export ./out\n  branchyard export ./old --at 12 --path src\n  branchyard export --git ./repository",
		Args:    cobra.ExactArgs(1),
		RunE: Connected(func(c Call) error {
			if toGit {
				return exportGit(c, history)
			} else if history.Squash || c.Flags().Changed("branch") {
				return UsageError("--squash and --branch need --git")
			}
			meter := NewProgress()
			options.At, options.Path = c.version("at"), workspacePath(options.Path)
			options.Progress = func(files int) { meter.Show("exporting: %d files", files) }
			result, err := c.Cluster.ExportDir(c.Context(), c.Operands[0], options)
			meter.End()
			if err != nil {
				return err
			}
			return Report(c.Command, result, func(out io.Writer) {
				fmt.Fprintf(out, "exported %s (%s) of version %d\n", Count(result.Files, "file"), Count(result.Bytes, "byte"), result.Version)
			})
		}),
	}
	command.Flags().StringVar(&options.Path, "path", "", "only this workspace directory or file")
	command.Flags().BoolVar(&toGit, "git", false, "write history into a git repository")
	command.Flags().StringVar(&history.Branch, "branch", gitbridge.DefaultBranch, "the git branch to add to")
	command.Flags().BoolVar(&history.Squash, "squash", false, "write one git commit for everything new")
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
	return Report(c.Command, result, func(out io.Writer) {
		for _, path := range result.Skipped {
			fmt.Fprintf(out, "skipped %s: git does not allow that path, or has a submodule there\n", Inert(path))
		}
		fmt.Fprintf(out, "added %s to branch %s, up to version %d\n", Count(result.Commits, "commit"), result.Branch, result.Version)
	})
}
