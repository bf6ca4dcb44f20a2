package gitrepo

import (
	"bytes"
	"errors"
	"io"
	"maps"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// newestStates is how many of a file's states are looked at, beside the first.
const newestStates = 16

// An outline is one state of a file, with the hashes of its lines. Its mode counts as a line, and a large file is one.
type outline struct {
	gitformat.Node
	lines   map[uint64]bool
	isBlank bool
}

func (r *Repository) outlineOf(mode uint32, content *io.SectionReader) (o outline, err error) {
	if mode == 0 {
		return outline{isBlank: true}, nil
	}
	o = outline{gitformat.Node{Mode: gitformat.ModeOf(mode)}, map[uint64]bool{uint64(gitformat.ModeOf(mode)): true}, content.Size() == 0}
	if content.Size() > hashedSize {
		o.ID, err = gitformat.HashFrom(gitformat.KindBlob, content.Size(), content)
		o.lines[xxhash.Sum64(o.ID[:])] = true
		return o, err
	}
	if err := r.afford(content.Size()); err != nil {
		return o, err
	}
	text := make([]byte, content.Size())
	_, err = io.ReadFull(content, text)
	o.ID = gitformat.Hash(gitformat.KindBlob, text)
	for line := range bytes.Lines(text) {
		o.lines[xxhash.Sum64(bytes.TrimSuffix(line, []byte("\n")))] = true
	}
	return o, err
}

// ownOutline returns what the branch has put at a path, if anything.
func (r *Repository) ownOutline(path string) (o outline, isOwn bool, err error) {
	mode, content, isOwn := r.Branch.OwnFile(path)
	o, err = r.outlineOf(mode, content)
	return o, isOwn, err
}

// A storedFile is what a version has at a path. Its entry is nil unless that is a file.
type storedFile struct {
	*pb.Entry
	at uint64
}

func (r *Repository) storedAt(path string, version uint64) (storedFile, error) {
	entries, err := r.at(version).Lookup(r.ctx, []string{path}, false)
	if err != nil || entries[0].Kind != pb.Entry_FILE {
		return storedFile{at: version}, err
	}
	return storedFile{entries[0], version}, nil
}

func (r *Repository) storedOutline(path string, file storedFile) (outline, error) {
	if file.Entry == nil {
		return r.outlineOf(0, nil)
	}
	return r.outlineOf(file.Mode, io.NewSectionReader(r.storedBlob(path, file.at, file.Entry), 0, int64(file.Size)))
}

// rivalChanges is what other runs have done to a file, less what the agent has chosen to take back.
type rivalChanges struct {
	// older are its states before their changes.
	older map[gitformat.Node]bool
	// lines has true for each that they added, and false for each that they removed.
	lines map[uint64]bool
}

// rivalChangesTo returns nil if a file is the same at two versions. Where `retain` has left no older state, all of it counts as new.
func (r *Repository) rivalChangesTo(path string, since, until uint64) (*rivalChanges, error) {
	newest, err := r.storedAt(path, until)
	if newest.Entry != nil && newest.Version <= since || err != nil {
		return nil, err
	}
	first, err := r.storedAt(path, since)
	earlier := []storedFile{first}
	for file := newest; err == nil && file.GetVersion() > since+1 && len(earlier) <= newestStates; {
		file, err = r.storedAt(path, file.Version-1)
		earlier = append(earlier, file)
	}
	if err != nil && !errors.Is(err, storeclient.ErrCollected) {
		return nil, err
	} else if first.Entry == nil && newest.Entry == nil {
		return nil, nil
	}
	landed, err := r.storedOutline(path, newest)
	changes := &rivalChanges{map[gitformat.Node]bool{}, map[uint64]bool{}}
	for i := 0; err == nil && i < len(earlier); i++ {
		var before outline
		before, err = r.storedOutline(path, earlier[i])
		changes.add(before, landed)
	}
	const lineBytes = 32
	return changes, errors.Join(err, r.take(lineBytes*len(changes.lines)))
}

func (c *rivalChanges) add(before, after outline) {
	if before.Node != after.Node {
		c.older[before.Node] = true
	}
	for _, side := range []outline{before, after} {
		for line := range side.lines {
			if before.lines[line] != after.lines[line] {
				c.lines[line] = after.lines[line]
			}
		}
	}
}

// waive takes a state that the agent has made. One that is missing or empty may only be a step to the next.
func (c *rivalChanges) waive(own outline) {
	if !own.isBlank {
		delete(c.older, own.Node)
		maps.DeleteFunc(c.lines, func(line uint64, wanted bool) bool { return own.lines[line] != wanted })
	}
}

func (c *rivalChanges) isOlder(file outline) bool { return c.older[file.Node] }

func (c *rivalChanges) areLackedBy(file outline) bool {
	for line, wanted := range c.lines {
		if file.lines[line] != wanted {
			return true
		}
	}
	return false
}
