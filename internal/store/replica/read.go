package replica

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/logfeed"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/delta"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// held returns a shard that the store holds, and its position.
func (r *Replica) held(number uint32) (*shard, *position, error) {
	if int(number) >= len(r.shards) {
		return nil, nil, fmt.Errorf("%w: there is no shard %d", storeapi.ErrInvalid, number)
	}
	s := r.shards[number]
	at := s.at.Load()
	if at == nil {
		return nil, nil, ErrNotHeld
	}
	return s, at, nil
}

// anyAge is the oldest version of a read that can tell by itself whether its rows were collected.
const anyAge = math.MaxUint64

// covers fails unless the shard holds every version from oldest to newest.
func (s *shard) covers(oldest, newest uint64) error {
	switch at := s.at.Load(); {
	case at == nil:
		return ErrNotHeld
	case at.version < newest:
		return BehindError{s.number}
	case oldest < at.horizon:
		return fmt.Errorf("%w: it starts at version %d", storeapi.ErrCollected, at.horizon)
	case oldest < at.wholeFrom:
		return ErrPartial
	}
	return nil
}

// reading runs read on a shard that covers some versions. Readers take no snapshot, so it checks again
// afterwards: rows are deleted only once the position has ruled them out.
func (r *Replica) reading(number int, oldest, newest uint64, read func(*shard) error) error {
	s, at, err := r.held(uint32(number))
	if err != nil {
		return err
	}
	if err := s.covers(oldest, newest); err != nil {
		return err
	}
	if err = read(s); !s.at.Load().sameTenure(at) {
		return ErrNotHeld
	} else if err != nil && oldest == anyAge && max(newest, at.horizon) < at.wholeFrom {
		return ErrPartial // a row that was missing may not have been copied yet, so only a peer can call it collected
	}
	return cmp.Or(s.covers(oldest, newest), err)
}

// List answers a ListRequest. The reply's entries may be shared, and must not be changed.
func (r *Replica) List(request *pb.ListRequest) (*pb.ListReply, error) {
	reply := &pb.ListReply{Changes: r.pathChanges(request.ChangesAfter)}
	return reply, r.reading(int(request.Shard), request.Version, request.Version, func(s *shard) error {
		if request.Space == pb.Space_PATHS && request.After == "" && len(request.Page) == 0 && !request.Content {
			return r.listDirectory(s, request, reply)
		}
		return r.listRows(s, request, reply)
	})
}

func (r *Replica) listRows(s *shard, request *pb.ListRequest, reply *pb.ListReply) error {
	prefix := appendPartialText(spaceKey(request.Shard, request.Space), request.Prefix)
	if request.Space == pb.Space_PATHS {
		prefix = append(prefix, 0)
		if err := r.reveal(prefix); err != nil {
			return err
		}
	}
	lower, size := later(prefix, request.Page), 0
	if request.After != "" {
		after := request.After
		if request.Space == pb.Space_PATHS {
			after = keys.Child(request.Prefix, after)
		}
		lower = later(lower, successor(groupKey(request.Shard, request.Space, after, true)))
	}
	return r.groups(s, lower, successor(prefix), request.Version, request.Removed, func(group []byte, entry *pb.Entry) bool {
		if size >= storeapi.PageSize {
			reply.NextPage = bytes.Clone(group)
			return false
		}
		if nameEntry(group, entry); !request.Content {
			entry.Content, entry.HasContent = nil, false
		} else if isSmall(entry) && !entry.HasContent {
			content, err := r.readFile(s, "", entry, 0, entry.Size) // only a merged file needs its path
			entry.Content, entry.HasContent = content, err == nil
		}
		reply.Entries, size = append(reply.Entries, entry), size+entry.SizeVT()
		return true
	})
}

// nameEntry makes a group's entry into one of a listing.
func nameEntry(group []byte, entry *pb.Entry) {
	var space pb.Space
	if space, entry.Name = parseGroup(group); space == pb.Space_PATHS {
		entry.Name = lastName(entry.Name)
	}
	if entry.Kind == pb.Entry_MISSING && group[len(group)-1] == 1 {
		entry.Mode = syscall.S_IFDIR
	}
}

// Read answers a ReadRequest, with a page at most.
func (r *Replica) Read(request *pb.ReadRequest) (*pb.ReadReply, error) {
	reply := &pb.ReadReply{}
	clamp := func(size uint64) (offset, length uint64) {
		offset = min(request.Offset, size)
		return offset, min(uint64(request.Length), storeapi.PageSize, size-offset)
	}
	if body := request.Body; body != nil {
		_, _, err := r.held(request.Shard)
		if offset, length := clamp(body.Size); err == nil {
			reply.Data, err = r.readBody(request.Shard, body, offset, length)
		}
		if errors.Is(err, ErrBehind) {
			if receipt, _ := r.Receipt(&pb.ReceiptRequest{Run: request.Run}); receipt.GetEnd().GetCollected() && cmp.Or(receipt.End.Serial, body.Serial) == body.Serial {
				err = storeapi.ErrCollected
			}
		}
		return reply, err
	}
	return reply, r.reading(keys.ShardOfPath(request.Path, len(r.shards)), anyAge, request.Version, func(s *shard) error {
		file, err := r.entryAt(s, name{pb.Space_PATHS, request.Path}, request.Version)
		if err != nil {
			return err
		} else if file.Kind != pb.Entry_FILE || file.Version != request.Version {
			missing := fmt.Errorf("%w: version %d did not write %q", storeapi.ErrInvalid, request.Version, request.Path)
			return cmp.Or(s.covers(request.Version, request.Version), missing)
		}
		if request.Key != "" {
			reply.Excerpt, err = r.excerpt(s, request.Path, file, request.Key)
			return err
		}
		offset, length := clamp(file.Size)
		reply.Data, err = r.readFile(s, request.Path, file, offset, length)
		return err
	})
}

