// Package sandboxes is the part of package early that runs the launcher and each sandbox's init.
// It stands apart so as not to wait for what a scripted agent imports.
package sandboxes

import "github.com/branchyard/branchyard/internal/sandbox/confine"

func init() { confine.Main() }
