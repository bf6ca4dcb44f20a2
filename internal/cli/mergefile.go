package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/merge/policy"
)

type mergeFileOptions struct {
	name, policyFile string
	write            bool
}

func newMergeFile() *cobra.Command {
	var options mergeFileOptions
	command := &cobra.Command{
		Use:   "merge-file --as NAME BASE OURS THEIRS",
		Short: "Merge three local files with the cluster's own code",
		Long: `Merge the changes from BASE to OURS and from BASE to THEIRS, and print the result. No cluster is needed.
The rule is the one that "policy suggest" gives a file called NAME, or else "lines".

It judges only that file, and runs no check. To have git use it, and leave the usual markers after a conflict:

  git config merge.branchyard.driver \
    'branchyard merge-file --write --as %P %O %A %B || { git merge-file %A %O %B; exit 1; }'
  printf '%s merge=branchyard\n' CHANGELOG.md package.json package-lock.json >> .gitattributes

A file can then conflict and have no markers, if its lines merge but its entries do not. Regenerate it.

Exit codes: 0 merged, 1 a conflict, 2 wrong usage or a file that cannot be read.`,
		Example: "  branchyard merge-file --as Cargo.lock base.lock ours.lock theirs.lock\n" +
			"  git config merge.branchyard.driver 'branchyard merge-file --write --as %P %O %A %B'",
		Args: cobra.ExactArgs(3),
		RunE: options.run,
	}
	command.Flags().StringVar(&options.name, "as", "", "the file's `NAME` or path, which picks the rule")
	command.Flags().StringVar(&options.policyFile, "policy", "", "take the rule from this policy `FILE` instead")
	command.Flags().BoolVar(&options.write, "write", false, "put the result in OURS instead of printing it; a conflict leaves OURS as it is")
	_ = command.MarkFlagRequired("as")
	return command
}

func (o *mergeFileOptions) run(command *cobra.Command, files []string) error {
	rule, err := o.rule()
	if err != nil {
		return UsageError("%w", err)
	}
	var contents [3][]byte
	for i, file := range files {
		if contents[i], err = readWithinLimit(file, limits.FileSize); err != nil {
			return UsageError("%w", err)
		}
	}
	result := map[string]any{"rule": rule.Kind, "format": rule.Format}
	merged, conflict := merge.Files(rule, contents[0], contents[1], contents[2])
	if result["merged"] = conflict == nil; conflict != nil {
		result["conflict"] = conflict.Error()
		err = fmt.Errorf("conflict in %s under the rule %s: %s", Inert(o.name), cmp.Or(rule.Kind, "none"), Inert(conflict.Error()))
	} else if withContent(result, "content", merged); o.write {
		var ours string
		if ours, err = filepath.EvalSymlinks(files[1]); err == nil {
			err = renameio.WriteFile(ours, merged, 0o666, renameio.WithTempDir(filepath.Dir(ours)))
		}
		if err != nil {
			return UsageError("%w", err)
		}
	} else if !WantsJSON(command) {
		_, err = command.OutOrStdout().Write(merged)
	}
	if WantsJSON(command) {
		err = errors.Join(err, PrintJSON(command, result))
	}
	return err
}

func (o *mergeFileOptions) rule() (merge.Rule, error) {
	if o.policyFile == "" {
		return cmp.Or(policy.Suggest(o.name), merge.Rule{Kind: merge.Lines}), nil
	}
	text, err := readWithinLimit(o.policyFile, limits.PolicySize)
	if err != nil {
		return merge.Rule{}, err
	}
	parsed, err := policy.Parse(string(text))
	if err != nil {
		return merge.Rule{}, fmt.Errorf("%s: %w", o.policyFile, err)
	}
	return parsed.Lookup(o.name).Rule, nil
}

func readWithinLimit(path string, limit int64) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if err := limits.Check("the size of "+path, info.Size(), limit); err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}
