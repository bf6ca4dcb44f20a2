package replica

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/search"
)

// A scan's work is counted in about nanoseconds.
const (
	scanPageWork       = 8_000_000
	nameWork, fileWork = 500, 2000
	bytesPerWork       = 2
	// A file is left to the caller, whose tenant can be stopped, if it is larger than this or could take more steps.
	scannedFileSize, scannedFileSteps = 4 << 20, 1 << 26
)

// Scan answers a ScanRequest.
func (r *Replica) Scan(request *pb.ScanRequest) (*pb.ScanReply, error) {
	compiled, err := search.CompileScan(request.Search)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", storeapi.ErrInvalid, err)
	}
	scan := scanner{Replica: r, search: compiled, reply: &pb.ScanReply{}}
	return scan.reply, r.reading(int(request.Shard), request.Version, request.Version, func(s *shard) (err error) {
		if err := r.settle(s); err != nil {
			return err
		}
		pieces := tableKey(s.number, tablePieces)
		if scan.pieces, err = r.db.NewIter(&pebble.IterOptions{LowerBound: pieces, UpperBound: successor(pieces)}); err != nil {
			return err
		}
		scan.shard = s
		return errors.Join(scan.page(request), scan.pieces.Close())
	})
}

type scanner struct {
	*Replica
	shard      *shard
	search     *search.Search
	pieces     *pebble.Iterator
	record     []byte
	reply      *pb.ScanReply
	work, size int
}

// page goes through the directory's own names, and then those of the directories under it.
func (s *scanner) page(request *pb.ScanRequest) (failure error) {
	prefixes := [][]byte{spaceKey(s.shard.number, pb.Space_PATHS)}
	if dir := s.search.Path; dir != "" {
		prefixes = [][]byte{appendText(bytes.Clone(prefixes[0]), dir), appendPartialText(prefixes[0], dir+"/")}
	}
	for _, prefix := range prefixes {
		err := s.groups(s.shard, later(prefix, request.Page), successor(prefix), request.Version, false, func(group []byte, entry *pb.Entry) bool {
			if s.work+s.search.Steps() >= scanPageWork || s.size >= storeapi.PageSize {
				s.reply.NextPage = bytes.Clone(group)
				return false
			}
			_, path := parseGroup(group)
			failure = s.try(path, entry)
			return failure == nil
		})
		if err != nil || failure != nil || len(s.reply.NextPage) > 0 {
			return cmp.Or(err, failure)
		}
	}
	return nil
}

func (s *scanner) try(path string, entry *pb.Entry) error {
	s.work += nameWork + len(path)*(len(s.search.Globs)+len(s.search.Where)) + s.search.GlobBytes
	leave := s.search.ObeysFile(path)
	if !leave {
		largest := uint64(min(scannedFileSize, scannedFileSteps/max(1, s.search.Slowness())))
		hit, err := s.search.Try(path, entry, largest, func(length uint64) ([]byte, error) { return s.read(path, entry, length) })
		if leave = hit.Kind == agent.HitUndecided && entry.Size > largest; err != nil || hit.Kind == "" {
			return err
		} else if !leave {
			s.add(&hit)
			return nil
		}
	}
	entry.Name, entry.Content, entry.HasContent = path, nil, false
	s.reply.Untried, s.size = append(s.reply.Untried, entry), s.size+entry.SizeVT()
	return nil
}

func (s *scanner) add(hit *agent.Hit) {
	before := len(s.reply.Hits)
	s.reply.Hits = hit.AppendFields(s.reply.Hits)
	for _, field := range s.reply.Hits[before:] {
		s.size += len(field) + 2
	}
}

// read is readFile, by a shorter way for a file that is one piece. The result lasts until the next read.
func (s *scanner) read(path string, file *pb.Entry, length uint64) ([]byte, error) {
	s.work += fileWork + int(max(length, min(file.Size, storeapi.PieceSize)))/bytesPerWork
	if body := file.Body; file.Edits == 0 && body.GetSerial() != 0 && file.Size <= storeapi.PieceSize {
		id := pieceID{body.Serial, s.shard.number, body.Ordinal, 0}
		if at, found := seekCommitted(s.pieces, id); found {
			if need := headerSize + int(at.length); cap(s.record) < need {
				s.record = make([]byte, 2*need)
			}
			if data, sound := s.segments.read(id, at, s.record); sound && uint64(len(data)) == file.Size {
				return data[:length], nil
			}
		}
	}
	return s.readFile(s.shard, path, file, 0, length)
}
