// Package git is the part of package early that stands in for git. In a sandbox, git is a link to this binary.
package git

import (
	"os"
	"path"

	_ "github.com/branchyard/branchyard/internal/early" // runs first
	"github.com/branchyard/branchyard/internal/gitshim"
)

func init() {
	if path.Base(os.Args[0]) == "git" {
		os.Exit(gitshim.Main(os.Args[1:]))
	}
}
