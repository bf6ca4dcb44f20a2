package cli

import (
	"fmt"
	"io"
	"path"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/api"
)

func newLs() *cobra.Command {
	var long bool
	command := &cobra.Command{
		Use:     "ls [PATH]",
		Short:   "List a directory",
		Example: "  branchyard ls src -l\n  branchyard ls --at 12 --json",
		Args:    cobra.MaximumNArgs(1),
		RunE: Connected(func(c Call) error {
			dir := workspacePath(c.arg(0))
			listing, err := c.Cluster.List(c.Context(), dir, c.version("at"))
			if err != nil {
				return err
			}
			if WantsJSON(c.Command) {
				entries := make([]map[string]any, len(listing.Entries))
				for i, entry := range listing.Entries {
					entries[i] = Fields(entry)
					entries[i]["name"], entries[i]["type"] = api.QuotePath(baseName(entry)), entryType(entry)
				}
				return PrintJSON(c.Command, map[string]any{"version": listing.Version, "entries": entries})
			}
			return Report(c.Command, nil, func(out io.Writer) {
				for _, entry := range listing.Entries {
					name := baseName(entry)
					if entryType(entry) == "dir" {
						name += "/"
					}
					if long {
						Row(out, entryType(entry), fmt.Sprintf("%03o", entry.Mode&0o777), entry.Size, fmt.Sprint("v", entry.Version), name)
					} else {
						Row(out, name)
					}
				}
			})
		}),
	}
	command.Flags().BoolVarP(&long, "long", "l", false, "show type, permissions, size and the version that last changed each")
	return atFlag(command)
}

func baseName(entry *api.Entry) string {
	name, _ := api.UnquotePath(entry.Path) // the gateway quoted it
	return path.Base(name)
}

func entryType(entry *api.Entry) string {
	switch entry.Mode & syscall.S_IFMT {
	case syscall.S_IFDIR:
		return "dir"
	case syscall.S_IFLNK:
		return "link"
	}
	return "file"
}

func newCat() *cobra.Command {
	return atFlag(&cobra.Command{
		Use:     "cat PATH",
		Short:   "Print a file, or a link's target",
		Example: "  branchyard cat NEWS --at 12",
		Args:    cobra.ExactArgs(1),
		RunE: Connected(func(c Call) error {
			file := workspacePath(c.Operands[0])
			if !WantsJSON(c.Command) {
				return c.Cluster.Cat(c.Context(), file, c.version("at"), c.OutOrStdout())
			}
			content, err := c.Cluster.ReadFile(c.Context(), file, c.version("at"))
			if err != nil {
				return err
			}
			return PrintJSON(c.Command, withContent(map[string]any{"path": api.QuotePath(file)}, "content", content))
		}),
	})
}
