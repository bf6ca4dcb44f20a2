// Package branchtest gives tests a workspace in memory to make branches of.
package branchtest

import (
	"context"
	"maps"
	"math/big"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/branch"
	"github.com/branchyard/branchyard/internal/edit"
	"github.com/branchyard/branchyard/internal/keys"
	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/rope"
)

// Workspace holds every version of a workspace, and validates commits as the sequencer does.
// It implements branch.World and branch.Judge, and is safe for concurrent use.
type Workspace struct {
	t testing.TB

	mu        sync.Mutex
	settings  *branch.Settings
	versions  []*state
	changedAt map[keys.Key]uint64
	histories map[string]*edit.History
	skew      time.Duration
	failure   error
	reserved  []keys.Key
}

// New returns a workspace whose version 1 holds these regular files.
func New(t testing.TB, files map[string]string) *Workspace {
	w := &Workspace{t: t, settings: &branch.Settings{}, changedAt: map[keys.Key]uint64{}, histories: map[string]*edit.History{}}
	first := newState()
	for path, text := range files {
		first.put(path, agent.ModeFile|0o644, 1e18, []byte(text), 1)
	}
	w.versions = []*state{newState(), first}
	return w
}

// Configure sets the policy and the tenants.
func (w *Workspace) Configure(config *pb.Config) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.settings = branch.NewSettings(config)
}

// Branch returns a branch of the head, which is closed when the test ends.
func (w *Workspace) Branch(options branch.Options) *branch.Branch {
	options.Version = w.Head()
	b := branch.New(w.t.Context(), w, options)
	w.t.Cleanup(b.Close)
	return b
}

// Head returns the newest version.
func (w *Workspace) Head() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return uint64(len(w.versions) - 1)
}

// Files returns the content of every file at the head.
func (w *Workspace) Files() map[string]string {
	files := map[string]string{}
	for path, file := range w.state(w.Head()).files {
		files[path] = string(file.Content)
	}
	return files
}

// Commit seals a branch and commits it. It returns the names of the stale reads if there are any.
func (w *Workspace) Commit(b *branch.Branch) (conflicts []string) {
	w.t.Helper()
	effects, err := b.Seal()
	if err != nil {
		w.t.Fatal(err)
	}
	for _, content := range effects.Contents {
		content.Mutation.Body.Inline = content.Data
		if content.Source != nil {
			content.Mutation.Body.Inline = make([]byte, content.Mutation.Body.Size)
			if _, err := content.Source.ReadAt(content.Mutation.Body.Inline, 0); err != nil {
				w.t.Fatal(err)
			}
		}
	}
	names := b.Names()
	for _, stale := range w.Apply(&pb.Commit{Fork: effects.Fork, Reads: effects.Reads, Mutations: effects.Mutations}) {
		conflicts = append(conflicts, names[stale.Key])
	}
	slices.Sort(conflicts)
	return slices.Compact(conflicts)
}

// Apply commits mutations whose bodies are inline, unless a read is stale or an edit does not merge.
func (w *Workspace) Apply(commit *pb.Commit) []*pb.Stale {
	w.mu.Lock()
	defer w.mu.Unlock()
	if stale := w.stale(commit.Fork, commit.Reads); len(stale) > 0 {
		return stale
	}
	version, before := uint64(len(w.versions)), w.versions[len(w.versions)-1]
	mutations := slices.Clone(commit.Mutations)
	for i, m := range mutations {
		if m.Op == pb.Mutation_EDIT_FILE {
			rebased, err := w.histories[m.Key].Rebase(m.Edit)
			if err != nil {
				return []*pb.Stale{{Key: keys.File(m.Key), Version: before.files[m.Key].Version}}
			}
			mutations[i] = &pb.Mutation{Op: m.Op, Key: m.Key, Edit: rebased}
		}
	}
	after := before.clone()
	for _, m := range mutations {
		if err := after.apply(m, version); err != nil {
			w.t.Errorf("applying %v: %v", m, err)
		}
		switch m.Op {
		case pb.Mutation_EDIT_FILE:
			if w.histories[m.Key] == nil {
				w.histories[m.Key] = &edit.History{}
			}
			w.histories[m.Key].Add(version, m.Edit)
		case pb.Mutation_PUT_FILE, pb.Mutation_DELETE_FILE:
			delete(w.histories, m.Key)
			for dir := keys.Parent(m.Key); dir != ""; dir = keys.Parent(dir) {
				mutations = append(mutations, &pb.Mutation{Op: pb.Mutation_ADD_DIR, Key: dir})
			}
		}
	}
	for _, m := range mutations {
		if m.Op != pb.Mutation_ADD_DIR || before.isDir(m.Key) != after.isDir(m.Key) {
			keys.Changed(m, func(key keys.Key, _ bool) { w.changedAt[key] = version })
		}
	}
	w.versions = append(w.versions, after)
	return nil
}

func (w *Workspace) stale(since uint64, read []keys.Key) (stale []*pb.Stale) {
	for _, key := range read {
		if version := w.changedAt[key]; version > since {
			stale = append(stale, &pb.Stale{Key: key, Version: version})
		}
	}
	return stale
}

