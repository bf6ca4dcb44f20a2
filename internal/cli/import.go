package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/cli/gitbridge"
	"github.com/branchyard/branchyard/internal/cli/storedhistory"
)

func newImport() *cobra.Command {
	var options gitbridge.ImportOptions
	var asFolder bool
	command := &cobra.Command{
		Use:   "import DIR",
		Short: "Commit a folder's files to the workspace",
		Long: `Commit a folder's files, permissions and symbolic links as one version, which no reader sees half of.
Whatever a workspace cannot hold is skipped and listed. If other commits change any of its files
meanwhile, nothing is imported, and each of those files is named.

Of a folder that you exported, only what was changed in it is imported. Files that commits have changed since
are skipped and listed, or are conflicts if you changed them too.

From a git repository it takes the tracked files at a revision. A later import merges a revision into the
workspace, from their merge base and under the merge rules. If any file conflicts, nothing is imported.
From a folder inside a repository it leaves out what git ignores.`,
		Example: "  branchyard import ./project\n  branchyard import ./docs --prefix docs --delete\n  branchyard import ./repository --rev v1.2",
		Args:    cobra.ExactArgs(1),
		RunE: Connected(func(c Call) error {
			meter := NewProgress()
			options.Prefix = workspacePath(options.Prefix)
			options.Progress = func(done, total int) { meter.Show("importing: %d of %d files", done, total) }
			var result *client.ImportReport
			var err error
			switch fromGit := !asFolder && gitbridge.IsRepository(c.Operands[0]); {
			case fromGit && options.Delete:
				return UsageError("--delete is for folders: a revision's deletions are always imported")
			case fromGit && options.Overwrite:
				return UsageError("--overwrite is for folders: a revision is always merged")
			case fromGit:
				result, err = gitbridge.Import(c.Context(), c.Cluster, c.Operands[0], options)
			case options.Revision != "" || options.Base != "" || options.MergeLines:
				return UsageError("--rev, --base and --merge-lines need the top of a git repository")
			default:
				result, err = importFolder(c, options, asFolder)
			}
			meter.End()
			if err != nil {
				return err
			}
			return reportImport(c, result)
		}),
	}
	flags := command.Flags()
	flags.StringVar(&options.Prefix, "prefix", "", "the workspace directory to import into (default: the root)")
	flags.BoolVar(&options.Delete, "delete", false, "also remove the files there that the folder lacks")
	flags.BoolVar(&options.Overwrite, "overwrite", false, "import all of an exported folder, though that undoes the commits since")
	flags.StringVar(&options.Tenant, "tenant", "", "the tenant to import as (default: the token's)")
	flags.StringVar(&options.ID, "id", "", "the import's run id")
	flags.StringVarP(&options.Message, "message", "m", "", "the commit message")
	flags.StringVar(&options.Revision, "rev", "", "the git revision to import (default HEAD)")
	flags.StringVar(&options.Base, "base", "", "merge from this git revision, in place of the merge base")
	flags.BoolVar(&options.MergeLines, "merge-lines", false, "merge files that have no rule line by line, as git would")
	flags.BoolVar(&options.NoHistory, "no-history", false, "bring none of the repository's commits, and remove those that earlier imports brought")
	flags.BoolVar(&asFolder, "no-git", false, "import a git repository's working files, tracked, untracked or ignored")
	return command
}

func importFolder(c Call, options gitbridge.ImportOptions, withIgnored bool) (_ *client.ImportReport, err error) {
	if !withIgnored {
		if options.Ignored, err = gitbridge.Ignored(c.Context(), c.Operands[0]); err != nil {
			return nil, fmt.Errorf("cannot tell which files git ignores there (--no-git takes them all): %w", err)
		}
	}
	if options.NoHistory {
		if err := storedhistory.Remove(c.Context(), c.Cluster); err != nil {
			return nil, err
		}
	}
	return c.Cluster.ImportDir(c.Context(), c.Operands[0], options.ImportOptions)
}

func reportImport(c Call, result *client.ImportReport) error {
	if result.Repeated {
		Note(c.Command, "nothing was imported now: this is the result of the earlier import with the id %s", Inert(result.Receipt.Id))
	}
	if result.Unnoted != "" {
		Note(c.Command, "the import could not be noted, so export the folder again before you edit it: %s", Inert(result.Unnoted))
	}
	if result.Receipt.GetOutcome() != api.Committed {
		if result.Outdated {
			defer Note(c.Command, "those files have changed both in the folder and in the workspace since it was exported. "+
				"Export them again and redo the edits, or give --overwrite to undo every commit since")
		}
		return conclude(c, result.Receipt)
	}
	object := Fields(result.ImportResult)
	object["version"], object["skipped"] = result.Receipt.Version, append([]client.Skipped{}, result.Skipped...)
	return Report(c.Command, object, func(out io.Writer) {
		for _, skipped := range result.Skipped {
			fmt.Fprintf(out, "skipped %s: %s\n", Inert(skipped.Path), skipped.Reason)
		}
		fmt.Fprintf(out, "imported %s (%s) as version %d; %d unchanged, %d deleted, %d skipped\n",
			Count(result.Written, "file"), Count(result.Bytes, "byte"), result.Receipt.Version, result.Unchanged, result.Deleted, len(result.Skipped))
	})
}
