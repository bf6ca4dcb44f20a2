// Package snapshot lets an agent save its branch together with scratch folders. It runs inside the sandbox, so the
// worker never opens an agent's scratch files, and makes none from its archives.
package snapshot

import (
	"archive/tar"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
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

// SharedMemory is the folder that /dev/shm leads to.
const SharedMemory = "/run/shm"

// ScratchFolders are those outside the workspace that belong to one sandbox.
var ScratchFolders = []string{"/tmp", "/home/agent", SharedMemory}

// Take saves the branch's effects and reads, and some scratch folders or files, and returns the snapshot's id.
// Each must be in /tmp, $HOME or the workspace, where it stands for the files that .gitignore ignores. Any symbolic links
// that lead to it are saved too. Other processes are paused while folders outside the workspace are saved.
func Take(branch agent.Snapshotter, keep ...string) (id string, err error) {
	var outside, inside []string
	add := func(path string) (own bool) {
		switch {
		case access.Within(path, workspace):
			inside = append(inside, strings.TrimPrefix(path[len(workspace):], "/"))
		case slices.ContainsFunc(ScratchFolders, func(folder string) bool { return access.Within(path, folder) }):
			outside = append(outside, path)
		default:
			return false
		}
		return true
	}
	for _, name := range keep {
		path, links, err := resolve(name)
		if err != nil {
			return "", fmt.Errorf("cannot keep %q: %w", name, err)
		} else if !add(path) {
			return "", fmt.Errorf("cannot keep %q: only what is in /tmp, $HOME or %s is a run's own", name, workspace)
		}
		for _, link := range links {
			add(link) // every sandbox has the others
		}
	}
	if len(outside) == 0 {
		return branch.SaveSnapshot(nil, inside)
	}
	save := func(branch agent.Snapshotter) (string, error) {
		var archive bytes.Buffer
		if err := Pack(&archive, outside); err != nil {
			return "", err
		}
		return branch.SaveSnapshot(archive.Bytes(), inside)
	}
	if client, inSandbox := branch.(pauser); inSandbox {
		return client.WhileOthersPause(save)
	}
	return save(branch)
}

// A pauser is an *agent.Client, or a type that embeds one.
type pauser interface {
	WhileOthersPause(save func(agent.Snapshotter) (string, error)) (string, error)
}

// resolve returns the path that a name leads to, and those of the symbolic links on the way.
func resolve(name string) (path string, links []string, err error) {
	const maxLinks = 40 // as in the kernel
	if name == "" {
		return "", nil, errors.New("the name is empty")
	} else if !filepath.IsAbs(name) {
		dir, err := os.Getwd()
		if err != nil {
			return "", nil, err
		}
		name = dir + "/" + name
	}
	for path = "/"; name != ""; {
		first, rest, _ := strings.Cut(name, "/")
		next := filepath.Join(path, first)
		switch target, err := os.Readlink(next); {
		case errors.Is(err, syscall.EINVAL): // it is no link
			path, name = next, rest
		case err != nil:
			return "", nil, err
		case len(links) == maxLinks:
			return "", nil, syscall.ELOOP
		default:
			if links, name = append(links, next), target+"/"+rest; filepath.IsAbs(target) {
				path = "/"
			}
		}
	}
	return path, links, nil
}

// Pack writes a tar archive of the files, folders, pipes and links at or under some absolute paths.
// It leaves out the exceptions, sockets, and whatever is removed meanwhile.
func Pack(to io.Writer, paths []string, except ...string) error {
	archive := tar.NewWriter(to)
	if err := pack(archive, paths, except); err != nil {
		return err
	}
	return archive.Close()
}

// Check fails if Pack would find too much, or a folder that it cannot walk. It reads no file.
func Check(paths []string, except ...string) error { return pack(nil, paths, except) }

func pack(archive *tar.Writer, paths, except []string) error {
	p := packer{archive: archive, seen: map[string]bool{}, firstNames: map[inode]string{}}
	for _, path := range except {
		p.seen[path] = true
	}
	for _, path := range paths {
		if err := p.walk(path); err != nil {
			return err
		}
	}
	return nil
}

type packer struct {
	archive *tar.Writer // nil if it only counts
	seen    map[string]bool
	// firstNames has the name under which each file with hard links was written.
	firstNames map[inode]string
	size       int64
	start      bytes.Buffer // of the file that is being written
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
	p.size += min(bytes, math.MaxInt64-p.size) // a file with holes may have any size
	return limits.Check("the size of the folders to keep", p.size, limits.SnapshotBytes)
}

func (p *packer) add(path string, info fs.FileInfo) (err error) {
	const headerBytes = 2048 // with the exact time, and padding
	if err := p.count(headerBytes); err != nil {
		return err
	}
	file, isLinked := linkedInode(info)
	if first := p.firstNames[file]; isLinked && first != "" {
		return p.write(&tar.Header{Typeflag: tar.TypeLink, Name: path[1:], Linkname: first})
	}
	if err := p.count(info.Size()); err != nil {
		return err
	}
	mode := info.Sys().(*syscall.Stat_t).Mode &^ syscall.S_IFMT
	header := &tar.Header{Name: path[1:], Mode: int64(mode), ModTime: info.ModTime(), Format: tar.FormatPAX}
	switch info.Mode().Type() {
	case fs.ModeDir:
		header.Typeflag = tar.TypeDir
	case fs.ModeNamedPipe:
		header.Typeflag = tar.TypeFifo
	case fs.ModeSymlink:
		header.Typeflag = tar.TypeSymlink
		header.Linkname, err = os.Readlink(path)
	case 0:
		header.Typeflag = tar.TypeReg
	default:
		return nil
	}
	if err == nil {
		err = p.write(header)
	}
	if err == nil && isLinked {
		p.firstNames[file] = header.Name
	}
	return err
}

// write adds an entry to the archive. A small file is read whole first, since it may be changing. The sandbox may have no
// memory for a large one, which is saved up to the size that it had.
func (p *packer) write(header *tar.Header) error {
	const smallFile = 1 << 20
	if p.archive == nil {
		return nil
	} else if header.Typeflag != tar.TypeReg {
		return p.archive.WriteHeader(header)
	}
	file, err := os.Open("/" + header.Name)
	if err != nil {
		return err
	}
	defer file.Close()
	p.start.Reset()
	if header.Size, err = p.start.ReadFrom(io.LimitReader(file, smallFile)); err != nil {
		return err
	} else if header.Size == smallFile {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		header.Size = max(smallFile, info.Size())
	}
	if err := p.archive.WriteHeader(header); err != nil {
		return err
	}
	if _, err = io.CopyN(p.archive, io.MultiReader(&p.start, file), header.Size); errors.Is(err, io.EOF) {
		return fmt.Errorf("%q shrank while it was being saved", file.Name())
	}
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
	if header.Typeflag == tar.TypeFifo {
		return errors.Join(syscall.Mkfifo(path, 0), setAttributes(header, path))
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	size, err := io.Copy(sparseWriter{file}, content)
	return errors.Join(err, file.Truncate(size), file.Close(), setAttributes(header, path))
}

// A sparseWriter leaves holes for zeros, so that a file needs no more room than it had. The file's size must be set afterwards.
type sparseWriter struct{ file *os.File }

func (w sparseWriter) Write(data []byte) (int, error) {
	const blockBytes = 4096
	end, err := w.file.Seek(int64(len(data)), io.SeekCurrent)
	for rest := data; err == nil && len(rest) > 0; {
		offset := end - int64(len(rest))
		block := rest[:min(len(rest), int(blockBytes-offset%blockBytes))]
		if rest = rest[len(block):]; bytes.Count(block, []byte{0}) < len(block) {
			_, err = w.file.WriteAt(block, offset)
		}
	}
	return len(data), err
}

func setAttributes(header *tar.Header, path string) error {
	return errors.Join(os.Chmod(path, header.FileInfo().Mode()), os.Chtimes(path, header.ModTime, header.ModTime))
}
