// Package python holds the Python package's sources, which every sandbox gets a copy of.
package python

import "embed"

// Sources has the one folder "branchyard".
//
//go:embed branchyard/*.py branchyard/py.typed
var Sources embed.FS
