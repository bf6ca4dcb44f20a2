package storeclient

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// maxRopes is how many versions of one file are kept. They share nearly all their memory.
	maxRopes = 128
	// ropeCost is about what one more version takes, and editCost what fetching an edit costs in bytes of file.
	ropeCost, editCost = 8 << 10, 128
)

// ropes holds versions of one merged file that descend from one body, because branches of many ages read it at once.
type ropes struct {
	base     uint64
	turn     chan struct{} // held while fetching, so that concurrent readers share the work
	versions []version     // by edits

	mutex   sync.Mutex
	waiting []*reader
}

type version struct {
	edits   uint64
	content rope.Rope
}

// A reader waits for one version of a file. Whoever has the turn may give it that.
type reader struct {
	file    *pb.Entry
	content *rope.Rope // guarded by the turn
}

// Rope returns the content of a file that may be large and often edited. It fetches only the splices that the client lacks.
func (s Snapshot) Rope(ctx context.Context, path string, file *pb.Entry) (rope.Rope, error) {
	if file.HasContent {
		return rope.New(file.Content), nil
	}
	known, self := s.client.ropesOf(path, file), &reader{file: file}
	defer known.enter(self)()
	if err := s.client.runtime.Acquire(ctx, known.turn); err != nil {
		return rope.Rope{}, err
	}
	defer func() { <-known.turn }()
	if self.content != nil {
		return *self.content, nil
	}
	place, found := known.find(file.Edits)
	if found {
		return known.versions[place].content, nil
	}
	if place > 0 && worthReplaying(known.versions[place-1], file) {
		if err := s.advance(ctx, path, known, known.versions[place-1], self); err != nil {
			return rope.Rope{}, err
		} else if self.content != nil {
			return *self.content, nil
		}
	}
	content, err := join(file.Size, s.filePages(ctx, path, file))
	if err != nil {
		return rope.Rope{}, err
	}
	// The next reader will want a newer version more likely than an older one, and those share no memory with this.
	known.versions = slices.Delete(known.versions, 0, place)
	if len(known.versions) > maxRopes/2 {
		known.versions = known.versions[len(known.versions)-1:]
	}
	whole := version{file.Edits, rope.New(content)}
	known.keep(whole)
	return whole.content, nil
}

func worthReplaying(from version, to *pb.Entry) bool {
	return from.edits < to.Edits && to.Edits-from.edits <= max(maxRopes, to.Size/editCost)
}

// enter counts a reader as waiting until leave is called.
func (r *ropes) enter(self *reader) (leave func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.waiting = append(r.waiting, self)
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.waiting = slices.DeleteFunc(r.waiting, func(other *reader) bool { return other == self })
	}
}

// following returns the readers that edits could serve from a version, oldest first. It needs the turn, as find and keep do.
func (r *ropes) following(from version) []*reader {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	readers := slices.DeleteFunc(slices.Clone(r.waiting), func(w *reader) bool { return w.content != nil || !worthReplaying(from, w.file) })
	slices.SortFunc(readers, func(a, b *reader) int { return cmp.Compare(a.file.Edits, b.file.Edits) })
	return readers
}

func (r *ropes) find(edits uint64) (place int, found bool) {
	return slices.BinarySearchFunc(r.versions, edits, func(v version, edits uint64) int { return cmp.Compare(v.edits, edits) })
}

func (r *ropes) keep(fresh ...version) {
	for _, v := range fresh {
		if place, found := r.find(v.edits); !found {
			r.versions = slices.Insert(r.versions, place, v)
		}
	}
	r.versions = thin(r.versions)
}

func (c *Client) hasRopes(path string, file *pb.Entry) bool {
	part := c.ropes.lock(path)
	defer part.Unlock()
	known, _ := part.Get(path)
	return known != nil && known.base == file.BaseVersion
}

func (c *Client) ropesOf(path string, file *pb.Entry) *ropes {
	part := c.ropes.lock(path)
	defer part.Unlock()
	known, _ := part.Get(path)
	if known == nil || known.base != file.BaseVersion {
		replaced := known != nil && known.base > file.BaseVersion
		if known = (&ropes{base: file.BaseVersion, turn: make(chan struct{}, 1)}); replaced {
			return known
		}
	}
	part.Put(path, known, int64(file.Size+min(file.Edits+1, maxRopes)*ropeCost))
	return known
}

// advance serves self from an earlier version, unless the file must be read whole. The same call serves the others that wait,
// or their line would grow whenever they came faster than a store answers.
func (s Snapshot) advance(ctx context.Context, path string, known *ropes, from version, self *reader) error {
	readers := known.following(from)
	err := s.serve(ctx, path, known, from, readers)
	if err == nil && self.content == nil && readers[len(readers)-1] != self { // the edits for all were too large
		return s.serve(ctx, path, known, from, []*reader{self})
	}
	return err
}

// serve gives some readers, oldest first, their versions: all of them or none.
func (s Snapshot) serve(ctx context.Context, path string, known *ropes, from version, readers []*reader) error {
	shard, err := s.client.shardOf(ctx, pb.Space_PATHS, path)
	if err != nil {
		return err
	}
	file := readers[len(readers)-1].file
	request := &pb.EditsRequest{
		Tenant: s.Tenant, Path: path, After: from.edits, Version: file.Version, BaseVersion: file.BaseVersion, Through: file.Edits, Size: file.Size,
	}
	_, err = ask(ctx, s.client, storeapi.Edits, shard, request, func(reply *pb.EditsReply) error {
		fresh, err := replay(from, reply.Edits, readers)
		known.keep(fresh...)
		return err
	})
	return err
}

// replay applies the edits, if any, that lead to the last reader's version. It serves the readers, and returns some versions to keep.
func replay(last version, edits []byte, readers []*reader) (fresh []version, err error) {
	var contents []rope.Rope
	for len(edits) > 0 {
		encoded, size := protowire.ConsumeBytes(edits)
		var next pb.Edit
		if err := cmp.Or(protowire.ParseError(size), next.UnmarshalVTUnsafe(encoded)); err != nil {
			return nil, err
		}
		if last.content, err = edit.Apply(last.content, &next); err != nil {
			return nil, err
		}
		last.edits++
		fresh, edits = thin(append(fresh, last)), edits[size:]
		for _, next := range readers[len(contents):] {
			if next.file.Edits != last.edits || next.file.Size != uint64(last.content.Len()) {
				break
			}
			contents = append(contents, last.content)
		}
	}
	if len(fresh) > 0 && (len(contents) < len(readers) || last.edits != readers[len(readers)-1].file.Edits) {
		return nil, fmt.Errorf("it sent edits up to number %d, which make %d bytes", last.edits, last.content.Len())
	}
	for i := range contents {
		readers[i].content = &contents[i]
	}
	return fresh, nil
}

// thin drops every second version of the older half once there are too many, so that versions lie
// further apart the older they are. It keeps the first and the last.
func thin(versions []version) []version {
	for len(versions) > maxRopes {
		half, place := len(versions)/2, -1
		versions = slices.DeleteFunc(versions, func(version) bool {
			place++
			return place < half && place%2 == 1
		})
	}
	return versions
}
