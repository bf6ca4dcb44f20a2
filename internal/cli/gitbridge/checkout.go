package gitbridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
)

// checkoutSettings let git write files from as many processes as there are cores. Where git-lfs is installed, LFS files
// get the content that the repository has. With no server to ask, the others stay pointers.
func checkoutSettings(branch string) []string {
	settings := []string{"-c", "checkout.workers=0", "-c", "submodule.recurse=false", "-c", "pull.twohead=ort", "-c", "branch." + branch + ".mergeOptions="}
	if _, err := exec.LookPath("git-lfs"); err != nil {
		return settings
	}
	return append(settings, "-c", "filter.lfs.process=git-lfs filter-process", "-c", "filter.lfs.required=false",
		"-c", "lfs.url=file:///dev/null", "-c", "lfs.skipDownloadErrors=true")
}

// advance moves a branch. Where it is checked out, git refuses rather than overwrite local changes or ignored files.
func (r repository) advance(branch, from, to string) error {
	ref := "refs/heads/" + branch
	dirs, err := r.checkouts(ref)
	switch {
	case err != nil:
	case len(dirs) == 0:
		_, err = r.run("update-ref", ref, to, from)
	case len(dirs) > 1:
		err = fmt.Errorf("branch %s is checked out in both %s and %s", branch, dirs[0], dirs[1])
	default:
		r.dir = dirs[0]
		err = r.checkOut(checkoutSettings(branch), from, to)
	}
	return err
}

// checkOut moves the working tree along with its branch. An interruption waits for that, or it would leave git's lock and half the files.
func (r repository) checkOut(settings []string, from, to string) error {
	before, beforeErr := r.readTree(from)
	after, afterErr := r.readTree(to)
	if err := cmp.Or(beforeErr, afterErr, r.checkWorkTree(before, after, from == "")); err != nil {
		return err
	}
	r.ctx, r.detached = context.WithoutCancel(r.ctx), true
	aside, err := r.setAsideUntouched(settings, before, after)
	if err == nil {
		_, err = r.run(append(settings, "merge", "--quiet", "--ff-only", "--no-autostash", "--no-verify-signatures", "--no-overwrite-ignore", to)...)
	}
	if err != nil && len(aside) > 0 {
		_, putBack := r.feed(strings.Join(aside, "\x00"), append(settings, "checkout-index", "--stdin", "-z")...)
		err = errors.Join(err, putBack)
	}
	return err
}

// checkouts returns the working trees that have a branch checked out.
func (r repository) checkouts(ref string) (dirs []string, err error) {
	listing, err := r.run("worktree", "list", "--porcelain", "-z")
	if err != nil {
		return nil, err
	}
	missing := ""
	for record := range strings.SplitSeq(listing, "\x00\x00") {
		if record += "\x00"; strings.Contains(record, "\x00branch "+ref+"\x00") {
			dir, _, _ := strings.Cut(strings.TrimPrefix(record, "worktree "), "\x00")
			if dirs = append(dirs, dir); strings.Contains(record, "\x00prunable") {
				missing = dir
			}
		}
	}
	// Git lists a working tree whose data lies elsewhere, as a submodule's does, under the path of that data, and one that was moved as prunable.
	if current, _, err := r.ask("symbolic-ref", "--quiet", "HEAD"); err != nil || len(dirs) <= 1 && current == ref && hasDotGit(r.dir) {
		return []string{r.dir}, err
	}
	if missing != "" {
		return nil, fmt.Errorf("%s is checked out in %q, which is gone: run `git worktree repair` in it if it was moved, or `git worktree prune` if it was deleted", ref, missing)
	}
	return dirs, nil
}
