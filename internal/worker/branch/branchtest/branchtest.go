// Package branchtest gives tests a workspace in memory to make branches of.
package branchtest

import (
	"cmp"
	"context"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/filetime"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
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
	return w.CommitUnlessHeld(b, nil)
}

// CommitUnlessHeld is Commit for a branch that is dropped if it would change one of the held keys.
func (w *Workspace) CommitUnlessHeld(b *branch.Branch, held []keys.Key) (conflicts []string) {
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
	for _, stale := range w.apply(effects, held) {
		conflicts = append(conflicts, names[stale.Key])
	}
	slices.Sort(conflicts)
	return slices.Compact(conflicts)
}

// apply commits effects whose bodies are inline, unless a read is stale or an edit does not merge.
func (w *Workspace) apply(commit *branch.Effects, held []keys.Key) []*pb.Stale {
	w.mu.Lock()
	defer w.mu.Unlock()
	if stale := w.stale(commit.Fork, commit.Reads); len(stale) > 0 {
		return stale
	}
	version, before := uint64(len(w.versions)), w.versions[len(w.versions)-1]
	mutations, merger := slices.Clone(commit.Mutations), filetime.Merger{Commit: commit.Mutations}
	for i, m := range mutations {
		if m.Op == pb.Mutation_EDIT_FILE {
			rebased, err := w.histories[m.Key].Rebase(m.Edit)
			if err != nil {
				return []*pb.Stale{{Key: keys.File(m.Key), Version: before.files[m.Key].Version}}
			}
			mutations[i] = merger.Rebased(m, rebased)
		}
	}
	after := before.clone()
	for _, m := range mutations {
		if err := after.apply(m, version); err != nil {
			w.t.Errorf("applying %v: %v", m, err)
		}
		if m.Op == pb.Mutation_PUT_FILE || m.Op == pb.Mutation_DELETE_FILE {
			for dir := keys.Parent(m.Key); dir != ""; dir = keys.Parent(dir) {
				mutations = append(mutations, &pb.Mutation{Op: pb.Mutation_ADD_DIR, Key: dir})
			}
		}
	}
	var changed []keys.Key
	for _, m := range mutations {
		if m.Op != pb.Mutation_ADD_DIR || before.isDir(m.Key) != after.isDir(m.Key) {
			keys.Changed(m, func(key keys.Key, _ bool) { changed = append(changed, key) })
		}
	}
	if slices.ContainsFunc(changed, func(key keys.Key) bool { return slices.Contains(held, key) }) {
		return nil
	}
	for _, key := range changed {
		w.changedAt[key] = version
	}
	for _, m := range mutations {
		switch m.Op {
		case pb.Mutation_PUT_FILE, pb.Mutation_DELETE_FILE:
			delete(w.histories, m.Key)
		case pb.Mutation_EDIT_FILE:
			w.histories[m.Key] = cmp.Or(w.histories[m.Key], &edit.History{})
			w.histories[m.Key].Add(version, m.Edit)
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
	w.reserved = slices.Concat(w.reserved, wanted.Reads, wanted.Writes)
	w.mu.Unlock()
	return w.Check(ctx, since, slices.Concat(wanted.Reads, wanted.Writes, served))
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
func (w *Workspace) At(version uint64) branch.Snapshot { return snapshot{w.state(version), w, version} }

type snapshot struct {
	*state
	workspace *Workspace
	version   uint64
}

func (s snapshot) Current(ctx context.Context, space pb.Space, names []string) (found []*pb.Entry, err error) {
	var read []keys.Key
	for _, name := range names {
		if space == pb.Space_PATHS {
			read = append(read, keys.File(name), keys.Dir(name))
			continue
		}
		entry := &pb.Entry{}
		if value, ok := s.context[name]; ok {
			entry.Kind, entry.Content = pb.Entry_VALUE, value.Content
		}
		read, found = append(read, keys.Context(name)), append(found, entry)
	}
	if _, stale, _ := s.workspace.Check(ctx, s.version, read); len(stale) > 0 {
		return nil, nil
	} else if space == pb.Space_PATHS {
		return s.Lookup(ctx, names, true)
	}
	return found, nil
}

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
func (w *Workspace) NewSpill() (branch.Spill, error) {
	file, err := os.CreateTemp(w.t.TempDir(), "spill")
	return spill{file}, err
}

type spill struct{ *os.File }

func (spill) Reserve(int64) error { return nil }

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
