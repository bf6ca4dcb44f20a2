package script

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/agent"
)

// mounted reads, lists and writes files with ordinary system calls in the working directory, and makes the other calls
// on the socket. So are files with a merge rule read and replaced, because a rewrite in the mount would merge.
type mounted struct {
	agent.Calls
	sessionCalls
	merged []string
}

// sessionCalls are those that a mount has no counterpart of.
type sessionCalls interface {
	agent.Repairer
	agent.Searcher
	agent.Refresher
}

func (m mounted) hasRule(file string) bool {
	for _, declared := range m.merged {
		if file == declared || strings.HasSuffix(declared, "/") && strings.HasPrefix(file, declared) {
			return true
		}
	}
	return false
}

func (m mounted) ReadFiles(paths []string) ([]agent.File, error) {
	files := make([]agent.File, len(paths))
	for i, file := range paths {
		read := os.ReadFile
		if m.hasRule(file) {
			read = m.ReadFile
		}
		data, err := read(file)
		if unlessMissing(err) != nil {
			return nil, err
		}
		files[i] = agent.File{Found: err == nil, Data: data}
	}
	return files, nil
}

func (m mounted) Stat(file string) (agent.Info, error) {
	var stat syscall.Stat_t
	if m.hasRule(file) {
		return m.Calls.Stat(file)
	}
	err := syscall.Lstat(file, &stat)
	return agent.Info{Mode: stat.Mode, Size: stat.Size}, err
}

func (m mounted) List(dir string) ([]agent.DirEntry, error) {
	found, err := os.ReadDir("./" + dir)
	entries := make([]agent.DirEntry, len(found))
	for i, entry := range found {
		entries[i] = agent.DirEntry{Name: entry.Name(), Dir: entry.IsDir()}
	}
	return entries, err
}

func (m mounted) WriteFile(file string, data []byte) error {
	if m.hasRule(file) {
		return m.Calls.WriteFile(file, data)
	}
	return withParents(file, func() error { return os.WriteFile(file, data, 0o644) })
}

func (m mounted) Remove(file string) error {
	if m.hasRule(file) {
		return m.Calls.Remove(file)
	}
	if err := syscall.Unlink(file); err != nil {
		return err
	}
	return pruneParents(file)
}

func (m mounted) Rename(from, to string) error {
	if m.hasRule(from) || m.hasRule(to) {
		return m.Calls.Rename(from, to)
	}
	if err := withParents(to, func() error { return syscall.Rename(from, to) }); err != nil {
		return err
	}
	return pruneParents(from)
}

// withParents makes a file's directories if creating it shows that they are missing.
func withParents(file string, create func() error) error {
	if err := create(); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.MkdirAll(path.Dir(file), 0o755); err != nil {
		return err
	}
	return create()
}

// pruneParents removes the directories that a file has left empty, since a trace has no such thing.
func pruneParents(file string) error {
	for dir := path.Dir(file); dir != "."; dir = path.Dir(dir) {
		if err := syscall.Rmdir(dir); errors.Is(err, syscall.ENOTEMPTY) {
			return nil
		} else if unlessMissing(err) != nil {
			return err
		}
	}
	return nil
}
