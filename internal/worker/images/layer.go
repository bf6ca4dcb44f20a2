package images

import (
	"archive/tar"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
	"github.com/branchyard/branchyard/internal/workspace/image"
)

// heldFolder keeps the lower files that a layer makes hard links to, since it may also hide them.
const heldFolder = image.WhiteoutPrefix + image.WhiteoutPrefix + "held"

func heldName(target string) string {
	return fmt.Sprintf("%s/%x", heldFolder, sha256.Sum256([]byte(target)))
}

// apply puts a layer over the lower ones. Its whiteouts come first, wherever they stand, so they hide nothing of its own.
// They follow only the links that the layer leaves alone. scan and read each go through the layer, and scan needs no content.
func (t *tree) apply(scan, read func(image.Visitor) error) error {
	underLinks := false
	err := scan(func(header *tar.Header, _ io.Reader) error {
		if header.Typeflag == tar.TypeLink && t.inode(header.Linkname) != 0 {
			// If this fails, so does the link itself, unless the layer has a new file for it.
			_ = t.put(&tar.Header{Name: heldName(header.Linkname), Typeflag: tar.TypeLink, Linkname: header.Linkname}, nil)
		}
		err := t.hide(header, unix.RESOLVE_NO_SYMLINKS)
		underLinks = underLinks || errors.Is(err, unix.ELOOP)
		return confine.UnlessMissing(err)
	})
	if err == nil && underLinks {
		err = scan(func(header *tar.Header, _ io.Reader) error { return confine.UnlessMissing(t.hide(header, 0)) })
	}
	if err == nil {
		err = read(t.add)
	}
	return errors.Join(err, confine.UnlessMissing(remove(t.root, heldFolder)))
}

// hide removes what a whiteout hides, and a link or file that stands where other entries' paths must not lead through it.
func (t *tree) hide(header *tar.Header, resolve uint64) error {
	above, base := path.Dir(header.Name), path.Base(header.Name)
	folder, err := t.openWith(above, unix.O_PATH|unix.O_DIRECTORY, resolve)
	if err != nil {
		return err
	}
	defer unix.Close(folder)
	if base == image.OpaqueWhiteout {
		names, err := t.list(above, -1)
		for i := 0; i < len(names) && err == nil; i++ {
			if names[i] != heldFolder {
				err = remove(folder, names[i])
			}
		}
		return err
	}
	name, isWhiteout := strings.CutPrefix(base, image.WhiteoutPrefix)
	switch kind := kindOf(folder, name); {
	case kind == 0, kind == unix.S_IFLNK && header.Typeflag == tar.TypeSymlink && leadsTo(folder, name, header.Linkname):
	case isWhiteout, kind == unix.S_IFLNK, kind != unix.S_IFDIR && header.Typeflag == tar.TypeDir:
		return remove(folder, name)
	}
	return nil
}

func leadsTo(folder int, link, target string) bool {
	found := make([]byte, len(target)+1)
	size, err := unix.Readlinkat(folder, link, found)
	return err == nil && string(found[:size]) == target
}

func (t *tree) add(header *tar.Header, content io.Reader) error {
	isWhiteout := func(name string) bool { return strings.HasPrefix(path.Base(name), image.WhiteoutPrefix) }
	switch {
	case isWhiteout(header.Name):
		return nil
	case header.Typeflag != tar.TypeLink:
		return t.put(header, content)
	}
	switch target := t.inode(header.Linkname); {
	case isWhiteout(header.Linkname):
		header.Typeflag = tar.TypeReg // a whiteout is an empty file
	case target == 0 && t.inode(heldName(header.Linkname)) != 0:
		header.Linkname = heldName(header.Linkname)
	case target == 0 && t.dropped[xxhash.Sum64String(header.Linkname)]:
		header.Typeflag = tar.TypeFifo // so this name is dropped too
	case target != 0 && target == t.inode(header.Name):
		return nil // tar writes this for a file that it is given twice
	}
	return t.put(header, content)
}
