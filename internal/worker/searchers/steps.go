package searchers

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/search"
)

// mostChanges bounds the paths of the commits in one step, and mostBytes all the content that is held.
const mostChanges, mostBytes = 1 << 14, 64 << 20

var errTooMuch = errors.New("too much has changed")

// A change is what one step does to a path.
type change struct {
	path          string
	before, after *file
	unknown       bool
}

// A file is whatever is at a path, which may be a directory or nothing. Its content is made once, if it is needed.
type file struct {
	entry   *pb.Entry
	load    func(context.Context) ([]byte, error)
	content []byte
}

func (f *file) read(ctx context.Context, length uint64) (_ []byte, err error) {
	if f.content == nil && f.load != nil {
		if f.content, err = f.load(ctx); err != nil {
			f.content = nil
			return nil, err
		}
	}
	if uint64(len(f.content)) != f.entry.Size {
		return nil, errors.New("an edit does not fit its file")
	}
	return f.content[:length], nil
}

// steps makes changes out of commits and cargoes.
type steps struct {
	source  search.Source
	version uint64
	// latest has each path that the cargoes change, and the directories above, after those that have been taken.
	latest map[string]*file
	bytes  uint64
}

func (s *steps) afford(bytes uint64) error {
	if s.bytes += bytes; s.bytes > mostBytes {
		return errTooMuch
	}
	return nil
}

func (s *steps) stored(version uint64, path string, entry *pb.Entry) *file {
	return &file{entry: entry, load: func(ctx context.Context) ([]byte, error) {
		if err := s.afford(entry.Size); err != nil {
			return nil, err
		}
		return s.source.Read(ctx, version, search.File{Path: path, Entry: entry}, entry.Size)
	}}
}

func (s *steps) between(ctx context.Context, from, to uint64) (changes []change, err error) {
	if from == to {
		return nil, nil
	}
	var paths []string
	err = s.source.Changed(ctx, from, to, func(string) bool { return true }, func(f search.File) error {
		if len(paths) == mostChanges {
			return errTooMuch
		}
		paths, changes = append(paths, f.Path), append(changes, change{path: f.Path, after: s.stored(to, f.Path, f.Entry)})
		return nil
	})
	if err != nil {
		return nil, err
	}
	entries, err := s.source.Lookup(ctx, from, paths)
	for i, entry := range entries {
		changes[i].before = s.stored(from, paths[i], entry)
	}
	return changes, err
}

func (s *steps) lookUp(ctx context.Context, cargoes []*pb.Cargo) error {
	for _, cargo := range cargoes {
		for _, m := range cargo.Mutations {
			for path := m.Key; m.Op <= pb.Mutation_DELETE_FILE && path != ""; path = keys.Parent(path) {
				s.latest[path] = nil
			}
		}
	}
	paths := slices.Sorted(maps.Keys(s.latest))
	entries, err := s.source.Lookup(ctx, s.version, paths)
	for i, entry := range entries {
		s.latest[paths[i]] = s.stored(s.version, paths[i], entry)
	}
	return err
}

// take returns the changes of a cargo's next mutation. A removal is taken to empty every directory above it.
func (s *steps) take(m *pb.Mutation) []change {
	before, after, above := s.latest[m.Key], &file{entry: &pb.Entry{}}, &file{entry: &pb.Entry{Kind: pb.Entry_DIRECTORY}}
	switch m.Op {
	case pb.Mutation_PUT_FILE:
		after.content = m.Body.GetInline()
		after.entry = &pb.Entry{Kind: pb.Entry_FILE, Mode: m.Mode, Size: uint64(len(after.content))}
	case pb.Mutation_EDIT_FILE:
		after = s.afterEdit(before, m.Edit)
	default:
		above = after
	}
	changes := []change{{path: m.Key, before: before, after: after}}
	s.latest[m.Key] = after
	for dir := keys.Parent(m.Key); dir != ""; dir = keys.Parent(dir) {
		if s.latest[dir].entry.Kind != above.entry.Kind {
			changes, s.latest[dir] = append(changes, change{path: dir, before: s.latest[dir], after: above}), above
		}
	}
	return changes
}

func (s *steps) afterEdit(before *file, change *pb.Edit) *file {
	size := change.BaseSize
	for _, splice := range change.Splices {
		size += uint64(len(splice.Insert)) - splice.Remove
	}
	entry := &pb.Entry{Kind: pb.Entry_FILE, Mode: before.entry.Mode, Size: size}
	return &file{entry: entry, load: func(ctx context.Context) ([]byte, error) {
		base, err := before.read(ctx, before.entry.Size)
		if err = errors.Join(err, s.afford(size)); err != nil {
			return nil, err
		}
		after, err := edit.Apply(rope.New(base), change)
		if err != nil {
			return nil, err
		}
		return after.Bytes(), nil
	}}
}
