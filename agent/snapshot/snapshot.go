// Package snapshot lets an agent save its branch together with scratch folders. It runs inside the sandbox, so the
// worker never opens an agent's scratch files or unpacks its archives.
package snapshot

import (
	"archive/tar"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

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
// It leaves out the exceptions, sockets and pipes, and whatever is removed meanwhile.
func Pack(to io.Writer, paths []string, except ...string) error {
	p := packer{archive: tar.NewWriter(to), seen: map[string]bool{}, firstNames: map[inode]string{}}
	for _, path := range except {
		p.seen[path] = true
	}
	for _, path := range paths {
		if err := p.walk(path); err != nil {
			return err
		}
	}
	return p.archive.Close()
}

type packer struct {
	archive *tar.Writer
	seen    map[string]bool
	// firstNames has the name under which each file with hard links was written.
	firstNames map[inode]string
	size       int64
}

type inode struct{ device, number uint64 }

// linkedInode identifies a regular file that has several names.
func linkedInode(info fs.FileInfo) (inode, bool) {
	stat := info.Sys().(*syscall.Stat_t)
	return inode{stat.Dev, stat.Ino}, info.Mode().IsRegular() && stat.Nlink > 1
}

func (p *packer) walk(path string) error {
	if p.seen[path] {
		return nil
	}
	p.seen[path] = true
	info, err := os.Lstat(path)
	if err == nil {
		err = p.addTree(path, info)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// addTree lends the owner any permission that it lacks to read a file or folder.
func (p *packer) addTree(path string, info fs.FileInfo) (err error) {
	needed := map[fs.FileMode]fs.FileMode{0: 0o400, fs.ModeDir: 0o500}[info.Mode().Type()]
	if info.Mode()&needed != needed {
		if err := os.Chmod(path, info.Mode()|needed); err != nil {
			return err
		}
		defer func() { err = cmp.Or(err, os.Chmod(path, info.Mode())) }()
	}
	if err := p.add(path, info); err != nil || !info.IsDir() {
		return err
	}
	children, err := os.ReadDir(path)
	for i := 0; err == nil && i < len(children); i++ {
		err = p.walk(filepath.Join(path, children[i].Name()))
	}
	return err
}

func (p *packer) count(bytes int64) error {
	p.size += bytes
	return limits.Check("the size of the folders to keep", p.size, limits.SnapshotBytes)
}

func (p *packer) add(path string, info fs.FileInfo) (err error) {
	const headerBytes = 2048 // with the exact time, and padding
	if err := p.count(headerBytes); err != nil {
		return err
	}
	file, isLinked := linkedInode(info)
	if first := p.firstNames[file]; isLinked && first != "" {
		return p.archive.WriteHeader(&tar.Header{Typeflag: tar.TypeLink, Name: path[1:], Linkname: first})
	}
	if err := p.count(info.Size()); err != nil {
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
	if isLinked {
		p.firstNames[file] = header.Name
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
		if err := unpackEntry(archive, header, root); err != nil {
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

func unpackEntry(content io.Reader, header *tar.Header, root string) error {
	path := filepath.Join(root, header.Name)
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
	if header.Typeflag == tar.TypeLink {
		return os.Link(filepath.Join(root, header.Linkname), path)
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
