package cli

import (
	"cmp"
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
	var dropped string
	command := &cobra.Command{
		Use:   "import DIR",
		Short: "Commit a folder's files to the workspace",
		Long: `Commit a folder's files, permissions and symbolic links as one version, which no reader sees half of.
Whatever a workspace cannot hold is skipped and listed. If other commits change any of its files
meanwhile, nothing is imported, and each of those files is named.

Of a folder that you have exported or imported before, only what was changed in it since is imported. Files that commits
have changed are skipped and listed, or are conflicts if you changed them too. Any other folder, even a copy of such a
one, can fill an empty directory, or add files that the history shows to be new. If it differs in any other way, nothing is
imported, and those files are named. --overwrite imports all of a folder, though that undoes commits.

From a git repository it takes the tracked files at a revision. A later import merges a revision into the
workspace, from their merge base and under the merge rules. If any file conflicts, nothing is imported.
From a folder inside a repository it leaves out what git ignores.

A repository's import differs from git merge in these ways:
  - If both sides changed a file's content differently, it merges only under its rule, whose check must pass, or with
    --merge-lines. The trailer Merged-With names the commits that last changed such a file.
  - If both sides changed a project's manifests and lockfile, and any of those has a check, they conflict.
  - Adding the same line on both sides under the rules append and changelog is a conflict, and so is an equal change to
    a count. A copy of one change is none, if it leaves the files equal: the revision has an export or a review of that
    run, or is an amended, rebased or squashed copy of an imported one. The revision's own commits must show that, by their
    trailers, by git's record, or by one that has just the same patch, with more in it than counts and logs.
  - A copy of an export, as a rebase makes, does not bring back what later commits took back. If it has been amended so
    that it might, the import is refused.
  - Edits do not follow a renamed file, nor new files a renamed directory.
  - With no commit in common, only new and equal files merge. If the merge base is in doubt, as in a shallow clone, the
    import is refused. Fetch more, or give --base.
After a revert of an import, or a rollback with --base NEWER --rev OLDER, importing that revision or a later one brings
its changes back. So it is with the commits under a --base whose changes the workspace lacks.
Unless you chose the id, an import that only loses a race merges again, and first reserves the paths that it lost, or
after three losses the whole directory. One that needs a check has six tries, which reserve nothing.
The import has the messages of the revision's newest 64 commits, unless you give one, and the newest one's author.

Only the operator's import brings the repository's history, newest first, and only the operator may remove it. Each
import adds to it, a tag stays until it is removed, revert leaves it, and backup covers it. None comes from a partial
clone or a SHA-256 repository, with --prefix, as a tenant with prefixes, with a --base that was never imported, or with
a revision that descends from an export. Merge bases and submodules' commits are kept as notes, in context keys that
begin with "git-". Only a tenant that may read and write a path may change the note about it.

A folder's files are not merged. To replace one that never stops changing, pause its writers' tenants first. A folder's
record follows a rename. It ends when another user exports to the folder or lands a change from it, or when the
workspace is restored from a backup that is older than the record. After retain or a restore, no file can be shown to be new.`,
		Example: "  branchyard import ./project\n  branchyard import ./docs --prefix docs --delete\n  branchyard import ./repository --rev v1.2",
		Args:    cobra.ExactArgs(1),
		RunE: Connected(func(c Call) error {
			meter := NewProgress()
			options.Prefix = workspacePath(options.Prefix)
			options.Base, options.Drop = cmp.Or(dropped, options.Base), dropped != ""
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
			case options.Revision != "" || options.Base != "" || options.MergeLines || options.AcceptLostRuns:
				return UsageError("--rev, --base, --drop, --merge-lines and --accept-lost-runs need the top of a git repository")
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
	flags.BoolVar(&options.Overwrite, "overwrite", false, "import all of a folder, though that undoes commits")
	flags.StringVar(&options.Tenant, "tenant", "", "the tenant to import as (default: the token's)")
	flags.StringVar(&options.ID, "id", "", "the import's run id")
	flags.StringVarP(&options.Message, "message", "m", "", "the commit message")
	flags.StringVar(&options.Revision, "rev", "", "the git revision to import (default HEAD)")
	flags.StringVar(&options.Base, "base", "", "merge from this git revision, in place of the merge base")
	flags.StringVar(&dropped, "drop", "", "undo people's commits up to this one that a forced push has dropped, and keep those of runs")
	flags.BoolVar(&options.MergeLines, "merge-lines", false, "merge files that have no rule line by line, as git would")
	flags.BoolVar(&options.NoHistory, "no-history", false, "bring none of the repository's commits, and remove those that earlier imports brought")
	flags.BoolVar(&options.AcceptLostRuns, "accept-lost-runs", false, "take the commits and reviews of runs that a restore or retain has forgotten")
	flags.BoolVar(&asFolder, "no-git", false, "import a git repository's working files, tracked, untracked or ignored")
	command.MarkFlagsMutuallyExclusive("base", "drop")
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
		Note(c.Command, "the import could not be noted, so the folder's next one may need --overwrite: %s", Inert(result.Unnoted))
	}
	if result.Receipt.GetOutcome() != api.Committed {
		if result.Unrecorded {
			defer Note(c.Command, "those files differ, and there is no record of what this folder was given, so importing them could undo commits. "+
				"Export to a new folder and make the edits there, or give --overwrite to import all of this one")
		} else if result.Outdated {
			defer Note(c.Command, "commits have changed those files since the version that the folder has, and its own differ too. "+
				"Export them again and redo the edits, or give --overwrite to undo every commit since")
		}
		return conclude(c, result.Receipt)
	}
	object := Fields(result.ImportResult)
	object["version"], object["skipped"] = result.Receipt.Version, append([]client.Skipped{}, result.Skipped...)
	object["repeated"] = result.Repeated
	return Report(c.Command, object, func(out io.Writer) {
		for _, skipped := range result.Skipped {
			fmt.Fprintf(out, "skipped %s: %s\n", Inert(skipped.Path), skipped.Reason)
		}
		fmt.Fprintf(out, "imported %s (%s) as version %d; %d unchanged, %d deleted, %d skipped\n",
			Count(result.Written, "file"), Count(result.Bytes, "byte"), result.Receipt.Version, result.Unchanged, result.Deleted, len(result.Skipped))
	})
}
