package cli

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cli/gitbridge"
	"github.com/branchyard/branchyard/internal/workspace/patch"
)

func newDiff() *cobra.Command {
	request := &api.DiffRequest{Values: true}
	var namesOnly, binary bool
	command := &cobra.Command{
		Use:   "diff (ID | --version V)",
		Short: "Show what a run committed, or the changes that it kept",
		Long: `Show what a run committed, or the changes that it kept. In a file or a pipe the result is a patch that
git apply takes, binary and large files included.`,
		Example: "  branchyard diff fix-parser\n  branchyard diff fix-parser | git apply\n" +
			"  branchyard diff --version 12 --names",
		Args: cobra.MaximumNArgs(1),
		RunE: Connected(func(c Call) error {
			if request.Id = c.arg(0); (request.Id == "") == (request.Version == 0) {
				return UsageError("name one run, or give --version")
			}
			if !c.Flags().Changed("binary") {
				binary = !WantsJSON(c.Command) && !term.IsTerminal(int(os.Stdout.Fd()))
			}
			request.Whole = binary && !namesOnly
			out := bufio.NewWriter(c.OutOrStdout())
			files, values := []map[string]any{}, []map[string]any{}
			endings := gitbridge.NewLineEndings(c.Context(), c.Cluster)
			defer endings.Close()
			err := c.Cluster.Diff(c.Context(), request, func(diff *api.FileDiff) error {
				write := func(to io.Writer) { patch.Write(to, diff) }
				if request.Whole {
					cleaned, err := endings.Clean(c.Context(), diff)
					if err != nil {
						return err
					}
					write = func(to io.Writer) { patch.WriteCleaned(to, diff, cleaned) }
				}
				switch value := diff.Value; {
				case value != nil && WantsJSON(c.Command):
					values = append(values, withContent(map[string]any{"key": value.Key, "kind": value.Kind, "amount": value.Amount}, "value", value.Value))
				case value != nil && namesOnly:
					fmt.Fprintf(out, "%-6s %s\n", value.Kind, Inert(value.Key))
				case WantsJSON(c.Command):
					file := map[string]any{"path": diff.Path, "kind": patch.Kind(diff)}
					if !namesOnly {
						var text bytes.Buffer
						write(&text)
						withContent(file, "patch", text.Bytes())
					}
					files = append(files, file)
				case namesOnly:
					fmt.Fprintf(out, "%-6s %s\n", patch.Kind(diff), Inert(diff.Path))
				default:
					write(out)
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
	command.Flags().BoolVar(&binary, "binary", false,
		"include binary and large files (the default, but for a terminal or --json)")
	return command
}
