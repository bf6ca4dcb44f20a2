package cli

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/merge"
)

func newDiff() *cobra.Command {
	request := &api.DiffRequest{}
	var namesOnly bool
	command := &cobra.Command{
		Use:     "diff (ID | --version V)",
		Short:   "Show what a run committed, or the changes that it kept",
		Example: "  branchyard diff fix-parser\n  branchyard diff --version 12 --names",
		Args:    cobra.MaximumNArgs(1),
		RunE: connected(func(c call) error {
			if request.Id = c.arg(0); (request.Id == "") == (request.Version == 0) {
				return usageError("name one run, or give --version")
			}
			out := bufio.NewWriter(c.OutOrStdout())
			files := []map[string]any{}
			err := c.cluster.Diff(c.ctx, request, func(diff *api.FileDiff) error {
				switch {
				case wantsJSON(c.Command):
					file := map[string]any{"path": diff.Path, "kind": diffKind(diff)}
					if !namesOnly {
						var patch bytes.Buffer
						printPatch(&patch, diff)
						withContent(file, "patch", patch.Bytes())
					}
					files = append(files, file)
				case namesOnly:
					fmt.Fprintf(out, "%-6s %s\n", diffKind(diff), inert(diff.Path))
				default:
					printPatch(out, diff)
				}
				return nil
			})
			if err != nil {
				return err
			}
			if wantsJSON(c.Command) {
				return printJSON(c.Command, map[string]any{"files": files})
			}
			return out.Flush()
		}),
	}
	command.Flags().Uint64Var(&request.Version, "version", 0, "show this commit")
	command.Flags().BoolVar(&namesOnly, "names", false, "list only the changed paths")
	return command
}

func diffKind(diff *api.FileDiff) string {
	switch {
	case diff.Before == nil:
		return "add"
	case diff.After == nil:
		return "delete"
	}
	return "modify"
}

// printPatch writes one file's change in the form that `git apply` reads.
func printPatch(out io.Writer, diff *api.FileDiff) {
	path, _ := api.UnquotePath(diff.Path) // the gateway quoted it
	before, after := inert("a/"+path), inert("b/"+path)
	fmt.Fprintf(out, "diff --git %s %s\n", before, after)
	switch oldMode, newMode := patchMode(diff.Before), patchMode(diff.After); {
	case diff.Before == nil:
		fmt.Fprintf(out, "new file mode %o\n", newMode)
		before = "/dev/null"
	case diff.After == nil:
		fmt.Fprintf(out, "deleted file mode %o\n", oldMode)
		after = "/dev/null"
	case oldMode != newMode:
		fmt.Fprintf(out, "old mode %o\nnew mode %o\n", oldMode, newMode)
	}
	switch oldData, newData := diff.Before.GetData(), diff.After.GetData(); {
	case diff.DataOmitted:
		fmt.Fprintf(out, "Files %s and %s are too large to compare\n", before, after)
	case bytes.Equal(oldData, newData):
	case bytes.IndexByte(oldData, 0) >= 0 || bytes.IndexByte(newData, 0) >= 0:
		fmt.Fprintf(out, "Binary files %s and %s differ\n", before, after)
	default:
		fmt.Fprint(out, merge.Unified(before, after, oldData, newData))
	}
}

func patchMode(file *api.File) uint32 {
	mode := file.GetEntry().GetMode()
	if mode&syscall.S_IFMT == syscall.S_IFLNK {
		return syscall.S_IFLNK
	}
	return mode
}