// Check implements branch.Judge.
func (w *Workspace) Check(_ context.Context, since uint64, served []keys.Key) (uint64, []*pb.Stale, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return uint64(len(w.versions) - 1), w.stale(since, served), nil
}

// Reserve implements branch.Judge. It notes the keys, and holds nobody back.
func (w *Workspace) Reserve(ctx context.Context, wanted *pb.Footprint, since uint64, served []keys.Key) (uint64, []*pb.Stale, error) {
	w.mu.Lock()
	w.reserved = append(w.reserved, wanted.Reads...)
	w.mu.Unlock()
	return w.Check(ctx, since, slices.Concat(wanted.Reads, served))
}

// Reserved returns every key that a branch has asked to reserve.
func (w *Workspace) Reserved() []keys.Key {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.reserved)
}

func (w *Workspace) state(version uint64) *state {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.versions[version]
}

// At implements branch.World.
func (w *Workspace) At(version uint64) branch.Snapshot { return w.state(version) }

// Settings implements branch.World.
func (w *Workspace) Settings() *branch.Settings {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.settings
}

// Now implements branch.World. Time stands still but for Pass.
func (w *Workspace) Now() time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Unix(0, 1e18).Add(w.skew)
}

// Pass moves the clock on.
func (w *Workspace) Pass(d time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.skew += d
}

// NewLock implements branch.World.
func (w *Workspace) NewLock() sync.Locker { return new(sync.Mutex) }

// NewSpill implements branch.World.
func (w *Workspace) NewSpill() (branch.Spill, error) { return os.CreateTemp(w.t.TempDir(), "spill") }

// Failed implements branch.World.
func (w *Workspace) Failed(cause error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.failure = cause
}

// Failure returns why a branch last failed, or nil.
func (w *Workspace) Failure() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.failure
}

// state is one version. It implements branch.Snapshot.
type state struct {
	files     map[string]*pb.Entry
	context   map[string][]byte
	counters  map[string]*big.Int
	mailboxes map[string][][]byte
}

func newState() *state {
	return &state{map[string]*pb.Entry{}, map[string][]byte{}, map[string]*big.Int{}, map[string][][]byte{}}
}

func (s *state) clone() *state {
	return &state{maps.Clone(s.files), maps.Clone(s.context), maps.Clone(s.counters), maps.Clone(s.mailboxes)}
}

func (s *state) put(path string, mode uint32, mtimeNs int64, content []byte, version uint64) {
	s.files[path] = &pb.Entry{
		Kind: pb.Entry_FILE, Version: version, BaseVersion: version, Mode: mode, MtimeNs: mtimeNs,
		Size: uint64(len(content)), Content: content, HasContent: len(content) < 1<<10,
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
	case pb.Mutation_EDIT_FILE:
		content, err := edit.Apply(rope.New(old.Content), m.Edit)
		s.put(m.Key, old.Mode, old.MtimeNs+1, content.Bytes(), version)
		s.files[m.Key].BaseVersion = old.BaseVersion
		return err
	case pb.Mutation_DELETE_FILE:
		if old == nil {
			return os.ErrNotExist
		}
		delete(s.files, m.Key)
	case pb.Mutation_PUT_CONTEXT:
		s.context[m.Key] = m.Value
	case pb.Mutation_DELETE_CONTEXT:
		delete(s.context, m.Key)
	case pb.Mutation_ADD_COUNTER:
		value, _ := s.Counter(context.Background(), m.Key)
		s.counters[m.Key] = new(big.Int).Add(value, big.NewInt(m.Amount))
	case pb.Mutation_SEND:
		s.mailboxes[m.Key] = append(slices.Clip(s.mailboxes[m.Key]), m.Value)
	case pb.Mutation_RECEIVE:
		s.mailboxes[m.Key] = s.mailboxes[m.Key][m.Amount:]
	}
	return nil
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
			if byName[name] = (&pb.Entry{Name: name, Kind: pb.Entry_FILE, Mode: file.Mode}); deeper {
				byName[name] = &pb.Entry{Name: name, Kind: pb.Entry_DIRECTORY}
			}
		}
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b *pb.Entry) int { return strings.Compare(a.Name, b.Name) }), nil
}

func (s *state) ReadRange(_ context.Context, _ string, file *pb.Entry, offset int64, length int) ([]byte, error) {
	return file.Content[offset:min(int(offset)+length, len(file.Content))], nil
}

func (s *state) Rope(_ context.Context, _ string, file *pb.Entry) (rope.Rope, error) {
	return rope.New(file.Content), nil
}

func (s *state) ContextGet(_ context.Context, key string) ([]byte, bool, error) {
	value, found := s.context[key]
	return value, found, nil
}

func (s *state) ContextList(_ context.Context, prefix string, _ bool) (found []*pb.Entry, _ error) {
	for _, key := range slices.Sorted(maps.Keys(s.context)) {
		if strings.HasPrefix(key, prefix) {
			found = append(found, &pb.Entry{Name: key, Content: s.context[key]})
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
