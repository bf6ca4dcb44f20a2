package branchtest

import (
	"cmp"
	"context"
	"crypto/sha256"
	"iter"
	"maps"
	"math/big"
	"os"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// state is one version.
type state struct {
	files     map[string]*pb.Entry
	context   map[string]*pb.Entry
	counters  map[string]*big.Int
	mailboxes map[string][][]byte
	values    map[valueName]*pb.Entry
	// others has the directories, and the paths that have been removed.
	others map[string]*pb.Entry
}

type valueName struct {
	space pb.Space
	name  string
}

func newState() *state {
	return &state{map[string]*pb.Entry{}, map[string]*pb.Entry{}, map[string]*big.Int{}, map[string][][]byte{}, map[valueName]*pb.Entry{}, map[string]*pb.Entry{}}
}

func (s *state) clone() *state {
	return &state{maps.Clone(s.files), maps.Clone(s.context), maps.Clone(s.counters), maps.Clone(s.mailboxes), maps.Clone(s.values), maps.Clone(s.others)}
}

func (s *state) put(path string, mode uint32, mtimeNs int64, content []byte, version uint64) {
	sum := sha256.Sum256(content)
	delete(s.others, path)
	for dir := keys.Parent(path); dir != "" && s.others[dir].GetKind() != pb.Entry_DIRECTORY; dir = keys.Parent(dir) {
		s.others[dir] = &pb.Entry{Kind: pb.Entry_DIRECTORY, Version: version}
	}
	s.files[path] = &pb.Entry{
		Kind: pb.Entry_FILE, Version: version, BaseVersion: version, Mode: mode, MtimeNs: mtimeNs,
		Size: uint64(len(content)), Content: content, HasContent: len(content) < 1<<10,
		Body: &pb.Body{Sha256: sum[:], Size: uint64(len(content))},
	}
}

func (s *state) apply(m *pb.Mutation, version uint64) error {
	old := s.files[m.Key]
	switch m.Op {
	case pb.Mutation_PUT_FILE:
		if m.Creates != (old == nil) || s.isDir(m.Key) {
			return os.ErrExist
		}
		s.put(m.Key, m.Mode, m.MtimeNs, m.Body.Inline, version)
		s.files[m.Key].Age = m.Age
	case pb.Mutation_EDIT_FILE:
		content, err := edit.Apply(rope.New(old.Content), m.Edit)
		s.put(m.Key, old.Mode, m.MtimeNs, content.Bytes(), version)
		s.files[m.Key].BaseVersion, s.files[m.Key].Age = old.BaseVersion, m.Age
		return err
	case pb.Mutation_DELETE_FILE:
		if old == nil {
			return os.ErrNotExist
		}
		delete(s.files, m.Key)
		for path := m.Key; path != "" && !s.isDir(path); path = keys.Parent(path) {
			s.others[path] = &pb.Entry{Version: version}
		}
	case pb.Mutation_PUT_CONTEXT:
		s.touch(pb.Space_CONTEXT, m.Key, version)
		s.context[m.Key] = &pb.Entry{Name: m.Key, Version: version, Size: uint64(len(m.Value)), Content: m.Value}
	case pb.Mutation_DELETE_CONTEXT:
		s.touch(pb.Space_CONTEXT, m.Key, version).Kind = pb.Entry_MISSING
		delete(s.context, m.Key)
	case pb.Mutation_ADD_COUNTER:
		s.touch(pb.Space_COUNTERS, m.Key, version)
		value, _ := s.Counter(context.Background(), m.Key)
		s.counters[m.Key] = new(big.Int).Add(value, big.NewInt(m.Amount))
	case pb.Mutation_SEND:
		s.touch(pb.Space_MAILBOXES, m.Key, version).Next++
		s.mailboxes[m.Key] = append(slices.Clip(s.mailboxes[m.Key]), m.Value)
	case pb.Mutation_RECEIVE:
		s.touch(pb.Space_MAILBOXES, m.Key, version).Oldest += uint64(m.Amount)
		s.mailboxes[m.Key] = s.mailboxes[m.Key][m.Amount:]
	}
	return nil
}

// touch gives a value a new entry, as of a version.
func (s *state) touch(space pb.Space, name string, version uint64) *pb.Entry {
	key := valueName{space, name}
	s.values[key] = &pb.Entry{Kind: pb.Entry_VALUE, Version: version, Oldest: s.values[key].GetOldest(), Next: s.values[key].GetNext()}
	return s.values[key]
}

func (s *state) Value(_ context.Context, space pb.Space, name string) (*pb.Entry, error) {
	return cmp.Or(s.values[valueName{space, name}], &pb.Entry{}), nil
}

func (s *state) isDir(dir string) bool {
	for path := range s.files {
		if strings.HasPrefix(path, dir+"/") {
			return true
		}
	}
	return false
}

func (s *state) Lookup(_ context.Context, paths []string, _ bool) ([]*pb.Entry, error) {
	found := make([]*pb.Entry, len(paths))
	for i, path := range paths {
		if found[i] = s.files[path]; found[i] == nil {
			found[i] = &pb.Entry{}
			if s.isDir(path) {
				found[i].Kind = pb.Entry_DIRECTORY
			}
		}
	}
	return found, nil
}

func (s *state) List(_ context.Context, dir string, _ bool) ([]*pb.Entry, error) {
	byName := map[string]*pb.Entry{}
	for path, file := range s.files {
		if rest, inside := strings.CutPrefix("/"+path, strings.TrimSuffix("/"+dir, "/")+"/"); inside {
			name, _, deeper := strings.Cut(rest, "/")
			if byName[name] = file.CloneVT(); deeper {
				byName[name] = &pb.Entry{Kind: pb.Entry_DIRECTORY}
			}
			byName[name].Name = name
		}
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b *pb.Entry) int { return strings.Compare(a.Name, b.Name) }), nil
}

