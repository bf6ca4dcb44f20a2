package queue

import (
	"context"
	"errors"
	"testing"

	"github.com/branchyard/branchyard/internal/base/tasks"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A fakeStorage keeps every version, and validates reads as the leader does.
type fakeStorage struct {
	Storage
	versions []map[string][]byte
	changed  map[keys.Key]uint64
	// deliver stands for the network, on the next commit only.
	deliver func(land func() error) error
}

func newFakeStorage() *fakeStorage {
	return &fakeStorage{versions: []map[string][]byte{{}}, changed: map[keys.Key]uint64{}}
}

func (s *fakeStorage) head() uint64 { return uint64(len(s.versions) - 1) }

func (s *fakeStorage) Head(context.Context) (uint64, uint64, error) { return s.head(), s.head(), nil }

func (s *fakeStorage) Get(_ context.Context, _ string, version uint64, names ...string) ([]*pb.Entry, error) {
	return []*pb.Entry{{Content: s.versions[version][names[0]]}}, nil
}

func (s *fakeStorage) Commit(_ string, _ bool, prepare func(uint64) (*pb.Commit, error)) error {
	fork := s.head()
	commit, err := prepare(fork)
	if err != nil {
		return err
	}
	land := func() error {
		for _, key := range commit.Reads {
			if s.changed[key] > fork {
				return errors.New("conflict")
			}
		}
		next := map[string][]byte{}
		s.versions = append(s.versions, next)
		for _, m := range commit.Mutations {
			next[m.Key], s.changed[keys.Context(m.Key)] = m.Value, s.head()
		}
		return nil
	}
	if deliver := s.deliver; deliver != nil {
		s.deliver = nil
		return deliver(land)
	}
	return land()
}

func TestAWriteLandsOnceAndOnlyAfterItsWritersOwn(t *testing.T) {
	storage, errLost := newFakeStorage(), errors.New("lost")
	first := newWriter(tasks.Runtime{}, storage, "red")
	write := func(w *writer, wantErr error, wantHead uint64) {
		t.Helper()
		if err := w.write(t.Context(), false, nil); !errors.Is(err, wantErr) || storage.head() != wantHead {
			t.Fatalf("got %v at version %d, want %v at %d", err, storage.head(), wantErr, wantHead)
		}
	}

	storage.deliver = func(land func() error) error { // the reply is lost
		_ = land()
		return errLost
	}
	write(first, nil, 1)

	var late func() error
	storage.deliver = func(land func() error) error { // the request is delayed
		late = land
		return errLost
	}
	write(first, nil, 2)
	if err := late(); err == nil {
		t.Fatal("a late copy landed")
	}

	second := newWriter(tasks.Runtime{}, storage, "red")
	if err := second.takeOver(t.Context(), storage.head()); err != nil {
		t.Fatal(err)
	}
	storage.deliver = func(land func() error) error { // another writer overtakes it
		write(second, nil, 3)
		return land()
	}
	write(first, errSuperseded, 3)
	entries, err := storage.Get(t.Context(), "red", storage.head(), tokenPrefix+"red")
	if err != nil {
		t.Fatal(err)
	}
	if token := string(entries[0].Content); first.knows(token) || !second.knows(token) {
		t.Fatal("the writers are wrong about which is current")
	}
}
