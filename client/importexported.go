package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client/internal/exported"
	"github.com/branchyard/branchyard/internal/workspace/access"
)

// Importing a folder that was exported
//
// Such an import changes a path only if the workspace still has there what the folder was given. Where the workspace has
// moved on, a path that the folder has not changed is left alone, and one that it has is a conflict.

// A sinceExport compares a folder and the workspace with what they last had in common.
type sinceExport struct {
	notes exported.Notes
	// conflicts are quoted and sorted.
	conflicts []string
	// agreed has the paths that both have changed in the same way.
	agreed map[string]exported.File
}

func (f fingerprint) file() exported.File {
	if f.mode == 0 {
		return exported.File{}
	}
	return exported.FileOf(f.mode, f.hash[:])
}

// A lineage tells which exports were of this workspace, or of one that it was restored from.
type lineage struct {
	cluster string
	head    uint64
	origins func() []string
}

func (l *lineage) wasRestoredFrom(export *exported.Header) bool {
	return slices.Contains(l.origins(), export.Cluster)
}

func (l *lineage) has(export *exported.Header) bool {
	return export.Cluster == l.cluster && export.Version <= l.head || l.wasRestoredFrom(export)
}

// notesOf returns a folder's notes that are about this workspace.
func (c *Client) notesOf(ctx context.Context, local *tree, head uint64) (exported.Notes, error) {
	if head == 0 {
		return nil, nil
	}
	var errOrigins error
	history := &lineage{cluster: c.unsettled.cluster, head: head, origins: sync.OnceValue(func() []string {
		origins, err := c.Context(ctx, access.Origins, &head)
		if !errors.Is(err, ErrNotFound) {
			errOrigins = err
		}
		return strings.Fields(string(origins))
	})}
	find := func() (exported.Notes, error) {
		notes, err := exported.Find(local.root.Name(), local.options.Prefix, local.dirs)
		return slices.DeleteFunc(notes, func(n *exported.Note) bool { return !history.has(&n.Header) }), err
	}
	notes, err := find()
	if len(notes) == 0 && err == nil {
		var isCopy bool
		if isCopy, err = c.noteCopy(ctx, local, history); isCopy && err == nil {
			notes, err = find()
		}
	}
	return notes, cmp.Or(err, errOrigins)
}

// compareWithExport also tells the tree which paths to leave alone.
func (c *Client) compareWithExport(ctx context.Context, local *tree, head uint64) (*sinceExport, error) {
	notes, err := c.notesOf(ctx, local, head)
	since := &sinceExport{notes: notes, agreed: map[string]exported.File{}}
	if len(notes) == 0 || local.options.Overwrite {
		return since, err
	}
	own := local.paths()
	for _, name := range local.decided() {
		base, known := notes.Base(name)
		theirs := local.present[name].file()
		if !known || theirs == base {
			continue
		}
		var ours exported.File
		if own[name] {
			if ours, err = local.fileAt(name); err != nil {
				return nil, err
			}
		}
		switch ours {
		case theirs:
			since.agreed[name] = ours
		case base:
			local.leave(name, "a commit has changed it since the folder was exported, which only --overwrite undoes")
		default:
			since.conflicts = append(since.conflicts, api.QuotePath(name))
		}
	}
	return since, nil
}

// advance brings the notes up to an import that has committed. Base is the version that it was compared with.
func (s *sinceExport) advance(ctx context.Context, c *Client, local *tree, base, version uint64) error {
	if len(s.notes) > 0 && version > base { // or the receipt is that of an earlier import with the id
		landed, err := c.fingerprintsAt(ctx, local.options.Prefix, version)
		if err != nil {
			return err
		}
		for _, name := range local.decided() {
			s.agreed[name] = landed[name].file()
		}
	}
	return s.notes.Advance(s.agreed)
}

// decided returns the paths that the import makes as the folder has them, sorted.
func (f *tree) decided() []string {
	names := slices.AppendSeq(f.missing(), maps.Keys(f.paths()))
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return f.left[name] })
}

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
