// Package filecall is the program that reads or writes one file of an open branch, for a caller outside.
//
// It runs in the branch's sandbox like any command, and uses the mount. So the branch records it, merges it and makes
// it wait exactly as it would `cat`, and its memory and time are the run's.
package filecall

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// Command is the binary's first argument when it is this program.
const Command = "branch-file"

// The exit codes of a call that fails. They are part of the API.
const (
	Failed   = 1
	NotFound = 2
	Denied   = 3
)

const (
	read, write      = "read", "write"
	byMount, byCalls = "mount", "socket"
	workspace        = "/workspace"
	bufferSize       = 1 << 20
	maxLinks         = 40
)

// Arguments returns those that follow the binary's name.
func Arguments(path string, writes, socketOnly bool) []string {
	arguments := []string{Command, read, byMount, path}
	if writes {
		arguments[1] = write
	}
	if socketOnly {
		arguments[2] = byCalls
	}
	return arguments
}

// Main takes what Arguments returned, and returns 0 or one of the exit codes.
func Main(arguments []string) int {
	verb, way, name := arguments[1], arguments[2], arguments[3]
	var err error
	if way == byCalls {
		err = throughSocket(verb, name)
	} else {
		err = throughMount(verb, name)
	}
	if err == nil {
		return 0
	}
	switch err.(type) { //nolint:errorlint // a wrapped one has more to say
	case *fs.PathError, *os.LinkError:
		err = errors.Unwrap(err)
	}
	fmt.Fprintf(os.Stderr, "cannot %s %q: %v\n", verb, name, err)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return NotFound
	case errors.Is(err, fs.ErrPermission):
		return Denied
	}
	return Failed
}

// throughMount follows no link out of the workspace, since what it prints is not masked.
func throughMount(verb, name string) error {
	root, err := os.OpenRoot(workspace)
	if err != nil {
		return err
	}
	if verb == write {
		return writeFile(root, name)
	}
	file, err := openRegular(root, name, os.O_RDONLY)
	if err != nil {
		return err
	}
	_, err = copyAll(os.Stdout, file)
	return err
}

// writeFile replaces a file in one step, by one that cannot land until then. It takes in all of the input first, so a caller
// that is lost halfway leaves nothing in the workspace.
func writeFile(root *os.Root, name string) error {
	spool, err := os.CreateTemp("/tmp", ".branchyard-write-")
	if err == nil {
		err = os.Remove(spool.Name())
	}
	if err == nil {
		err = takeInput(spool, limits.FileSize)
	}
	if err != nil {
		return fmt.Errorf("taking in its content: %w", err)
	}
	name = followLinks(root, name)
	former, err := openRegular(root, name, os.O_WRONLY)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	partial := fmt.Sprintf("%s%016x", limits.PartialPrefix, rand.Uint64())
	err = gather(root, partial, io.NewSectionReader(spool, 0, limits.FileSize), former)
	if dir, _ := path.Split(name); err == nil && former == nil && dir != "" {
		err = root.MkdirAll(dir, 0o777)
	}
	if err == nil {
		err = root.Rename(partial, name)
	}
	if err != nil {
		_ = root.Remove(partial) // it would not land anyway
	}
	return err
}

// followLinks returns the name at which a chain of links ends. Opening it reports a loop, or a link out of the workspace.
func followLinks(root *os.Root, name string) string {
	for range maxLinks {
		target, err := root.Readlink(name)
		if err != nil || path.IsAbs(target) {
			break
		}
		dir, _ := path.Split(name)
		name = dir + target // a ".." may follow a link, so this is not cleaned
	}
	return name
}

// gather makes a new file, with the permissions of a former one if there is any.
func gather(root *os.Root, name string, content io.Reader, former *os.File) error {
	file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	if _, err = copyAll(file, content); err == nil && former != nil {
		var info fs.FileInfo
		if info, err = former.Stat(); err == nil {
			err = file.Chmod(info.Mode())
		}
	}
	return cmp.Or(err, file.Close())
}

func takeInput(to io.Writer, most int64) error {
	size, err := copyAll(to, io.LimitReader(os.Stdin, most+1))
	if err == nil && size > most {
		err = fmt.Errorf("%w: a file has at most %d bytes", limits.ErrExceeded, most)
	}
	return err
}

func openRegular(root *os.Root, name string, flags int) (*os.File, error) {
	file, err := root.OpenFile(name, flags|syscall.O_NONBLOCK, 0) // a pipe would wait
	if err != nil {
		return nil, err
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return nil, cmp.Or(err, errors.New("it is not a regular file"))
	}
	return file, nil
}

// copyAll hides the files' own ways of copying, which would ignore the buffer and make many small calls to the mount.
func copyAll(to io.Writer, from io.Reader) (int64, error) {
	return io.CopyBuffer(struct{ io.Writer }{to}, struct{ io.Reader }{from}, make([]byte, bufferSize))
}

// throughSocket is for a branch that has no mount.
func throughSocket(verb, name string) error {
	branch, err := agent.Connect()
	if err != nil {
		return err
	}
	var input bytes.Buffer
	needs := uint32(syscall.S_IRUSR)
	if verb == write {
		needs, err = syscall.S_IWUSR, takeInput(&input, limits.FileSize)
	}
	if err == nil {
		name, err = resolve(branch, name, needs)
	}
	if err != nil {
		return err
	} else if verb == write {
		return branch.WriteFile(name, input.Bytes())
	}
	data, err := branch.ReadFile(name)
	if err == nil {
		_, err = os.Stdout.Write(data)
	}
	return err
}

var errEscapes = errors.New("a link leads out of the workspace")

// resolve follows the links in a name, as no typed call does. A file that is there must have a permission bit.
func resolve(branch *agent.Client, name string, needs uint32) (reached string, err error) {
	for rest, links := strings.Split(name, "/"), 0; len(rest) > 0; {
		next := path.Join(".", reached, rest[0])
		if rest = rest[1:]; next == ".." {
			return "", errEscapes
		} else if next == "." {
			reached = ""
			continue
		}
		info, err := branch.Stat(next)
		switch kind := info.Mode & agent.ModeType; {
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return "", err
		case kind == agent.ModeFile && len(rest) > 0:
			return "", syscall.ENOTDIR
		case kind == agent.ModeFile && info.Mode&needs == 0:
			return "", syscall.EACCES
		case kind != agent.ModeLink:
			reached = next
			continue
		}
		target, err := branch.ReadFile(next)
		if links++; err != nil || links > maxLinks {
			return "", cmp.Or(err, error(syscall.ELOOP))
		} else if path.IsAbs(string(target)) {
			return "", errEscapes
		}
		rest = append(strings.Split(string(target), "/"), rest...)
	}
	return reached, nil
}
