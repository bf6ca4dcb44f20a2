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
		RunE: connected(func(c call) error {
			dir := workspacePath(c.arg(0))
			listing, err := c.cluster.List(c.ctx, dir, c.version("at"))
			if err != nil {
				return err
			}
			if wantsJSON(c.Command) {
				entries := make([]map[string]any, len(listing.Entries))
				for i, entry := range listing.Entries {
					entries[i] = fields(entry)
					entries[i]["name"], entries[i]["type"] = api.QuotePath(baseName(entry)), entryType(entry)
				}
				return printJSON(c.Command, map[string]any{"version": listing.Version, "entries": entries})
			}
			return report(c.Command, nil, func(out io.Writer) {
				for _, entry := range listing.Entries {
					name := baseName(entry)
					if entryType(entry) == "dir" {
						name += "/"
					}
					if long {
						row(out, entryType(entry), fmt.Sprintf("%03o", entry.Mode&0o777), entry.Size, fmt.Sprint("v", entry.Version), name)
					} else {
						row(out, name)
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
		RunE: connected(func(c call) error {
			file := workspacePath(c.args[0])
			if !wantsJSON(c.Command) {
				return c.cluster.Cat(c.ctx, file, c.version("at"), c.OutOrStdout())
			}
			content, err := c.cluster.ReadFile(c.ctx, file, c.version("at"))
			if err != nil {
				return err
			}
			return printJSON(c.Command, withContent(map[string]any{"path": api.QuotePath(file)}, "content", content))
		}),
	})
}
