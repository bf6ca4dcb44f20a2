// Command branchyard is the client, and every kind of node.
package main

import (
	"os"

	"github.com/branchyard/branchyard/internal/cli"
	_ "github.com/branchyard/branchyard/internal/early" // runs sandbox helpers and scripted agents before other packages start
)

func main() { os.Exit(cli.Main(os.Args[1:])) }
