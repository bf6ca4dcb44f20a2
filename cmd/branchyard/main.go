// Command branchyard is the client, and every kind of node.
package main

import (
	"os"

	"github.com/branchyard/branchyard/internal/cli"
	"github.com/branchyard/branchyard/internal/cli/operate"
	_ "github.com/branchyard/branchyard/internal/reexec/shims" // does the small jobs before other packages start
	"github.com/branchyard/branchyard/internal/worker/sandbox/buildcache"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

func main() {
	if os.Args[0] == confine.GoCacheProgram {
		os.Exit(buildcache.GoProgramMain(os.Args[1:]))
	}
	os.Exit(cli.Main(operate.NewRoot(), os.Args[1:]))
}
