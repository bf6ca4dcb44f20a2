// Command branchyard is the client, and every kind of node.
package main

import (
	"os"
	"path"

	"github.com/branchyard/branchyard/internal/cli"
	"github.com/branchyard/branchyard/internal/cli/operate"
	"github.com/branchyard/branchyard/internal/gitshim"
	_ "github.com/branchyard/branchyard/internal/reexec/shims" // does the small jobs before other packages start
)

func main() {
	if path.Base(os.Args[0]) == "git" {
		os.Exit(gitshim.Main(os.Args[1:]))
	}
	os.Exit(cli.Main(operate.NewRoot(), os.Args[1:]))
}
