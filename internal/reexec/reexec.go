// Package reexec does the binary's small jobs: a worker starts it again as the launcher, and in a sandbox it is a
// scripted agent.
//
// Those need none of the storage, metrics or command-line libraries whose initialisers run before main. Go initialises a
// package as soon as its imports are ready, in order of import path. This one imports little, so it comes before
// those libraries, and exits before they cost any time or memory.
package reexec

import (
	"os"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

func init() {
	confine.Main()
	if len(os.Args) == 2 && os.Args[1] == script.Command {
		os.Exit(script.Main())
	}
}
