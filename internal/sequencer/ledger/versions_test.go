package ledger

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A validatorModel is a validator, and the map whose answers it must give.
type validatorModel struct {
	*validator
	want   map[uint64]uint64
	head   uint64
	random *rand.Rand
}

func newValidatorModel(seed uint64) *validatorModel {
	const start = 1<<32 - 50_000 // the chains' numbers soon wrap round
	v := newValidator()
	v.count, v.dropped, v.handedOver = start, start, start
	v.table.through.Store(start)
	return &validatorModel{validator: v, want: map[uint64]uint64{}, random: rand.New(rand.NewPCG(seed, 0))}
}

// someKeys are hot, warm and cold.
func someKeys(random *rand.Rand, count int) (list []uint64) {
	for range count {
		list = append(list, random.Uint64N(1<<random.IntN(20)))
	}
	return list
}

func (m *validatorModel) commit(count int) {
	changed := someKeys(m.random, count)
	m.head++
	for _, key := range changed {
		m.want[key] = m.head
	}
	b := &bulk{version: m.head, lists: slices.Collect(slices.Chunk(changed, 1000))}
	switch way := m.random.IntN(3); {
	case count < 100 || way == 0:
		m.add(m.head, changed...)
	case way == 1:
		m.addBulk(b)
	default:
		b.set, b.step = &keySet{}, 10_000
		b.set.add(changed)
		m.addBulk(b)
	}
}

func (m *validatorModel) check(t *testing.T, q *question) {
	var want []*pb.Stale
	for _, key := range q.keys {
		if q.since < m.forgotten {
			want = append(want, &pb.Stale{Key: key})
		} else if m.want[key] > q.since {
			want = append(want, &pb.Stale{Key: key, Version: m.want[key]})
		}
	}
	if got := m.appendStale(nil, q); !slices.EqualFunc(got, want, (*pb.Stale).EqualVT) {
		t.Fatalf("since %d at %d, screened through %d of %d: got %v, want %v", q.since, m.head, q.through, m.count, got, want)
	}
}

func TestAValidatorAnswersAsAMapWouldWhileOtherThreadsScreenAndIndex(t *testing.T) {
	m, other := newValidatorModel(rand.Uint64()), newValidator()
	var head atomic.Uint64
	var threads sync.WaitGroup
	questions, indexing, stop := make(chan *question, 100), make(chan struct{}, 1), make(chan struct{})
	defer threads.Wait()
	defer close(stop)
	threads.Go(func() {
		for {
			select {
			case <-indexing:
				m.table.catchUp()
			case <-stop:
				return
			}
		}
	})
	for range 2 {
		threads.Go(func() {
			random := rand.New(rand.NewPCG(rand.Uint64(), 0))
			for {
				now, table := head.Load(), m.table
				q := &question{keys: someKeys(random, 6), since: now - min(now, random.Uint64N(1<<random.IntN(13)))}
				if random.IntN(50) == 0 {
					table = other.table
				}
				q.lookUp(table, table.through.Load())
				select {
				case questions <- q:
				case <-stop:
					return
				}
			}
		})
	}
	var late []*question
	for i, every := 0, 1; i < 60_000; i++ {
		q := <-questions
		m.check(t, q)
		if i%20 == 0 {
			late = append(late, q)
			m.check(t, late[len(late)-1-m.random.IntN(min(len(late), 1<<m.random.IntN(10)))])
		}
		m.commit(8)
		if m.random.IntN(2000) == 0 {
			m.commit(m.random.IntN(5 * keptRecent))
		}
		head.Store(m.head)
		if i%every == 0 {
			every = 1 << m.random.IntN(12)
			m.forgotten = m.head - min(m.head, 3000)
			m.handOver()
			select {
			case indexing <- struct{}{}:
			default:
			}
		}
	}
}

func TestAFrozenTableIsUnchangedByLaterWrites(t *testing.T) {
	for _, later := range []int{0, 10, 20_000} {
		t.Run(fmt.Sprint(later), func(t *testing.T) {
			m := newValidatorModel(1)
			for range 10_000 {
				m.commit(8)
			}
			for len(m.table.attachedBulks()) == 0 {
				m.commit(50_000)
			}
			m.forgotten = 100
			frozen, then := m.freeze(m.head), maps.Clone(m.want)
			maps.DeleteFunc(then, func(_, version uint64) bool { return version <= 100 })
			write := func(count int) {
				for range count {
					m.commit(8)
					m.forgotten = max(m.forgotten, m.head-5000)
					m.handOver()
					m.table.catchUp()
				}
			}
			write(later)
			var writer sync.WaitGroup
			writer.Go(func() { write(later) })
			same(t, frozen.count(), len(then))
			entries := slices.Collect(frozen.all)
			writer.Wait()
			copied := map[uint64]uint64{}
			for _, e := range entries {
				copied[e.key] = e.version
			}
			same(t, len(entries), len(then))
			same(t, maps.Equal(copied, then), true)
			same(t, len(m.table.frozen), 0)
		})
	}
}
