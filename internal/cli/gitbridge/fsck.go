package gitbridge

import (
	"cmp"
	"errors"
	"os"
	"os/exec"
	"path"
	"strings"
)

// isInspected reports whether git's fsck looks inside a file. A server that runs it refuses every push with a bad one in its history.
func isInspected(file string) bool {
	name := strings.ToLower(path.Base(file))
	return name == ".gitmodules" || name == ".gitattributes"
}

// refuses reports whether fsck finds fault with a regular file. It asks in a repository of its own.
func (r repository) refuses(file string, content []byte) (bool, error) {
	const longestLine = 2048 // fsck asks only about lengths in an attributes file, and a tree may have hundreds
	if !isInspected(file) || isAttributes(file) && len(content) < longestLine {
		return false, nil
	}
	dir, err := os.MkdirTemp("", "branchyard-fsck-")
	if err != nil {
		return false, err
	}
	defer os.RemoveAll(dir)
	trial := repository{ctx: r.ctx, dir: dir}
	createErr := create(r.ctx, dir, "trial")
	id, blobErr := trial.feed(string(content), "hash-object", "-w", "--stdin")
	_, treeErr := trial.feed("100644 blob "+id+"\t"+path.Base(file)+"\n", "mktree")
	if err := cmp.Or(createErr, blobErr, treeErr); err != nil {
		return false, err
	}
	err = trial.command("fsck", "--strict", "--no-dangling").Run()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.Exited() {
		return true, nil
	}
	return false, err
}
