package client

import (
	"cmp"
	"crypto/sha256"
	"hash"
	"io/fs"
	"os"
	"path"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client/internal/exported"
)

// A part is an exported file that is still being written. It takes its name only when it is whole, so it never
// writes through a link, and an export that breaks off leaves the file that was there.
type part struct {
	dir             *os.Root
	name, temporary string
	mode            uint32
	missing         uint64
	// handle is nil for a link.
	handle *os.File
	// hash is set for a file that comes without its sum, as one with merged edits does.
	sum  []byte
	hash hash.Hash
}

// beginPart writes the data at hand.
func beginPart(dir *os.Root, name string, file *api.File) (p *part, err error) {
	p = &part{dir: dir, name: name, temporary: path.Join(path.Dir(name), exported.PartPrefix+NewID()), mode: file.Entry.Mode, missing: file.Entry.Size}
	if p.sum = file.Entry.Sha256; len(p.sum) == 0 {
		p.hash = sha256.New()
	}
	if p.mode&syscall.S_IFMT == syscall.S_IFLNK {
		err = dir.Symlink(string(file.Data), p.temporary)
	} else {
		// O_NONBLOCK saves system calls, as in readSmall.
		p.handle, err = dir.OpenFile(p.temporary, os.O_WRONLY|os.O_CREATE|os.O_EXCL|syscall.O_NONBLOCK, 0o600)
	}
	if err != nil {
		return nil, err
	}
	if err := p.write(file.Data); err != nil {
		p.discard()
		return nil, err
	}
	return p, nil
}

func (p *part) write(data []byte) (err error) {
	if p.missing -= uint64(len(data)); p.hash != nil {
		p.hash.Write(data)
	}
	if p.handle != nil {
		_, err = p.handle.Write(data)
	}
	return err
}

// finish puts the file in its place, which may be that of an empty directory.
func (p *part) finish() (_ exported.File, err error) {
	if p.handle != nil {
		err = cmp.Or(p.handle.Chmod(fs.FileMode(p.mode).Perm()), p.handle.Close())
	}
	if err == nil {
		if err = p.dir.Rename(p.temporary, p.name); err != nil {
			if info, _ := p.dir.Lstat(p.name); info != nil && info.IsDir() {
				err = cmp.Or(p.dir.Remove(p.name), p.dir.Rename(p.temporary, p.name))
			}
		}
	}
	if err != nil {
		p.discard()
	} else if p.hash != nil {
		p.sum = p.hash.Sum(nil)
	}
	return exported.FileOf(p.mode, p.sum), err
}

func (p *part) discard() {
	if p == nil {
		return
	} else if p.handle != nil {
		p.handle.Close()
	}
	_ = p.dir.Remove(p.temporary) // no import takes it, and the next export removes it
}

// survey lists what a folder holds before an export, and removes the parts that a killed one has left.
// It reports whether it could read all of it.
func survey(folder string) (dirs, files []string, complete bool) {
	dirs, complete = []string{""}, true
	for i := 0; i < len(dirs); i++ {
		entries, err := os.ReadDir(folder + "/" + dirs[i])
		complete = complete && err == nil
		for _, entry := range entries {
			switch name := path.Join(dirs[i], entry.Name()); {
			case entry.Name() == ".git":
			case entry.IsDir():
				dirs = append(dirs, name)
			case strings.HasPrefix(entry.Name(), exported.PartPrefix):
				_ = os.Remove(folder + "/" + name) // no import takes it
			default:
				files = append(files, name)
			}
		}
	}
	return dirs[1:], files, complete
}