func (s *state) EntriesEver(_ context.Context, dir string) iter.Seq2[*pb.Entry, error] {
	return func(yield func(*pb.Entry, error) bool) {
		all := maps.Clone(s.others)
		maps.Copy(all, s.files)
		for _, path := range slices.Sorted(maps.Keys(all)) {
			e := all[path].CloneVT()
			if e.Name = path[strings.LastIndexByte(path, '/')+1:]; keys.Parent(path) == dir && !yield(e, nil) {
				return
			}
		}
	}
}

// HasRange, Cached and CachedList act as a cold worker does.
func (s *state) HasRange(*pb.Entry, int64, int) bool   { return false }
func (s *state) Cached(string, bool) *pb.Entry         { return nil }
func (s *state) CachedList(string) ([]*pb.Entry, bool) { return nil, false }

// Listed acts as if files of odd sizes were not cached, so that tests take both ways.
func (s *state) Listed(_ string, listed *pb.Entry) *pb.Entry {
	if listed.Size%2 == 1 {
		return nil
	}
	return listed
}

func (s *state) ReadRange(_ context.Context, path string, file *pb.Entry, offset int64, length int) ([]byte, error) {
	content := s.contentOf(path, file)
	return content[offset:min(int(offset)+length, len(content))], nil
}

// contentOf returns nothing for an entry without content whose path now holds another version.
func (s *state) contentOf(path string, file *pb.Entry) []byte {
	if stored := s.files[path]; stored != nil && stored.Version == file.Version {
		return stored.Content
	}
	return file.Content
}

func (s *state) Rope(_ context.Context, path string, file *pb.Entry) (rope.Rope, error) {
	return rope.New(s.contentOf(path, file)), nil
}

// Excerpt acts as if every file were large and hot.
func (s *state) Excerpt(_ context.Context, path string, file *pb.Entry, key string) (*pb.Excerpt, error) {
	return merge.ExcerptOf(rope.New(s.contentOf(path, file)), key), nil
}

func (s *state) ContextGet(_ context.Context, key string) ([]byte, bool, error) {
	value, found := s.context[key]
	return value.GetContent(), found, nil
}

func (s *state) ContextList(_ context.Context, prefix string, _ bool) (found []*pb.Entry, _ error) {
	for _, key := range slices.Sorted(maps.Keys(s.context)) {
		if strings.HasPrefix(key, prefix) {
			found = append(found, s.context[key])
		}
	}
	return found, nil
}

func (s *state) Counter(_ context.Context, key string) (*big.Int, error) {
	if value := s.counters[key]; value != nil {
		return value, nil
	}
	return new(big.Int), nil
}

func (s *state) Messages(_ context.Context, mailbox string, skip, limit int) ([][]byte, int, error) {
	all := s.mailboxes[mailbox]
	return all[min(skip, len(all)):min(skip+limit, len(all))], len(all), nil
}
