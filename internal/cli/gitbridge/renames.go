package gitbridge

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// Renames
//
// A rename is a deletion and an addition, so it conflicts with an edit. But where both sides lack a file, their
// deletions would agree and a renamed copy would slip through. For those files git is asked what was renamed.
var findRenames = []string{"-z", "-M", "-l7000", "--no-rename-empty", "--diff-filter=R", "--name-status"}

// parseRenames adds each old path's new one.
func parseRenames(targets map[string]string, raw string) {
	for fields := strings.Split(raw, "\x00"); len(fields) >= 3; fields = fields[3:] {
		targets[fields[1]] = fields[2]
	}
}

// addRenames is parseRenames for those between two commits.
func (r repository) addRenames(targets map[string]string, from, to string) error {
	raw, err := r.run(slices.Concat([]string{"diff-tree", "-r"}, findRenames, []string{from, to, "--"})...)
	parseRenames(targets, raw)
	return err
}

// renamedApart returns those of the paths gone from both sides that one side has renamed, and the other has not renamed likewise.
func (i *importer) renamedApart(gone, bases []string, base, theirs tree, p *plan) (paths []string, err error) {
	if len(gone) == 0 {
		return nil, nil
	}
	targets := map[string]string{}
	for _, commit := range bases {
		if err := i.repo.addRenames(targets, commit, i.revision); err != nil {
			return nil, err
		}
	}
	var deleted []string
	for _, path := range gone {
		if target, renamed := targets[path]; !renamed {
			deleted = append(deleted, path)
		} else if p.after[target] != (entry{}) {
			paths = append(paths, path)
		}
	}
	moved, err := i.movedInWorkspace(deleted, base, theirs)
	return append(paths, moved...), err
}

// movedInWorkspace returns those of the base's paths whose content is now in a file that only the workspace has.
// Git compares the two sets in a scratch folder, where each file is named by its number.
func (i *importer) movedInWorkspace(gone []string, base, theirs tree) (moved []string, err error) {
	if len(gone) == 0 {
		return nil, nil
	}
	scratch, err := os.MkdirTemp("", "branchyard-renames-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	if err := errors.Join(os.Mkdir(filepath.Join(scratch, "old"), 0o700), os.Mkdir(filepath.Join(scratch, "new"), 0o700)); err != nil {
		return nil, err
	}
	var sizes []uint64
	for n, path := range gone {
		content, err := i.objects.read(base[path].id)
		if err := errors.Join(err, os.WriteFile(filepath.Join(scratch, "old", strconv.Itoa(n)), content, 0o600)); err != nil {
			return nil, err
		}
		sizes = append(sizes, uint64(len(content)))
	}
	slices.Sort(sizes)
	count := len(gone)
	for path, file := range i.files {
		// A rename keeps half of the larger side.
		n, _ := slices.BinarySearch(sizes, file.Size/2)
		if base[path] != (entry{}) || theirs[path] != (entry{}) || n == len(sizes) || sizes[n] > 2*file.Size {
			continue
		}
		content, err := i.ReadFile(i.ctx, within(i.options.Prefix, path), &i.head)
		if count++; err != nil {
			return nil, err
		}
		if err := os.WriteFile(filepath.Join(scratch, "new", strconv.Itoa(count)), content, 0o600); err != nil {
			return nil, err
		}
	}
	raw, err := repository{ctx: i.ctx, dir: scratch}.command(slices.Concat([]string{"diff", "--no-index"}, findRenames, []string{"old", "new"})...).Output()
	if exit, failed := errors.AsType[*exec.ExitError](err); err != nil && (!failed || exit.ExitCode() != 1) { // 1 says that they differ
		return nil, fmt.Errorf("git diff, in search of renames: %w", err)
	}
	targets := map[string]string{}
	parseRenames(targets, string(raw))
	for n, path := range gone {
		if _, renamed := targets["old/"+strconv.Itoa(n)]; renamed {
			moved = append(moved, path)
		}
	}
	return moved, nil
}
