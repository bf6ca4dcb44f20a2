package hosttest

import (
	"os/exec"
	"regexp"
	"sync"

	"golang.org/x/mod/semver"
)

// What the real programs do differs by version, in ways that the manual lists. Those can be compared only with an older one.
var (
	// GitStopsStarsAfterPrefix says that the "**" of "a**/b" does not cross directories.
	GitStopsStarsAfterPrefix = atLeast("git", "v2.52")
	// RipgrepCountsMore says that it counts files with no match in the summary of --json, and matches in the context after --max-count.
	RipgrepCountsMore = atLeast("rg", "v15.0")
)

func atLeast(program, version string) func() bool {
	return sync.OnceValue(func() bool {
		output, _ := exec.Command(program, "--version").Output() // without it, the test fails where it calls it
		return semver.Compare("v"+regexp.MustCompile(`\d+\.\d+`).FindString(string(output)), version) >= 0
	})
}
