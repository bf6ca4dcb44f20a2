package gitshim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/branchyard/branchyard/agent"
)

// standIn starts what takes the place of a file that is too large to fetch. It is binary, and unlike any other.
const standIn = "\x00too large to compare: "

// asGit returns a file as a throwaway repository holds it.
func asGit(path string, side agent.Side) agent.Side {
	switch {
	case side.Mode == 0:
		return agent.Side{}
	case side.Mode&agent.ModeType == agent.ModeLink:
		side.Mode = agent.ModeLink
	case side.Mode&0o100 != 0:
		side.Mode = agent.ModeFile | 0o755
	default:
		side.Mode = agent.ModeFile | 0o644
	}
	if isLarge(side) {
		side.Data = fmt.Appendf(nil, "%s%s has %d bytes%s", standIn, path, side.Size, side.Data)
	}
	side.Size = int64(len(side.Data))
	return side
}

// isLarge reports whether a side lacks its content. Its data is then at most an identity.
func isLarge(side agent.Side) bool { return side.Size > int64(len(side.Data)) }

func sameFile(path string, a, b agent.Side) bool {
	a, b = asGit(path, a), asGit(path, b)
	return a.Mode == b.Mode && bytes.Equal(a.Data, b.Data)
}

func writeFile(path string, data []byte, mode os.FileMode) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return err
	}
	return os.WriteFile(path, data, mode)
}

// writeSide writes a file that is not there yet.
func writeSide(dir, path string, side agent.Side) error {
	path = filepath.Join(dir, path)
	switch {
	case side.Mode == 0:
		return nil
	case side.Mode&agent.ModeType == agent.ModeLink:
		return errors.Join(os.MkdirAll(filepath.Dir(path), 0o777), os.Symlink(string(side.Data), path))
	}
	return errors.Join(writeFile(path, side.Data, 0o600), os.Chmod(path, os.FileMode(side.Mode&0o777)))
}

// newTree writes files into a new folder.
func (r scratch) newTree(files tree) (dir string, err error) {
	if dir, err = os.MkdirTemp(r.root, "tree-"); err != nil {
		return "", err
	}
	for path, side := range files {
		if err := writeSide(dir, path, asGit(path, side)); err != nil {
			return "", err
		}
	}
	return dir, nil
}

func readTree(dir string) (tree, error) {
	files := tree{}
	return files, filepath.WalkDir(dir, func(full string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		path, side := full[len(dir)+1:], agent.Side{Mode: agent.ModeLink}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		if info.Mode().IsRegular() {
			side.Mode = agent.ModeFile | uint32(info.Mode().Perm())
			side.Data, err = os.ReadFile(full)
		} else {
			var target string
			target, err = os.Readlink(full)
			side.Data = []byte(target)
		}
		files[path] = asGit(path, side)
		return err
	})
}

// stage makes the index hold exactly these files.
func (r scratch) stage(files tree) error {
	dir, err := r.newTree(files)
	if err == nil {
		_, err = r.prepare(dir, "add", "--all", "--force")
	}
	return err
}

// commit stages files, and commits them.
func (r scratch) commit(files tree, message, author string) error {
	err := r.stage(files)
	if err == nil {
		_, err = r.prepare(r.root, "commit", "--quiet", "--allow-empty", "--allow-empty-message",
			"--cleanup=verbatim", "--message="+message, "--author="+cmp.Or(author, defaultAuthor))
	}
	return err
}

// staged returns the files of the index.
func (r scratch) staged() (tree, error) {
	dir, err := r.newTree(nil)
	if err == nil {
		_, err = r.prepare(dir, "checkout-index", "--all")
	}
	if err != nil {
		return nil, err
	}
	return readTree(dir)
}
