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
	ignored, prefix := map[string]bool{}, strings.TrimPrefix(inside+"/", "./")
	for line := range strings.SplitSeq(listing, "\x00") {
		if name, found := strings.CutPrefix(strings.TrimSuffix(line, "/"), "!! "+prefix); found {
			ignored[name] = true
		}
	}
	if err != nil {
		return nil, err
	}
	// Submodules and clones have rules of their own. Git lists a clone as one untracked folder.
	index, err := repo.run("ls-files", "--stage", "-z", "--", inside)
	for line := range strings.SplitSeq(index+listing, "\x00") {
		path, isClone := strings.CutPrefix(line, "?? ")
		if strings.HasPrefix(line, "160000 ") {
			_, path, _ = strings.Cut(line, "\t")
		} else if !isClone || !strings.HasSuffix(path, "/") {
			continue
		}
		if name, found := strings.CutPrefix(strings.TrimSuffix(path, "/"), prefix); found && err == nil && hasDotGit(filepath.Join(dir, name)) {
			var nested map[string]bool
			nested, err = Ignored(ctx, filepath.Join(dir, name))
			for within := range nested {
				ignored[name+"/"+within] = true
			}
		}
	}
	return ignored, err
}

func hasDotGit(dir string) bool {
	_, err := os.Lstat(filepath.Join(dir, ".git"))
	return err == nil
}
