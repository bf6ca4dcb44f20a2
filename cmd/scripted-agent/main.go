// Command scripted-agent is the benchmark's agent as a small program of its own, for "branchyard bench --agent-program".
// It does just what "branchyard scripted-agent" does, and costs less to start.
package main

import (
	"os"

	"github.com/branchyard/branchyard/internal/workspace/script"
)

// It runs here, as in the large binary, since Go keeps an initialiser on the main thread at no cost.
func init() { os.Exit(script.Main()) }

func main() {}
