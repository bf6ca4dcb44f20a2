package gocheck

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/base/cache"
	"github.com/branchyard/branchyard/internal/worker/sandbox/buildcache"
	"github.com/branchyard/branchyard/internal/worker/seen"
)

const (
	// passBytes bounds the memory of a tenant's passes, and mostPasses how many a check compares for one binary.
	passBytes, mostPasses = 32 << 20, 4
	// mostWait bounds a wait for another check's work, which may never end.
	mostWait = 20 * time.Second
)

// A Key covers the inputs of some work.
type Key = [sha256.Size]byte

// A pass is that of one package's tests. It is immutable.
type pass struct {
	saw     *seen.Record
	printed string
}

// A Memory has what one tenant's checks have made on a worker. It is safe for concurrent use.
type Memory struct {
	caches *buildcache.Caches

	mu sync.Mutex
	// young and old are folders of the tools' outputs, or empty. Once young has half of the room, it takes old's place.
	young, old string
	youngBytes int64
	closed     bool
	passes     *cache.Cache[Key, []*pass]
	// working has the work that others may wait for.
	working map[Key]chan struct{}
}

// NewMemory returns one that must be closed.
func NewMemory(caches *buildcache.Caches) *Memory {
	return &Memory{caches: caches, passes: cache.New[Key, []*pass](passBytes), working: map[Key]chan struct{}{}}
}

// Close gives the room back. Checks that still use the memory find no outputs in it.
func (m *Memory) Close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.closed = true
	m.age()
	m.age()
}

func (m *Memory) age() {
	if m.old != "" {
		m.caches.Discard(m.old)
	}
	m.old, m.young, m.youngBytes = m.young, "", 0
}

// openOutput returns nil if there is none.
func (m *Memory) openOutput(key Key, room int64) *os.File {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, folder := range []string{m.young, m.old} {
		if folder == "" {
			continue
		}
		if file, err := os.Open(filepath.Join(folder, hex.EncodeToString(key[:]))); err == nil {
			if folder == m.old {
				m.takeLocked(key, file.Name(), room)
			}
			return file
		}
	}
	return nil
}

// takeOutput moves a whole file into the memory, if it can.
func (m *Memory) takeOutput(key Key, path string, room int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.takeLocked(key, path, room)
}

func (m *Memory) takeLocked(key Key, path string, room int64) {
	info, err := os.Stat(path)
	if err != nil || m.closed {
		return
	}
	const blockBytes = 4 << 10
	bytes := info.Size() + blockBytes
	if m.young != "" && m.youngBytes+bytes > room/2 {
		m.age()
	}
	if m.young == "" {
		m.young, err = m.caches.NewFolder()
	}
	if err == nil && os.Rename(path, filepath.Join(m.young, hex.EncodeToString(key[:]))) == nil {
		m.youngBytes += bytes
	}
}

func (m *Memory) passesOf(key Key) []*pass {
	m.mu.Lock()
	defer m.mu.Unlock()
	passes, _ := m.passes.Get(key)
	return passes
}

// addPass makes it the first that is compared.
func (m *Memory) addPass(key Key, p *pass) {
	m.mu.Lock()
	defer m.mu.Unlock()
	earlier, _ := m.passes.Get(key)
	passes, bytes := []*pass(nil), int64(0)
	for _, next := range slices.Concat([]*pass{p}, earlier) {
		size := next.saw.Bytes() + int64(len(next.printed))
		if len(passes) < mostPasses && !slices.Contains(passes, next) && bytes+size <= passBytes/8 {
			passes, bytes = append(passes, next), bytes+size
		}
	}
	const entryBytes = 128
	m.passes.Put(key, passes, entryBytes+bytes)
}

// findOrBegin reports whether find succeeds, if need be after one wait for another check that is at the same work.
// If not, others wait for the caller until it calls done. A caller with no waiting function does not wait.
func (m *Memory) findOrBegin(ctx context.Context, key Key, waiting func() (done func()), find func() bool) (found bool, done func()) {
	if find() {
		return true, func() {}
	}
	m.mu.Lock()
	ended, isBusy := m.working[key]
	if !isBusy {
		ended = make(chan struct{})
		m.working[key] = ended
	}
	m.mu.Unlock()
	done = func() {}
	if !isBusy {
		done = func() {
			m.mu.Lock()
			defer m.mu.Unlock()
			delete(m.working, key)
			close(ended)
		}
	} else if waiting != nil {
		defer waiting()()
		select {
		case <-ended:
		case <-time.After(mostWait):
		case <-ctx.Done():
		}
	}
	return find(), done // the work may also have ended just before the lock was taken
}