// readFile returns a range that lies inside a file whose entry came from the rows.
func (r *Replica) readFile(s *shard, path string, file *pb.Entry, offset, length uint64) ([]byte, error) {
	switch {
	case file.Edits > 0:
		content, err := r.mergedContent(s, path, file, true)
		if err != nil {
			return nil, err
		}
		return content.Slice(int64(offset), int64(length)), nil
	case len(file.Body.GetDelta()) > 0:
		content, err := r.readRewritten(s, file.Body)
		if err != nil {
			return nil, err
		}
		return content[offset : offset+length], nil
	case !file.HasContent:
		return r.readBody(s.number, file.Body, offset, length)
	case uint64(len(file.Content)) != file.Size:
		return nil, fmt.Errorf("%w: %q has %d bytes of %d", ErrDamagedBody, path, len(file.Content), file.Size)
	}
	return file.Content[offset : offset+length], nil
}

// readRewritten returns all of a body that has a delta.
func (r *Replica) readRewritten(s *shard, body *pb.Body) ([]byte, error) {
	base := delta.BaseOf(body.Delta).Body()
	old, err := r.readBody(s.number, base, 0, base.Size)
	if err != nil {
		return nil, err
	}
	content, err := delta.Apply(nil, old, body.Delta)
	if err != nil || uint64(len(content)) != body.Size {
		return nil, fmt.Errorf("%w: a delta does not fit body %d.%d", ErrDamagedBody, base.Serial, base.Ordinal)
	}
	return content, nil
}

// Versions answers a VersionsRequest. Below the horizon it lists what has not been collected.
func (r *Replica) Versions(request *pb.VersionsRequest) (*pb.VersionsReply, error) {
	reply, size := &pb.VersionsReply{}, 0
	return reply, r.reading(keys.ShardOfPath(request.Path, len(r.shards)), anyAge, request.Version, func(s *shard) error {
		if request.After+1 < s.at.Load().partialBelow() {
			return ErrPartial
		}
		return r.changes(s, groupKey(s.number, pb.Space_PATHS, request.Path, false), request.Version, func(row *change) bool {
			if row.Entry.Version <= request.After {
				return false
			}
			if reply.More = size >= storeapi.PageSize || request.Limit > 0 && len(reply.Changes) == int(request.Limit); reply.More {
				return false
			}
			if row.Entry.Content, row.Entry.HasContent = nil, false; !request.Edits {
				row.Edit = nil
			}
			reply.Changes, size = append(reply.Changes, row), size+row.SizeVT()
			return true
		})
	})
}

// Messages answers a MessagesRequest.
func (r *Replica) Messages(request *pb.MessagesRequest) (*pb.MessagesReply, error) {
	reply, size := &pb.MessagesReply{}, 0
	return reply, r.reading(keys.ShardOfName(request.Mailbox, len(r.shards)), request.Version, request.Version, func(s *shard) error {
		first, end := messageKey(s.number, request.Mailbox, request.First), messageKey(s.number, request.Mailbox, request.End)
		return r.scan(first, end, func(key, value []byte) (bool, error) {
			reply.Messages, size = append(reply.Messages, slices.Clone(value)), size+len(key)+len(value)
			return size < storeapi.PageSize, nil
		})
	})
}

// History answers a HistoryRequest.
func (r *Replica) History(request *pb.HistoryRequest) (*pb.HistoryReply, error) {
	if request.First/keys.HistoryBlock != request.Last/keys.HistoryBlock {
		return nil, fmt.Errorf("%w: versions %d and %d are in different blocks", storeapi.ErrInvalid, request.First, request.Last)
	}
	reply, size := &pb.HistoryReply{}, 0
	return reply, r.reading(keys.ShardOfVersion(request.First, len(r.shards)), request.First, request.Last, func(s *shard) error {
		if s.at.Load().index < request.Index {
			return BehindError{s.number}
		}
		ranges, err := r.selected(s, request.Only, versionRange{request.First, request.Last})
		var receipt api.Receipt
		visit := func(key, value []byte) (bool, error) {
			if committed := key[tablePrefix+8] == 0; !committed && !request.Uncommitted {
				return true, nil
			} else if size >= storeapi.PageSize {
				reply.NextPage = bytes.Clone(key)
				return false, nil
			} else if request.Only != nil && len(reply.Ends)+len(request.Page) > 0 {
				if err := decodeListed(value, &receipt); err != nil || !storeapi.Selects(request.Only, &receipt) {
					return true, err
				}
			}
			end := &pb.End{}
			reply.Ends, size = append(reply.Ends, end), size+len(value)
			return true, end.UnmarshalVT(value)
		}
		for ; len(ranges) > 0 && reply.NextPage == nil && err == nil; ranges = ranges[1:] {
			err = r.scan(later(historyKey(s.number, ranges[0].first), request.Page), historyKey(s.number, ranges[0].last+1), visit)
		}
		return err
	})
}

// Chunk answers a ChunkRequest.
func (r *Replica) Chunk(request *pb.ChunkRequest) (*pb.Chunk, error) {
	chunk := &pb.Chunk{}
	return chunk, r.reading(logfeed.ShardOfChunks(request.Serial, len(r.shards)), request.Version, request.Version, func(s *shard) error {
		found, err := r.getMessage(chunkKey(s.number, request.Serial, request.Number), chunk)
		if err == nil && !found {
			return fmt.Errorf("%w: run %d has no chunk %d", storeapi.ErrInvalid, request.Serial, request.Number)
		}
		return err
	})
}
