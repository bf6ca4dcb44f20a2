// Package python holds the Python package's sources, which every sandbox gets a copy of.
package python

import "embed"

// Sources has the folder "branchyard", and the two modules through which pip shares its downloads.
//
//go:embed branchyard/*.py branchyard/py.typed sitecustomize.py _branchyard_pip.py
var Sources embed.FS
