package follow

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var errBroken = errors.New("broken")

// A scheduler has a queue, and loses some requests, some replies and now and then its Book.
type scheduler struct {
	mutex  sync.Mutex
	random *rand.Rand
	faults float64
	book   Book
	queued map[string]bool
	rounds int
}

func (s *scheduler) ask(round *pb.Follow) (*pb.Followed, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	strikes := func() bool { return s.random.Float64() < s.faults }
	if s.rounds++; strikes() {
		s.book = Book{}
	}
	if strikes() {
		return nil, errBroken
	}
	reply := s.book.Answer(time.Now(), round, func(id string) bool { return s.queued[id] })
	if strikes() {
		return nil, errBroken
	}
	return reply, nil
}

func (s *scheduler) end(id string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.queued, id)
	s.book.Ended(time.Now(), id, &api.RunResult{Id: id, Receipt: &api.Receipt{Id: id}})
}

func newScheduler(seed uint64, faults float64, runs int) *scheduler {
	s := &scheduler{random: rand.New(rand.NewPCG(seed, 0)), faults: faults, queued: map[string]bool{}}
	for i := range runs {
		s.queued[strconv.Itoa(i)] = true
	}
	return s
}

func TestEveryWaitEndsOnceAndOnlyAfterItsRun(t *testing.T) {
	const runs = 3 * perRound
	for seed := range uint64(8) {
		synctest.Test(t, func(t *testing.T) {
			s, random := newScheduler(seed, 0.04*float64(seed%4), runs), rand.New(rand.NewPCG(seed, 1))
			f, endings := &Follower{Ask: s.ask}, make([]int, 2*runs)
			for i := range endings {
				id := strconv.Itoa(random.IntN(runs))
				w := f.Watch(id, func(result *api.RunResult, err error) {
					s.mutex.Lock()
					defer s.mutex.Unlock()
					if endings[i]++; err != nil || s.queued[id] || result != nil && result.Receipt.Id != id {
						t.Errorf("seed %d: run %s gave %v, %v", seed, id, result, err)
					}
				})
				if random.IntN(10) == 0 && f.Cancel(w) {
					endings[i]++
				}
				if i%2 == 0 {
					s.end(strconv.Itoa(i / 2))
				}
				if random.IntN(500) == 0 {
					time.Sleep(roundGap)
				}
			}
			time.Sleep(time.Minute)
			synctest.Wait()
			for i, count := range endings {
				if count != 1 {
					t.Fatalf("seed %d: wait %d ended %d times", seed, i, count)
				}
			}
		})
	}
}

func TestWaitingCostsTheSameHoweverManyWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const runs = 20 * perRound
		s, results := newScheduler(1, 0, runs), 0
		f := &Follower{Ask: s.ask}
		for i := range runs {
			f.Watch(strconv.Itoa(i), func(result *api.RunResult, _ error) { results += min(result.SizeVT(), 1) })
		}
		time.Sleep(time.Minute)
		for i := range runs {
			s.end(strconv.Itoa(i))
		}
		time.Sleep(time.Second)
		synctest.Wait()
		if results != runs || s.rounds > 700 {
			t.Errorf("%d of %d results came, in %d rounds", results, runs, s.rounds)
		}
	})
}

func TestWaitsEndIfTheSchedulerCannotFollow(t *testing.T) {
	for name, failure := range map[string]error{"an older release": nil, "out of reach": errBroken} {
		synctest.Test(t, func(t *testing.T) {
			f, ended := &Follower{Ask: func(*pb.Follow) (*pb.Followed, error) { return nil, failure }}, make(chan error, 1)
			f.Watch("a", func(_ *api.RunResult, err error) { ended <- err })
			if err := <-ended; !errors.Is(err, failure) {
				t.Errorf("%s: it ended with %v", name, err)
			}
			time.Sleep(time.Second)
		})
	}
}
