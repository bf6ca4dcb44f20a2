package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/client"
)

func newExport() *cobra.Command {
	var options client.ExportOptions
	command := &cobra.Command{
		Use:     "export DIR",
		Short:   "Write one snapshot's files into a folder",
		Long:    "Write one snapshot's files into a folder. Files of the same names are replaced, and others are left.",
		Example: "  branchyard export ./out\n  branchyard export ./old --at 12 --path src",
		Args:    cobra.ExactArgs(1),
		RunE: connected(func(c call) error {
			meter := newProgress()
			options.At, options.Path = c.version("at"), workspacePath(options.Path)
			options.Progress = func(files int) { meter.show("exporting: %d files", files) }
			result, err := c.cluster.ExportDir(c.ctx, c.args[0], options)
			meter.end()
			if err != nil {
				return err
			}
			return report(c.Command, result, func(out io.Writer) {
				fmt.Fprintf(out, "exported %s (%s) of version %d\n", count(result.Files, "file"), count(result.Bytes, "byte"), result.Version)
			})
		}),
	}
	command.Flags().StringVar(&options.Path, "path", "", "only this workspace directory or file")
	return atFlag(command)
}
