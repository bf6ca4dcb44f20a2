package gitbridge

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Git refuses to overwrite most local work. This file covers where it would all the same, and where it refuses for nothing.

// checkWorkTree refuses a move that would lose an ignored file on a branch that is new, or a submodule's folder.
func (r repository) checkWorkTree(before, after tree, unborn bool) error {
	for _, path := range changedPaths(before, after) {
		full := filepath.Join(r.dir, path)
		if before[path].mode == submoduleMode && after[path].isBlob() {
			if names, _ := os.ReadDir(full); len(names) > 0 { // it need not be there
				return fmt.Errorf("the submodule in %s would be replaced by a file: move it away first", full)
			}
		}
		for at := full; unborn && at != r.dir; at = filepath.Dir(at) {
			if info, err := os.Lstat(at); err == nil && (!info.IsDir() || at == full && after[path].isBlob()) {
				return fmt.Errorf("%s would be overwritten: move it away first", at)
			}
		}
	}
	return nil
}

// setAsideUntouched removes the files that a move will replace, and that git takes for modified though they are as it wrote
// them. That is so for a blob which its attributes would have stored otherwise. It returns their paths.
func (r repository) setAsideUntouched(settings []string, before, after tree) (paths []string, err error) {
	suspect, err := r.run(append(slices.Clone(settings), "diff-files", "--name-only", "--diff-filter=M", "-z")...)
	for path := range strings.SplitSeq(suspect, "\x00") {
		if err != nil || !before[path].isFile() || before[path] == after[path] {
			continue
		}
		written, gitErr := r.command(append(slices.Clone(settings), "cat-file", "--filters", "--path="+path, before[path].id)...).Output()
		present, readErr := os.ReadFile(filepath.Join(r.dir, path))
		if err = errors.Join(gitErr, readErr); err == nil && slices.Equal(written, present) {
			paths, err = append(paths, path), os.Remove(filepath.Join(r.dir, path))
		}
	}
	return paths, err
}
