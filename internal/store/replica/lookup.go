package replica

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/delta"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Scratch is the memory for one lookup after another. Its zero value is ready.
type Scratch struct {
	reply     pb.LookupReply
	sightings []sighting
	record    []byte // as read from a segment
	rewritten []byte // the same, after a delta
	contents  []byte // the entries that come with content
}

// Lookup answers a LookupRequest.
func (r *Replica) Lookup(request *pb.LookupRequest) (*pb.LookupReply, error) {
	return r.LookupWith(new(Scratch), request)
}

// LookupWith is Lookup with a reply that lasts until scratch is used again.
func (r *Replica) LookupWith(scratch *Scratch, request *pb.LookupRequest) (*pb.LookupReply, error) {
	reply, sightings, size := &scratch.reply, scratch.sightings[:0], 0
	if len(request.Names) == 0 { // it asks only what has changed
		if err := r.reaches(request.Version); err != nil {
			return nil, err
		}
	}
	for _, text := range request.Names {
		s := r.shards[storeapi.ShardOf(request.Space, text, len(r.shards))]
		if err := s.covers(request.Version, request.Version); err != nil {
			return nil, err
		}
		sightings = append(sightings, sightingOf(s, name{request.Space, text}))
	}
	reply.Entries, scratch.sightings, scratch.contents = reply.Entries[:0], sightings, scratch.contents[:0]
	for i := 0; i < len(sightings) && size < storeapi.PageSize; i++ {
		if i%lookupBatch == 0 {
			r.sight(sightings[i:min(i+lookupBatch, len(sightings))])
		}
		s := sightings[i].shard
		found, err := r.resolve(&sightings[i], request.Version, request.OnlyCurrent)
		if err = cmp.Or(s.covers(request.Version, request.Version), err); err != nil {
			return nil, err
		}
		encoded, known := found.encoded(), uint64(0)
		if i < len(request.Known) {
			known = request.Known[i]
		}
		if known == found.version() && known != 0 {
			encoded = nil
		} else if request.Content && found.small() && !follows(found, known) {
			encoded = r.withContent(&sightings[i], found, scratch)
		}
		reply.Entries, size = append(reply.Entries, encoded), size+len(encoded)
	}
	reply.Changes = r.pathChanges(request.ChangesAfter)
	return reply, nil
}

// reaches returns a BehindError for the furthest shard, unless that has applied a version.
func (r *Replica) reaches(version uint64) error {
	furthest, err := uint64(0), ErrNotHeld
	for _, s := range r.shards {
		if at := s.at.Load(); at != nil && at.version >= version {
			return nil
		} else if at != nil && at.version >= furthest {
			furthest, err = at.version, BehindError{s.number}
		}
	}
	return err
}

// follows reports whether a file's content follows from its delta and an earlier version of it.
func follows(found current, earlier uint64) bool {
	base := delta.BaseOf(found.delta())
	return base.Serial != 0 && base.Version <= earlier && earlier < found.version()
}

// smallContent returns a small file's content, which lasts until scratch is used again.
func (r *Replica) smallContent(seen *sighting, found current, scratch *Scratch) (content []byte, err error) {
	piece, staged := found.piece(seen.shard.number)
	if !staged {
		return found.inline(), nil
	}
	scratch.record = slices.Grow(scratch.record, headerSize+int(found.location().length))
	content, sound := r.segments.read(piece, found.location(), scratch.record)
	if !sound {
		// The piece has been moved, or the version before this one was not cached.
		var at location
		if content, at, err = r.findPiece(piece); err != nil {
			return nil, err
		}
		seen.shard.currents.relocate(seen.hash, found, at)
	}
	if len(found.delta()) == 0 {
		return content, nil
	}
	scratch.rewritten, err = delta.Apply(scratch.rewritten[:0], content, found.delta())
	return scratch.rewritten, err
}

// withContent returns a small file's encoded entry with its content. It leaves out content that is damaged,
// and the caller then asks for that by itself, here and at other replicas.
func (r *Replica) withContent(seen *sighting, found current, scratch *Scratch) []byte {
	content, err := r.smallContent(seen, found, scratch)
	if err != nil {
		return found.encoded()
	}
	const contentField, hasContentField = 9, 10
	start := len(scratch.contents)
	scratch.contents = append(scratch.contents, found.encoded()...)
	scratch.contents = protowire.AppendBytes(protowire.AppendTag(scratch.contents, contentField, protowire.BytesType), content)
	scratch.contents = protowire.AppendVarint(protowire.AppendTag(scratch.contents, hasContentField, protowire.VarintType), 1)
	return scratch.contents[start:]
}
