package gitbridge

import (
	"context"
	"os"
	"path/filepath"
	"strings"
)

// Ignored returns the untracked files and directories in a folder that the repository around it ignores.
// There are none if no repository is around it, or if that ignores the folder itself.
func Ignored(ctx context.Context, dir string) (map[string]bool, error) {
	dir, err := realPath(dir)
	if err != nil {
		return nil, err
	}
	top := dir
	for ; !hasDotGit(top); top = filepath.Dir(top) {
		if top == filepath.Dir(top) {
			return nil, nil
		}
	}
	repo, err := open(ctx, top)
	if err != nil {
		return nil, err
	}
	// With "matching", a directory is listed only if a pattern names it, and not because all its files are ignored.
	inside := filepath.Join(".", strings.TrimPrefix(dir, top))
	listing, err := repo.run("-c", "core.ignoreCase=false", "--no-optional-locks", "status", "--porcelain=v1", "-z", "--no-renames", "--ignore-submodules",
		"--untracked-files=all", "--ignored=matching", "--", inside)
	ignored := map[string]bool{}
	for line := range strings.SplitSeq(listing, "\x00") {
		if name, found := strings.CutPrefix(strings.TrimSuffix(line, "/"), "!! "+inside+"/"); found {
			ignored[name] = true
		}
	}
	return ignored, err
}

func hasDotGit(dir string) bool {
	_, err := os.Lstat(filepath.Join(dir, ".git"))
	return err == nil
}
