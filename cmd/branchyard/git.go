package main

import (
	"os"
	"path"

	"github.com/branchyard/branchyard/internal/gitshim"
)

// In a sandbox, git is a link to this binary.
func init() {
	if path.Base(os.Args[0]) == "git" {
		os.Exit(gitshim.Main(os.Args[1:]))
	}
}
