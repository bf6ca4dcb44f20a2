// Package clients is the last part of package early. It runs the commands that need only a client.
package clients

import (
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/internal/cli"
	_ "github.com/branchyard/branchyard/internal/early/git" // runs first
)

func init() {
	root, args := cli.NewRoot(), os.Args[1:]
	if len(args) > 0 && slices.ContainsFunc(root.Commands(), func(c *cobra.Command) bool { return c.Name() == args[0] }) {
		// This goroutine is tied to its thread until main starts, which would make each switch to it a wake-up.
		go func() { os.Exit(cli.Main(root, args)) }()
		select {}
	}
}
