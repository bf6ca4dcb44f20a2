package hosttest

import (
	"os"
	"path"
	"slices"
	"syscall"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// Main is the first call of a test binary that makes sandboxes. It does the launcher's job if it was started for that, and
// gives way to the real program if it was started in a sandbox in place of one. Otherwise it returns.
func Main() {
	confine.Main()
	if name := path.Base(os.Args[0]); slices.Contains(confine.StandIns, name) {
		program, err := confine.RealProgram(name)
		if err == nil {
			err = syscall.Exec(program, os.Args, os.Environ())
		}
		panic(err)
	}
}
