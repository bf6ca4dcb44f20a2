package replica

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/storeapi"
)

// Scratch is the memory for one lookup after another. Its zero value is ready.
type Scratch struct {
	reply     pb.LookupReply
	sightings []sighting
	record    []byte // as read from a segment
	contents  []byte // the entries that come with content
}

// Lookup answers a LookupRequest.
func (r *Replica) Lookup(request *pb.LookupRequest) (*pb.LookupReply, error) {
	return r.LookupWith(new(Scratch), request)
}

// LookupWith is Lookup with a reply that lasts until scratch is used again.
func (r *Replica) LookupWith(scratch *Scratch, request *pb.LookupRequest) (*pb.LookupReply, error) {
	reply, sightings, size := &scratch.reply, scratch.sightings[:0], 0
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
		encoded := found.encoded()
		if i < len(request.Known) && request.Known[i] == found.version() && found.version() != 0 {
			encoded = nil
		} else if request.Content && found.small() {
			encoded = r.withContent(s, found, scratch)
		}
		reply.Entries, size = append(reply.Entries, encoded), size+len(encoded)
	}
	return reply, nil
}

// withContent returns a small file's encoded entry with its content. It leaves out content that is damaged,
// and the caller then asks for that by itself, here and at other replicas.
func (r *Replica) withContent(s *shard, found current, scratch *Scratch) []byte {
	content := found.inline()
	if piece, staged := found.piece(s.number); staged {
		var sound bool
		var err error
		scratch.record = slices.Grow(scratch.record, headerSize+int(found.location().length))
		if content, sound = r.segments.read(piece, found.location(), scratch.record); !sound {
			if content, err = r.readPiece(piece); err != nil {
				return found.encoded()
			}
		}
	}
	const contentField, hasContentField = 9, 10
	start := len(scratch.contents)
	scratch.contents = append(scratch.contents, found.encoded()...)
	scratch.contents = protowire.AppendBytes(protowire.AppendTag(scratch.contents, contentField, protowire.BytesType), content)
	scratch.contents = protowire.AppendVarint(protowire.AppendTag(scratch.contents, hasContentField, protowire.VarintType), 1)
	return scratch.contents[start:]
}
