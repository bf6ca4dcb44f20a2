package confine

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/branchyard/branchyard/python"
)

// PythonDir holds the Python package "branchyard".
const PythonDir = "/.branchyard/python"

// addTools adds what comes with the binary: the programs that it stands in for, and the Python package.
func addTools() error {
	for _, program := range []string{"git", "rg", "grep", "find"} {
		if err := os.Symlink("branchyard", BinaryDir+"/"+program); err != nil {
			return err
		}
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

// RealProgram finds the first program of some name on the PATH that is not this binary.
func RealProgram(name string) (string, error) {
	self, _ := os.Stat(BinaryDir + "/branchyard")
	for _, dir := range filepath.SplitList(os.Getenv("PATH") + ":/usr/bin:/bin") {
		if path := filepath.Join(dir, name); filepath.IsAbs(dir) {
			if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Mode()&0o111 != 0 && !os.SameFile(info, self) {
				return path, nil
			}
		}
	}
	return "", fmt.Errorf("%s is not installed: add it to the worker's machine, or to the tenant's root file system", name)
}
