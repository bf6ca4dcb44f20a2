package archive

import (
	"context"
	"crypto/rand"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// errCollected says that `retain` has freed something that the archive lacks.
var errCollected = errors.New("`retain` has freed versions that the archive lacks")

// parallelParts is how many parts of one base's shard, or of one segment, are compressed and stored at once.
const parallelParts = 4

// A sink gathers a gateway's records, and stores them in parts as they come. It implements client.ArchiveSink.
type sink struct {
	store     func(name string, part *pb.ArchiveVolume) error
	prefix    string // of the parts' names
	partBytes int
	uploads   errgroup.Group

	gathered
	kept gathered // what an answer that is tried again goes back to
}

type gathered struct {
	parts   []string
	records [][]byte // that are in no part yet
	waiting int      // their size
	bytes   uint64   // of all records

	position *pb.ArchivePosition
	page     *pb.CopyReply
	// uncommitted has the serials of the runs that ended without a commit, since the last one.
	uncommitted []uint64
}

func (a *Archiver) newSink(ctx context.Context, prefix string) *sink {
	s := &sink{prefix: prefix, partBytes: a.PartBytes, store: func(name string, part *pb.ArchiveVolume) error {
		return a.put(ctx, name, part)
	}}
	s.uploads.SetLimit(parallelParts)
	return s
}

func (s *sink) Begin() { s.gathered = s.kept }

// keep has the next answer add to this one.
func (s *sink) keep() { s.kept = s.gathered }

func (s *sink) Add(encoded []byte) error {
	record := &pb.ArchiveRecord{}
	if err := record.UnmarshalVTUnsafe(encoded); err != nil {
		return err
	}
	switch kind := record.Kind.(type) {
	case *pb.ArchiveRecord_Collected:
		return errCollected
	case *pb.ArchiveRecord_Position:
		s.position = kind.Position
		return nil
	case *pb.ArchiveRecord_Page:
		s.page = kind.Page
	case *pb.ArchiveRecord_End:
		if s.uncommitted = append(s.uncommitted, kind.End.Serial); kind.End.Commit != nil {
			s.uncommitted = nil
		}
	}
	s.records, s.waiting, s.bytes = append(s.records, encoded), s.waiting+len(encoded), s.bytes+uint64(len(encoded))
	if s.waiting >= s.partBytes {
		s.flush()
	}
	return nil
}

// flush starts to store the records that wait as a part.
func (s *sink) flush() {
	if len(s.records) == 0 {
		return
	}
	name, part := s.prefix+rand.Text(), &pb.ArchiveVolume{Records: s.records}
	s.uploads.Go(func() error { return s.store(name, part) })
	s.parts, s.records, s.waiting = append(s.parts, name), nil, 0
}

// stored must succeed before any object names the parts.
func (s *sink) stored() error { return s.uploads.Wait() }
