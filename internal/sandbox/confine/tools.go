package confine

import (
	"io/fs"
	"os"

	"github.com/branchyard/branchyard/python"
)

// PythonDir holds the Python package "branchyard".
const PythonDir = "/.branchyard/python"

// addTools adds what comes with the binary: git, which is the binary under that name, and the Python package.
func addTools() error {
	if err := os.Symlink("branchyard", BinaryDir+"/git"); err != nil {
		return err
	}
	return fs.WalkDir(python.Sources, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return os.MkdirAll(PythonDir+"/"+name, 0o755)
		}
		source, err := python.Sources.ReadFile(name)
		if err != nil {
			return err
		}
		return os.WriteFile(PythonDir+"/"+name, source, 0o644)
	})
}
