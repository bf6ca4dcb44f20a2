package storeclient

import (
	"cmp"
	"context"
	"fmt"
	"slices"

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
	ropeCost, editCost = 8 << 10, 512
)

// ropes holds versions of one merged file that descend from one body, because branches of many ages read it at once.
type ropes struct {
	base     uint64
	turn     chan struct{} // held while fetching, so that concurrent readers share the work
	versions []version     // by edits
}

type version struct {
	edits   uint64
	content rope.Rope
}

// Rope returns the content of a file that may be large and often edited. It fetches only the splices that the client lacks.
func (s Snapshot) Rope(ctx context.Context, path string, file *pb.Entry) (rope.Rope, error) {
	if file.HasContent {
		return rope.New(file.Content), nil
	}
	known := s.client.ropesOf(path, file)
	if err := s.client.runtime.Acquire(ctx, known.turn); err != nil {
		return rope.Rope{}, err
	}
	defer func() { <-known.turn }()
	place, found := slices.BinarySearchFunc(known.versions, file.Edits, func(v version, edits uint64) int { return cmp.Compare(v.edits, edits) })
	if found {
		return known.versions[place].content, nil
	}
	var fresh []version
	var err error
	if place > 0 && file.Edits-known.versions[place-1].edits <= max(maxRopes, file.Size/editCost) {
		fresh, err = s.advance(ctx, path, file, known.versions[place-1])
	}
	if len(fresh) == 0 && err == nil {
		var content []byte
		content, err = join(file.Size, s.filePages(ctx, path, file))
		fresh = []version{{file.Edits, rope.New(content)}}
		// The next reader will want a newer version more likely than an older one, and those share no memory with this.
		known.versions, place = slices.Delete(known.versions, 0, place), 0
		if len(known.versions) > maxRopes/2 {
			known.versions = known.versions[len(known.versions)-1:]
		}
	}
	if err != nil {
		return rope.Rope{}, err
	}
	known.versions = thin(slices.Insert(known.versions, place, fresh...))
	return fresh[len(fresh)-1].content, nil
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

// advance returns some versions of a file after from, ending with the file's own, or none if it must be read whole.
func (s Snapshot) advance(ctx context.Context, path string, file *pb.Entry, from version) (fresh []version, err error) {
	shard, err := s.client.shardOf(ctx, pb.Space_PATHS, path)
	if err != nil {
		return nil, err
	}
	request := &pb.EditsRequest{
		Tenant: s.Tenant, Path: path, After: from.edits, Version: file.Version, BaseVersion: file.BaseVersion, Through: file.Edits, Size: file.Size,
	}
	_, err = ask(ctx, s.client, storeapi.Edits, shard, request, func(reply *pb.EditsReply) (err error) {
		fresh, err = replay(from, reply.Edits, file)
		return err
	})
	return fresh, err
}

func replay(last version, edits []byte, file *pb.Entry) (fresh []version, err error) {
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
	}
	if len(fresh) > 0 && (last.edits != file.Edits || uint64(last.content.Len()) != file.Size) {
		return nil, fmt.Errorf("it sent edits up to number %d, which make %d bytes", last.edits, last.content.Len())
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
