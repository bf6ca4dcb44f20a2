package sandbox

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// fallocate could fill the caches' disk between two looks at it. So the seccomp filter holds each call until the
// worker lets it through, which it does no faster than the bytes could be written. That goes by the length alone,
// which the program cannot change meanwhile, as it could the file that a descriptor names.
const (
	allocationPerSecond = 1 << 30
	// A larger allocation is not supported. C libraries then fall back on writing.
	largestAllocation = 1 << 30
)

// An allocationPace is shared by a tenant's sandboxes.
type allocationPace struct {
	mu   sync.Mutex
	next time.Time
}

// admit waits until earlier allocations have been paid for. This one counts only if allow succeeds.
func (p *allocationPace) admit(bytes uint64, allow func() error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Sleep(time.Until(p.next)); allow() == nil {
		p.next = time.Now().Add(time.Duration(bytes) * time.Second / allocationPerSecond)
	}
}

// allocate answers a held fallocate.
func (s *sandbox) allocate(bytes int64, answer func(unix.Errno) error) {
	if bytes > largestAllocation {
		s.refused(limits.Check("the size of an allocation", bytes, largestAllocation))
		_ = answer(unix.EOPNOTSUPP) // an interrupted call is made again
		return
	}
	if bytes = max(bytes, 0); s.watch != nil {
		s.watch.Expect(bytes)
	}
	s.pace.admit(uint64(bytes), func() error {
		s.allocated.Add(bytes)
		return answer(0)
	})
}

// pace returns the pace that all of a tenant's sandboxes share.
func (r *Runner) pace(tenant string) *allocationPace {
	pace, _ := r.paces.LoadOrStore(tenant, new(allocationPace))
	return pace.(*allocationPace)
}
