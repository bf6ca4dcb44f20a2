// Package operate holds the commands that run a cluster, look after it or prove it. They need the servers' code.
package operate

import (
	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/internal/cli"
)

// NewRoot returns the whole command line.
func NewRoot() *cobra.Command {
	root := cli.NewRoot()
	cli.AddGroup(root, "Clusters", newDemo(), newUp(), newDown(), newStatus(), newNode(), newInit(), newServe(), newRetain(), newRotate(), newDoctor())
	cli.AddGroup(root, "Proof", newVerify(), newBackup(), newArchive(), newRestore(), newBench(), newChaos())
	return root
}
