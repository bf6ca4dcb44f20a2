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

// An outline is one state of a file. It has the hashes of its lines, and counts the seams at which one follows another.
// Its mode counts as one of each, and so does all of a large file.
type outline struct {
	gitformat.Node
	lines   map[uint64]bool
	seams   map[seam]int
	isBlank bool
}

type seam [2]uint64

func (o outline) add(previous, line uint64) {
	o.lines[line] = true
	o.seams[seam{previous, line}]++
}

func (r *Repository) outlineOf(mode uint32, content *io.SectionReader) (o outline, err error) {
	if mode == 0 {
		return outline{isBlank: true}, nil
	}
	o = outline{gitformat.Node{Mode: gitformat.ModeOf(mode)}, map[uint64]bool{}, map[seam]int{}, content.Size() == 0}
	o.add(0, uint64(o.Mode))
	if content.Size() > hashedSize {
		o.ID, err = gitformat.HashFrom(gitformat.KindBlob, content.Size(), content)
		o.add(0, xxhash.Sum64(o.ID[:]))
		return o, err
	}
	if err := r.afford(content.Size()); err != nil {
		return o, err
	}
	text := make([]byte, content.Size())
	_, err = io.ReadFull(content, text)
	o.ID = gitformat.Hash(gitformat.KindBlob, text)
	var previous uint64
	for line := range bytes.Lines(text) {
		hash := xxhash.Sum64(bytes.TrimSuffix(line, []byte("\n")))
		o.add(previous, hash)
		previous = hash
	}
	o.add(previous, 0)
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
	// dropped is the run's own state from before them, unless that is also one of the trunk's.
	dropped gitformat.Node
	// lines has true for each that they added, and false for each that they removed.
	lines map[uint64]bool
	// seams has how many are left of each that they parted.
	seams map[seam]int
	// known has every line that the file is known to have had.
	known map[uint64]bool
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
	changes := &rivalChanges{older: map[gitformat.Node]bool{}, lines: map[uint64]bool{}, seams: map[seam]int{}, known: map[uint64]bool{}}
	if write, found := r.Branch.DroppedFile(path); found && err == nil { // the run's own state from before them
		var own outline
		own, err = r.outlineOf(write.Mode, io.NewSectionReader(bytes.NewReader(write.Body.Inline), 0, int64(len(write.Body.Inline))))
		changes.older[own.Node], changes.dropped = own.Node != landed.Node, own.Node
		maps.Copy(changes.known, own.lines)
	}
	for i := 0; err == nil && i < len(earlier); i++ {
		var before outline
		before, err = r.storedOutline(path, earlier[i])
		changes.add(before, landed)
	}
	const lineBytes = 32
	return changes, errors.Join(err, r.take(lineBytes*(len(changes.lines)+len(changes.seams)+len(changes.known))))
}

func (c *rivalChanges) add(before, after outline) {
	if before.Node != after.Node {
		c.older[before.Node] = true
	}
	if before.Node == c.dropped {
		c.dropped = gitformat.Node{}
	}
	for at, count := range before.seams {
		if count > after.seams[at] {
			c.seams[at] = after.seams[at]
		}
	}
	for _, side := range []outline{before, after} {
		for line := range side.lines {
			if c.known[line] = true; before.lines[line] != after.lines[line] {
				c.lines[line] = after.lines[line]
			}
		}
	}
}

// waive takes a state that the agent has made. One that is missing or empty may only be a step to the next.
func (c *rivalChanges) waive(own outline) {
	if !own.isBlank {
		delete(c.older, own.Node)
		maps.Copy(c.known, own.lines)
		maps.DeleteFunc(c.lines, func(line uint64, wanted bool) bool { return own.lines[line] != wanted })
		for at, count := range c.seams {
			c.seams[at] = max(count, own.seams[at])
		}
	}
}

// areUndoneBy judges a state by where it came from.
func (c *rivalChanges) areUndoneBy(file outline, from origin) bool {
	undone := c.older[file.Node] && (from != fromFile || file.isBlank || file.Node != c.dropped)
	for at, count := range c.seams {
		undone = undone || from >= fromFile && file.seams[at] > count
	}
	isNewWork := from <= fromFile
	for line := range file.lines {
		isNewWork = isNewWork || from == fromArchive && !c.known[line]
	}
	for line, wanted := range c.lines {
		undone = undone || !isNewWork && file.lines[line] != wanted
	}
	return undone
}
