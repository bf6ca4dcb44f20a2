// Command branchyard is the client, and every kind of node.
package main

import (
	"os"

	"github.com/branchyard/branchyard/internal/cli"
	"github.com/branchyard/branchyard/internal/sandbox"
	"github.com/branchyard/branchyard/internal/script"
)

func main() {
	sandbox.Main()
	if len(os.Args) == 2 && os.Args[1] == script.Command {
		os.Exit(script.Main())
	}
	os.Exit(cli.Main(os.Args[1:]))
}
