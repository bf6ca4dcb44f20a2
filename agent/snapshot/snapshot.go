// Package snapshot lets an agent save its branch together with scratch folders. It runs inside the sandbox, so the
// worker never opens an agent's scratch files or unpacks its archives.
package snapshot

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

const workspace = "/workspace"

// ScratchFolders are those outside the workspace that belong to one sandbox.
var ScratchFolders = []string{"/tmp", "/home/agent"}

// Take saves the branch's effects and reads, and some scratch folders or files, and returns the snapshot's id.
// Each must be in /tmp, $HOME or the workspace, where it stands for the files that .gitignore ignores.
func Take(branch agent.Snapshotter, keep ...string) (id string, err error) {
	var outside, inside []string
	for _, name := range keep {
		path, err := resolve(name)
		if err != nil {
			return "", fmt.Errorf("cannot keep %q: %w", name, err)
		}
		switch {
		case access.Within(path, workspace):
			inside = append(inside, strings.TrimPrefix(path[len(workspace):], "/"))
		case slices.ContainsFunc(ScratchFolders, func(folder string) bool { return access.Within(path, folder) }):
			outside = append(outside, path)
		default:
			return "", fmt.Errorf("cannot keep %q: only what is in /tmp, $HOME or %s is a run's own", name, workspace)
		}
	}
	var archive bytes.Buffer
	if len(outside) > 0 {
		if err := Pack(&archive, outside); err != nil {
			return "", err
		}
	}
	return branch.SaveSnapshot(archive.Bytes(), inside)
}

func resolve(name string) (string, error) {
	if name == "" {
		return "", errors.New("the name is empty")
	}
	path, err := filepath.Abs(name)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

// Pack writes a tar archive of the files, folders and links at or under some absolute paths.
// It leaves out sockets and pipes, and whatever is removed meanwhile.
func Pack(to io.Writer, paths []string) error {
	p := packer{archive: tar.NewWriter(to), seen: map[string]bool{}}
	for _, path := range paths {
		err := filepath.Walk(path, func(path string, info fs.FileInfo, err error) error {
			if err == nil {
				err = p.add(path, info)
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return p.archive.Close()
}

type packer struct {
	archive *tar.Writer
	seen    map[string]bool
	size    int64
}

func (p *packer) add(path string, info fs.FileInfo) (err error) {
	const headerBytes = 2048 // with the exact time, and padding
	if p.seen[path] {
		return nil
	}
	p.seen[path] = true
	p.size += headerBytes + info.Size()
	if err := limits.Check("the size of the folders to keep", p.size, limits.SnapshotBytes); err != nil {
		return err
	}
	header := &tar.Header{Name: path[1:], Mode: int64(info.Mode().Perm()), ModTime: info.ModTime(), Format: tar.FormatPAX}
	var content []byte
	switch info.Mode().Type() {
	case fs.ModeDir:
		header.Typeflag = tar.TypeDir
	case fs.ModeSymlink:
		header.Typeflag = tar.TypeSymlink
		header.Linkname, err = os.Readlink(path)
	case 0:
		content, err = os.ReadFile(path) // whole, since it may be growing
		header.Typeflag, header.Size = tar.TypeReg, int64(len(content))
	default:
		return nil
	}
	if err != nil {
		return err
	}
	if err := p.archive.WriteHeader(header); err != nil {
		return err
	}
	_, err = p.archive.Write(content)
	return err
}

// Unpack puts what Pack wrote under a root folder.
func Unpack(from io.Reader, root string) error {
	var folders []*tar.Header
	archive := tar.NewReader(from)
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if err := unpackEntry(archive, header, filepath.Join(root, header.Name)); err != nil {
			return err
		}
		if header.Typeflag == tar.TypeDir && !slices.Contains(ScratchFolders, "/"+header.Name) {
			folders = append(folders, header)
		}
	}
	for _, header := range slices.Backward(folders) { // only now, since one may be read-only
		if err := setAttributes(header, filepath.Join(root, header.Name)); err != nil {
			return err
		}
	}
	return nil
}

func unpackEntry(content io.Reader, header *tar.Header, path string) error {
	if header.Typeflag == tar.TypeDir {
		return os.MkdirAll(path, 0o755)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	if err := os.RemoveAll(path); err != nil { // a new sandbox may have something there
		return err
	}
	if header.Typeflag == tar.TypeSymlink {
		return os.Symlink(header.Linkname, path)
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Close(), setAttributes(header, path))
}

func setAttributes(header *tar.Header, path string) error {
	return errors.Join(os.Chmod(path, fs.FileMode(header.Mode).Perm()), os.Chtimes(path, header.ModTime, header.ModTime))
}
