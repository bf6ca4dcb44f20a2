package gitbridge

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
)

// Merging as git has
//
// A base must hold what git put in a revision when a person merged or rebased it. Git knows no merge rule, so these
// merges go by lines, whatever the policy says. What they return never lands.

// mergeAsGit combines two descendants of a path's base. Where they conflict, ours wins if it is favoured.
func (o *objects) mergeAsGit(base, ours, theirs entry, favourOurs bool) (entry, error) {
	if merged, ok := pick(base, ours, theirs); ok || ours == disputed {
		return merged, nil
	}
	onConflict, args := disputed, []string{"merge-file", "--quiet", "--stdout"}
	if favourOurs {
		onConflict, args = ours, append(args, "--ours")
	}
	if !base.isFile() || !ours.isFile() || !theirs.isFile() {
		return onConflict, nil
	}
	mode, _ := pick(base.mode, ours.mode, theirs.mode) // there are only two
	if id, ok := pick(base.id, ours.id, theirs.id); ok {
		return entry{mode, id}, nil
	}
	scratch, err := os.MkdirTemp("", "branchyard-merge-")
	if err != nil {
		return disputed, err
	}
	defer os.RemoveAll(scratch)
	for n, side := range []entry{ours, base, theirs} {
		const sniffed = 8000 // as in git's buffer_is_binary
		content, err := o.read(side.id)
		if err != nil || bytes.IndexByte(content[:min(len(content), sniffed)], 0) >= 0 {
			return onConflict, err
		}
		args = append(args, filepath.Join(scratch, strconv.Itoa(n)))
		if err := os.WriteFile(args[len(args)-1], content, 0o600); err != nil {
			return disputed, err
		}
	}
	merged, err := o.repo.command(args...).Output()
	if exit, failed := errors.AsType[*exec.ExitError](err); failed && 0 < exit.ExitCode() && exit.ExitCode() < 128 { // it counts the conflicts
		return onConflict, nil
	} else if err != nil {
		return disputed, fmt.Errorf("git merge-file: %w", err)
	}
	return entry{mode, o.add(merged)}, nil
}

// A pathChange is what a commit, or a plan, does to one path.
type pathChange struct{ before, after entry }

// changesOf compares a commit that is no merge with its parent.
func (r repository) changesOf(commit string) (map[string]pathChange, error) {
	listing, err := r.run("diff-tree", "-r", "-z", "--root", "--no-commit-id", "--no-renames", "--ignore-submodules=none", commit, "--")
	side := func(mode, id string) entry {
		if number, _ := strconv.ParseUint(mode, 8, 32); number != 0 { // git wrote it
			return entry{uint32(number), id}
		}
		return entry{}
	}
	changes := map[string]pathChange{}
	for fields := strings.Split(listing, "\x00"); len(fields) >= 2; fields = fields[2:] {
		f := strings.Fields(strings.TrimPrefix(fields[0], ":"))
		changes[fields[1]] = pathChange{side(f[0], f[2]), side(f[1], f[3])}
	}
	return changes, err
}

// entryAt returns what a commit has at a path, or nothing if that is a directory.
func (r repository) entryAt(commit, path string) (entry, error) {
	listing, err := r.run("ls-tree", "-z", "--full-tree", commit, "--", path)
	f := strings.Fields(listing)
	if len(f) < 3 || f[1] == "tree" {
		return entry{}, err
	}
	mode, _ := strconv.ParseUint(f[0], 8, 32) // git wrote it
	return entry{uint32(mode), f[2]}, err
}

// brings reports whether a planned change has any part of another, which the workspace lacks. In doubt it says yes,
// unless that part conflicts with the workspace, and the plan has something new in its place.
func (o *objects) brings(planned, other pathChange) (bool, error) {
	fitting, all, err := o.bothWays(other.before, planned.before, other.after)
	if err != nil {
		return false, err
	}
	withoutFitting, fittingErr := o.mergeAsGit(fitting, planned.after, planned.before, false)
	withoutAll, err := o.mergeAsGit(all, planned.after, planned.before, false)
	return withoutFitting != planned.after || withoutAll != planned.after && withoutAll != disputed, errors.Join(fittingErr, err)
}

// bothWays merges twice: once with each conflict settled for ours, and once for theirs.
func (o *objects) bothWays(base, ours, theirs entry) (forOurs, forTheirs entry, err error) {
	forOurs, oursErr := o.mergeAsGit(base, ours, theirs, true)
	forTheirs, err = o.mergeAsGit(base, theirs, ours, true)
	return forOurs, forTheirs, errors.Join(oursErr, err)
}
