package branch

import (
	"cmp"
	"syscall"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// batchBytes bounds what one call returns, if that is more than one file.
const batchBytes = 256 << 20

// checkReply accepts the size of what the current call has gathered.
func (b *Branch) checkReply(what string, size int64) error {
	if err := limits.Check(what, size, batchBytes); err != nil {
		return withErrno(err, syscall.EFBIG)
	}
	return b.space.need(size)
}

// findTyped is find for typed calls, to which a directory with no file under it does not exist.
func (b *Branch) findTyped(path string, level reliance) (*entry, error) {
	e, err := b.find(path, level)
	if err != nil || !e.isDir() {
		return e, err
	}
	if hollow, err := b.hollow(path); !hollow {
		return e, err
	}
	return &entry{path: path, base: e.base, changed: true}, nil
}

// findToWrite finds a path at which a typed call may put a file, creating the directories above it.
func (b *Branch) findToWrite(path string, level reliance) (*entry, error) {
	e, err := b.findTyped(path, level)
	switch {
	case err != nil:
		return nil, err
	case e.isDir():
		return nil, syscall.EISDIR
	case e.isFile():
		return e, nil
	}
	return e, cmp.Or(b.clearWay(path), b.removeHollow(path))
}

// removeHollow removes the empty directories at and under a path that findTyped called missing.
func (b *Branch) removeHollow(path string) error {
	top := b.paths[path]
	if top == nil || !top.isDir() {
		return nil
	}
	dirs, err := b.walk(top)
	for _, e := range dirs {
		b.set(e, nil, false)
		b.notice(e.path)
	}
	return err
}

// content returns what a typed read of an entry gives.
func (b *Branch) content(e *entry) ([]byte, error) {
	b.noteContentRead(e)
	switch {
	case e.isDir():
		return nil, syscall.EISDIR
	case !e.isFile():
		return nil, syscall.ENOENT
	case e.file == nil && e.base.HasContent:
		return b.readOrigin(b.originOf(e), 0, int(e.base.Size))
	}
	f := b.fileOf(e)
	if err := b.space.need(f.size()); err != nil {
		return nil, err
	}
	return b.readAll(f)
}

// ReadFile implements agent.Calls.
func (b *Branch) ReadFile(path string) ([]byte, error) {
	b.sync(path)
	return query(b, nil, "read", path, func() ([]byte, error) {
		e, err := b.findTyped(path, strict)
		if err != nil {
			return nil, err
		}
		return b.content(e)
	})
}

// ReadFiles implements agent.Calls.
func (b *Branch) ReadFiles(paths []string) ([]agent.File, error) {
	b.sync(paths...)
	if len(paths) == 0 {
		return nil, nil
	}
	return query(b, nil, "read the files from", paths[0], func() ([]agent.File, error) {
		for _, path := range paths {
			if err := b.checkPath(path); err != nil {
				return nil, err
			}
		}
		if err := b.fetch(paths, strict); err != nil {
			return nil, err
		}
		files, total := make([]agent.File, len(paths)), int64(0)
		for i, path := range paths {
			e, err := b.findTyped(path, strict)
			if err != nil {
				return nil, err
			}
			if !e.exists() {
				continue
			}
			files[i].Found = true
			if files[i].Data, err = b.content(e); err != nil {
				return nil, err
			}
			total += int64(len(files[i].Data))
			if err := b.checkReply("the size of the files read at once", total); err != nil {
				return nil, err
			}
		}
		return files, nil
	})
}

// Stat implements agent.Calls.
func (b *Branch) Stat(path string) (agent.Info, error) {
	return query(b, nil, "stat", path, func() (agent.Info, error) {
		e, err := b.findTyped(path, strict)
		if err != nil {
			return agent.Info{}, err
		}
		return b.info(e)
	})
}

// List implements agent.Calls.
func (b *Branch) List(dir string) ([]agent.DirEntry, error) {
	return query(b, nil, "list", dir, func() ([]agent.DirEntry, error) { return b.listTyped(dir) })
}

func (b *Branch) listTyped(dir string) ([]agent.DirEntry, error) {
	names, err := b.list(dir)
	if err != nil {
		return nil, err
	}
	entries := make([]agent.DirEntry, 0, len(names))
	for _, name := range names {
		isDir, hollow := name.Type == agent.ModeDir, false
		if isDir {
			if hollow, err = b.hollow(keys.Child(dir, name.Name)); err != nil {
				return nil, err
			}
		}
		if !hollow {
			entries = append(entries, agent.DirEntry{Name: name.Name, Dir: isDir})
		}
	}
	if len(entries) == 0 && dir != "" {
		return nil, syscall.ENOENT
	}
	return entries, nil
}

// WriteFile implements agent.Calls.
func (b *Branch) WriteFile(path string, data []byte) error {
	return b.change("write", []string{path}, func() error {
		e, err := b.findToWrite(path, strict)
		if err == nil {
			e, err = b.rewrite(e, data)
		}
		if err == nil {
			e.replaced = true
		}
		return err
	})
}

// rewrite leaves a regular file with this content at an entry.
func (b *Branch) rewrite(e *entry, data []byte) (*entry, error) {
	f := &file{mode: defaultMode}
	if e.isFile() && !b.fileOf(e).isLink() {
		f = e.file
	}
	if err := b.replaceContent(f, data); err != nil {
		return nil, err
	}
	if f.entry == nil {
		e = b.set(e, f, false)
	}
	b.notice(e.path)
	return e, nil
}

// Remove implements agent.Calls.
func (b *Branch) Remove(path string) error {
	return b.change("remove", []string{path}, func() error {
		e, err := b.findTyped(path, strict)
		switch {
		case err != nil:
			return err
		case e.isDir():
			return syscall.EISDIR
		case !e.isFile():
			return syscall.ENOENT
		}
		b.set(e, nil, false).replaced = true
		b.notice(path)
		return nil
	})
}

// Rename implements agent.Calls.
func (b *Branch) Rename(from, to string) error {
	return b.change("rename", []string{from, to}, func() error {
		source, err := b.findTyped(from, strict)
		if err != nil {
			return err
		}
		if !source.exists() {
			return syscall.ENOENT
		}
		target, err := b.findTyped(to, strict)
		if err == nil && !target.exists() {
			err = cmp.Or(b.clearWay(to), b.removeHollow(to))
		}
		if err == nil {
			err = b.rename(source, target)
		}
		if err != nil {
			return err
		}
		b.entryAt(from).replaced, b.entryAt(to).replaced = true, true
		b.notice(from)
		b.notice(to)
		return nil
	})
}
