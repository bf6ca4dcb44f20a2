// Package shims is the part of package reexec that stands in for other programs, which in a sandbox are links to this
// binary, and that supervises an open branch. It stands apart because what it imports would add a third
// to every scripted agent's start.
package shims

import (
	"os"
	"path"

	_ "github.com/branchyard/branchyard/internal/reexec" // runs first
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
	"github.com/branchyard/branchyard/internal/worker/sandbox/filecall"
	"github.com/branchyard/branchyard/internal/worker/sandbox/gitshim"
	"github.com/branchyard/branchyard/internal/worker/sandbox/gotool"
	"github.com/branchyard/branchyard/internal/worker/sandbox/searchshim"
	"github.com/branchyard/branchyard/internal/worker/sandbox/supervisor"
)

func init() {
	switch program := path.Base(os.Args[0]); {
	case searchshim.StandsInFor(program):
		os.Exit(searchshim.Main(program, os.Args[1:]))
	case gitshim.StandsInFor(program):
		os.Exit(gitshim.Main(program, os.Args[1:]))
	case len(os.Args) == 5 && os.Args[1] == filecall.Command:
		os.Exit(filecall.Main(os.Args[1:]))
	case len(os.Args) > 2 && os.Args[1] == confine.GoStandInVerb:
		os.Exit(gotool.StandIn(os.Args[3:]))
	case len(os.Args) > 2 && os.Args[1] == gotool.Verb:
		os.Exit(gotool.Main(os.Args[2:]))
	case len(os.Args) == 2 && os.Args[1] == supervisor.Command:
		os.Exit(supervisor.Main())
	}
}
