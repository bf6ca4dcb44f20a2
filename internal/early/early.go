// Package early runs the binary's small jobs before the rest of it has been initialised.
//
// The launcher, each sandbox's init and each scripted agent are this same binary, and need none of the
// storage, metrics or command-line libraries whose initialisers run before main. Go initialises a package
// as soon as its imports are ready, in order of import path. This one imports little, so it comes before
// those libraries, and exits before they cost any time or memory. Importing it is all that main has to do.
package early

import (
	"os"

	_ "github.com/branchyard/branchyard/internal/early/sandboxes" // runs first
	"github.com/branchyard/branchyard/internal/script"
)

func init() {
	if len(os.Args) == 2 && os.Args[1] == script.Command {
		os.Exit(script.Main())
	}
}
