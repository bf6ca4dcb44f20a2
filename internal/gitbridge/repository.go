// Package gitbridge moves work between a workspace and a git repository, through the git program.
package gitbridge

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// The trailers that tie the two histories together.
const (
	gitTrailer     = "Git-Commit: "         // on a workspace commit that imported a revision
	versionTrailer = "Branchyard-Version: " // on an exported commit
	hashTrailer    = "Branchyard-Hash: "    // with it: that version's place in the hash chain
)

// IsRepository reports whether dir is the top of a git repository, bare or not.
func IsRepository(dir string) bool {
	exists := func(name string) bool {
		_, err := os.Lstat(filepath.Join(dir, name))
		return err == nil
	}
	return exists(".git") || exists("HEAD") && exists("objects") && exists("refs")
}

type repository struct {
	ctx context.Context
	dir string
}

// command has git write files from as many processes as there are cores.
func (r repository) command(args ...string) *exec.Cmd {
	return exec.CommandContext(r.ctx, "git", append([]string{"-C", r.dir, "-c", "checkout.workers=0"}, args...)...)
}

// run returns git's output without its final newline.
func (r repository) run(args ...string) (string, error) { return r.feed("", args...) }

// feed is run with some input.
func (r repository) feed(input string, args ...string) (string, error) {
	command := r.command(args...)
	command.Stdin = strings.NewReader(input)
	output, err := command.Output()
	if exit, failed := errors.AsType[*exec.ExitError](err); failed {
		return "", fmt.Errorf("git %s in %s: %w: %s", args[0], r.dir, err, bytes.TrimSpace(exit.Stderr))
	}
	return strings.TrimSuffix(string(output), "\n"), err
}

// resolve returns the id of the commit that revision names, or "" if there is none.
func (r repository) resolve(revision string) (string, error) {
	id, err := r.run("rev-parse", "--quiet", "--verify", "--end-of-options", revision+"^{commit}")
	if exit, failed := errors.AsType[*exec.ExitError](err); failed && exit.ExitCode() == 1 {
		return "", nil
	}
	return id, err
}

func (r repository) mustResolve(revision string) (string, error) {
	id, err := r.resolve(revision)
	if err == nil && id == "" {
		err = fmt.Errorf("the repository in %s has no commit %q", r.dir, revision)
	}
	return id, err
}

func (r repository) isAncestor(older, newer string) bool {
	return r.command("merge-base", "--is-ancestor", older, newer).Run() == nil
}

// trailer returns the value of the last line of message that starts with name.
func trailer(message, name string) string {
	start := strings.LastIndex("\n"+message, "\n"+name)
	if start < 0 {
		return ""
	}
	value, _, _ := strings.Cut(message[start+len(name):], "\n")
	return value
}

// blobReader reads objects in the order in which they were asked for.
type blobReader struct {
	out  *bufio.Reader
	stop func()
}

func (r repository) readBlobs(ids []string) (*blobReader, error) {
	command := r.command("cat-file", "--batch", "--buffer")
	command.Stdin = strings.NewReader(strings.Join(ids, "\n") + "\n")
	out, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	return &blobReader{bufio.NewReaderSize(out, 1<<20), func() { out.Close(); _ = command.Wait() }}, command.Start()
}

func (b *blobReader) next(limit int64) ([]byte, error) {
	header, err := b.out.ReadString('\n')
	if err != nil {
		return nil, fmt.Errorf("git cat-file stopped early: %v", err) //nolint:errorlint // an EOF here is no clean end
	}
	var id string
	var size int64
	if _, err := fmt.Sscanf(header, "%s blob %d", &id, &size); err != nil {
		return nil, fmt.Errorf("git cannot supply an object: %s", strings.TrimSpace(header))
	}
	if size > limit {
		return nil, fmt.Errorf("it is %d bytes, and at most %d are allowed", size, limit)
	}
	content := make([]byte, size+1)
	_, err = io.ReadFull(b.out, content)
	return content[:size], err
}
