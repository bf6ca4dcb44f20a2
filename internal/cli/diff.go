package cli

import (
	"bufio"
	"bytes"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/patch"
)

func newDiff() *cobra.Command {
	request := &api.DiffRequest{Values: true}
	var namesOnly bool
	command := &cobra.Command{
		Use:     "diff (ID | --version V)",
		Short:   "Show what a run committed, or the changes that it kept",
		Example: "  branchyard diff fix-parser\n  branchyard diff --version 12 --names",
		Args:    cobra.MaximumNArgs(1),
		RunE: Connected(func(c Call) error {
			if request.Id = c.arg(0); (request.Id == "") == (request.Version == 0) {
				return UsageError("name one run, or give --version")
			}
			out := bufio.NewWriter(c.OutOrStdout())
			files, values := []map[string]any{}, []map[string]any{}
			err := c.Cluster.Diff(c.Context(), request, func(diff *api.FileDiff) error {
				switch value := diff.Value; {
				case value != nil && WantsJSON(c.Command):
					values = append(values, withContent(map[string]any{"key": value.Key, "kind": value.Kind, "amount": value.Amount}, "value", value.Value))
				case value != nil && namesOnly:
					fmt.Fprintf(out, "%-6s %s\n", value.Kind, Inert(value.Key))
				case WantsJSON(c.Command):
					file := map[string]any{"path": diff.Path, "kind": patch.Kind(diff)}
					if !namesOnly {
						var text bytes.Buffer
						patch.Write(&text, diff)
						withContent(file, "patch", text.Bytes())
					}
					files = append(files, file)
				case namesOnly:
					fmt.Fprintf(out, "%-6s %s\n", patch.Kind(diff), Inert(diff.Path))
				default:
					patch.Write(out, diff)
				}
				return nil
			})
			if err != nil {
				return err
			}
			if WantsJSON(c.Command) {
				return PrintJSON(c.Command, map[string]any{"files": files, "values": values})
			}
			return out.Flush()
		}),
	}
	command.Flags().Uint64Var(&request.Version, "version", 0, "show this commit")
	command.Flags().BoolVar(&namesOnly, "names", false, "list only the changed paths")
	return command
}
