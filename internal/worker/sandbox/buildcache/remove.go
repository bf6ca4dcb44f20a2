package buildcache

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"
)

// Remove deletes a folder that no program uses any more, whatever the modes of the folders in it.
func Remove(folder string) error {
	top, err := openTop(folder)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer top.Close()
	return cmp.Or(empty(top), os.Remove(folder))
}

// Empty is Remove for what a folder holds.
func Empty(folder string) error {
	top, err := openTop(folder)
	if err != nil {
		return err
	}
	defer top.Close()
	return empty(top)
}

// openTop opens a cache. Agents may be changing it meanwhile, so every step goes through an os.Root, which no
// symbolic link can lead out of.
func openTop(folder string) (*os.Root, error) {
	// It is the agents' own, so they can close it to a worker that is not root.
	if err := os.Chmod(folder, 0o700); err != nil {
		return nil, err
	}
	return os.OpenRoot(folder)
}

// empty removes what a cache holds, read-only folders such as Go's modules included.
//
// Each open folder takes a descriptor and a copy of its whole path, so a folder deeper than maxDepth is moved to
// the top, and removed from there.
func empty(top *os.Root) error {
	var hoisted []string
	var remove func(dir *os.Root, within, name string, depth int) error
	removeAll := func(dir *os.Root, within string, depth int) (err error) {
		for name, readErr := range namesIn(dir) {
			if err = cmp.Or(err, readErr); readErr == nil {
				err = cmp.Or(err, remove(dir, within, name, depth))
			}
		}
		return err
	}
	remove = func(dir *os.Root, within, name string, depth int) (err error) {
		if info, statErr := dir.Lstat(name); statErr == nil && info.IsDir() && dir.Chmod(name, 0o700) == nil {
			if depth == maxDepth {
				hoisted = append(hoisted, rand.Text())
				return top.Rename(path.Join(within, name), hoisted[len(hoisted)-1])
			}
			if child, openErr := openFolder(dir, name); openErr == nil {
				err = removeAll(child, path.Join(within, name), depth+1)
				child.Close()
			}
		}
		if removeErr := dir.Remove(name); !errors.Is(removeErr, fs.ErrNotExist) {
			err = cmp.Or(err, removeErr)
		}
		return err
	}
	err := removeAll(top, ".", 0)
	for len(hoisted) > 0 {
		name := hoisted[0]
		hoisted = hoisted[1:]
		err = cmp.Or(err, remove(top, ".", name, 0))
	}
	return err
}

// namesIn reads a folder a little at a time, since it may have millions of names. An error comes last.
func namesIn(dir *os.Root) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		file, err := dir.Open(".")
		if err == nil {
			defer file.Close()
		}
		for err == nil {
			var names []string
			names, err = file.Readdirnames(256)
			for _, name := range names {
				if !yield(name, nil) {
					return
				}
			}
		}
		if !errors.Is(err, io.EOF) {
			yield("", err)
		}
	}
}

// openFolder asks for "name/.", so that it cannot block on a FIFO that an agent has just put there.
func openFolder(dir *os.Root, name string) (*os.Root, error) { return dir.OpenRoot(name + "/.") }
