package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client/internal/exported"
)

// What a folder's import may change
//
// The folder's record says what it held when each path was last exported or imported. Where the workspace still has that,
// the path becomes as the folder has it. Where the workspace has moved on, a path that the folder has not changed is left
// alone, and one that it has is a conflict. Where the record says nothing, a file may only be added, and only if that is
// sure to undo no deletion. See journal/importing-an-exported-folder.md.

// askedAtOnce bounds the questions about paths, and the files that are being compared.
const askedAtOnce = 16

// A folderPlan compares a folder and the workspace with what they last had in common.
type folderPlan struct {
	*Client
	local  *tree
	record *exported.Record
	// base is the workspace's version.
	base uint64

	// conflicts are sorted. Unrecorded says that the record is silent on some of them.
	conflicts  []string
	unrecorded bool
}

func (f fingerprint) file() exported.File {
	if f.mode == 0 {
		return exported.File{}
	}
	return exported.FileOf(f.mode, f.hash[:])
}

// planFolder also tells the tree which paths to leave alone.
func (c *Client) planFolder(ctx context.Context, local *tree, base uint64) (*folderPlan, error) {
	history, err := c.lineage(ctx, base)
	if err != nil {
		return nil, err
	}
	p := &folderPlan{Client: c, local: local, base: base}
	p.record, err = exported.Folder{Path: local.root.Name(), Dir: local.options.Prefix, Subfolders: local.dirs, History: history}.Read()
	if err != nil || local.options.Overwrite {
		return p, err
	}
	var moved, added []string
	for _, name := range local.decided() {
		switch had, theirs := p.record.Base(local.inFolder(name)), local.present[name].file(); {
		case had == theirs:
		case had == exported.Unknown && theirs == exported.File{}:
			added = append(added, name)
		default:
			moved = append(moved, name)
		}
	}
	if p.conflicts, err = p.mayHaveBeenDeleted(ctx, added); err != nil {
		return nil, err
	}
	p.unrecorded = len(p.conflicts) > 0
	err = p.compare(moved)
	slices.Sort(p.conflicts)
	return p, err
}

// compare decides the paths at which the workspace is not known to have what the folder had.
func (p *folderPlan) compare(names []string) error {
	var mutex sync.Mutex
	return inParallel(names, func(name string) (err error) {
		var ours exported.File
		if p.local.paths[name] {
			if ours, err = p.local.fileAt(name); err != nil {
				return err
			}
		}
		had := p.record.Base(p.local.inFolder(name))
		mutex.Lock()
		defer mutex.Unlock()
		switch ours {
		case p.local.present[name].file():
		case had:
			p.local.leave(name, "a commit has changed it and the folder has not, so only --overwrite undoes that")
		default:
			p.conflicts, p.unrecorded = append(p.conflicts, name), p.unrecorded || had == exported.Unknown
		}
		return nil
	})
}

// mayHaveBeenDeleted returns those of some new files that the history does not show to be new. All are, in an empty directory.
func (p *folderPlan) mayHaveBeenDeleted(ctx context.Context, added []string) ([]string, error) {
	if len(p.local.present) == 0 {
		return nil, nil
	} else if len(p.record.History.Origins) > 0 { // a backup has no history
		return added, nil
	}
	dirs := map[string]bool{"": true}
	for name := range p.local.present {
		for dir := exported.Parent(name); !dirs[dir]; dir = exported.Parent(dir) {
			dirs[dir] = true
		}
	}
	under := map[string][]string{} // one question does for all in a directory that has never been there
	for _, name := range added {
		top := name
		for !dirs[exported.Parent(top)] {
			top = exported.Parent(top)
		}
		under[top] = append(under[top], name)
	}
	tops, whole, err := p.withAPast(ctx, slices.Collect(maps.Keys(under)))
	var doubted []string
	for _, top := range tops {
		doubted = append(doubted, under[top]...)
	}
	if err == nil && whole {
		doubted, whole, err = p.withAPast(ctx, doubted)
	}
	if !whole {
		return added, err
	}
	return doubted, err
}

// withAPast returns the paths that any commit has changed, unless not all of the history is kept or may be read.
func (p *folderPlan) withAPast(ctx context.Context, names []string) (changed []string, whole bool, err error) {
	var mutex sync.Mutex
	err = inParallel(names, func(name string) error {
		log, err := p.LogList(ctx, &api.LogRequest{Path: api.QuotePath(name), At: &p.base}, 1)
		if err == nil && log.KeptFrom > 0 {
			return ErrIncomplete
		} else if len(log.GetCommits()) > 0 {
			mutex.Lock()
			defer mutex.Unlock()
			changed = append(changed, name)
		}
		return err
	})
	if errors.Is(err, ErrIncomplete) {
		return nil, false, nil
	}
	return changed, err == nil, err
}

// inParallel stops at the first error.
func inParallel(names []string, do func(name string) error) error {
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(askedAtOnce)
	for _, name := range names {
		if failed.Err() == nil {
			group.Go(func() error { return do(name) })
		}
	}
	return group.Wait()
}

// note adds a commit to the record, with the files as they were read from the folder, whatever a check has made of them.
// If it is that of an earlier import with the id, this one's files count only where that commit has them too.
func (p *folderPlan) note(ctx context.Context, receipt *api.Receipt, repeated bool) (err error) {
	done := exported.Import{Version: max(receipt.Version, p.base), Files: make(map[string]exported.File, len(p.local.sent)), Whole: !repeated}
	landed := p.local.present
	if repeated && receipt.Version > p.base {
		if landed, err = p.fingerprintsAt(ctx, p.local.options.Prefix, receipt.Version); err != nil {
			return err
		}
	}
	for _, name := range p.local.missing() {
		p.local.sent[name] = exported.File{}
	}
	for _, listed := range p.record.Listed() { // both sides may have deleted it
		name := path.Join(p.local.options.Prefix, listed)
		if !p.local.paths[name] && p.local.present[name].mode == 0 && !p.local.isIgnored(name) {
			p.local.sent[name] = exported.File{}
		}
	}
	for name, file := range p.local.sent {
		if !repeated || file == landed[name].file() {
			done.Files[p.local.inFolder(name)] = file
			done.Landed = done.Landed || file != p.local.present[name].file()
		}
	}
	return p.record.Imported(done)
}

// decided returns the paths that the import makes as the folder has them.
func (f *tree) decided() []string { return slices.AppendSeq(f.missing(), maps.Keys(f.paths)) }

func (f *tree) leave(name, reason string) {
	f.left[name], f.skipped = true, append(f.skipped, Skipped{f.inFolder(name), reason})
}

// fileAt reads the folder's file for a workspace path.
func (f *tree) fileAt(name string) (exported.File, error) {
	name = f.inFolder(name)
	info, err := f.root.Lstat(name)
	if err != nil {
		return exported.File{}, err
	}
	if info.Mode().Type() == fs.ModeSymlink {
		target, err := f.root.Readlink(name)
		hash := sha256.Sum256([]byte(target))
		return exported.FileOf(syscall.S_IFLNK, hash[:]), err
	}
	hash, err := hashOf(func() (io.ReadCloser, error) { return f.root.Open(name) })
	return exported.FileOf(syscall.S_IFREG|uint32(info.Mode().Perm()), hash[:]), err
}
