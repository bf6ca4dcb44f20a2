package sandbox

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// stalledPool returns a pool whose makers each wait for an error, or nil, on a channel.
func stalledPool() (*pool, chan error) {
	outcomes := make(chan error)
	return &pool{queues: map[shape]*queue{}, discard: func(*sandbox) {}, create: func(wanted shape) (*sandbox, error) {
		if err := <-outcomes; err != nil {
			return nil, err
		}
		return &sandbox{shape: wanted}, nil
	}}, outcomes
}

func TestAWaitingCommandTakesAUsedSandbox(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, outcomes := stalledPool()
		go func() { outcomes <- nil }()
		first, _ := p.take(t.Context(), shape{}, 1)
		var second *sandbox
		go func() { second, _ = p.take(t.Context(), shape{}, 1) }()
		synctest.Wait()
		p.giveBack(first, func() bool { return true })
		synctest.Wait()
		if second != first {
			t.Error("it waited for a new one")
		}
		outcomes <- nil
		p.busy.Wait()
		if len(p.idle) != 1 || len(p.queues) != 0 || p.leased != 1 {
			t.Errorf("%d idle, %d queues and %d in use", len(p.idle), len(p.queues), p.leased)
		}
	})
}

func TestNoSandboxIsMadeWhileOneIsBeingCleaned(t *testing.T) {
	for _, reusable := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			p, outcomes := stalledPool()
			close(outcomes)
			first, _ := p.take(t.Context(), shape{}, 1)
			cleaned := make(chan bool)
			go p.giveBack(first, func() bool { return <-cleaned })
			synctest.Wait()
			var second *sandbox
			go func() { second, _ = p.take(t.Context(), shape{}, 1) }()
			synctest.Wait()
			cleaned <- reusable
			synctest.Wait()
			if second == nil || (second == first) != reusable || len(p.idle)+len(p.queues)+p.weight != 0 {
				t.Errorf("after %p came %p, with %d idle and %d queues", first, second, len(p.idle), len(p.queues))
			}
		})
	}
}

func TestTenantsDivideTheMakersByWeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, outcomes := stalledPool()
		ctx, cancel := context.WithCancel(t.Context())
		refusal := errors.New("no more")
		var commands sync.WaitGroup
		for tenant, weight := range map[string]int{"heavy": 3, "light": 1} {
			for range 1000 {
				commands.Go(func() {
					if _, err := p.take(ctx, shape{tenant: tenant}, weight); !errors.Is(err, refusal) && !errors.Is(err, context.Canceled) {
						t.Errorf("a command got %v", err)
					}
				})
			}
		}
		for range 4 * maxMakers { // the first to come may have had more than its share
			synctest.Wait()
			outcomes <- refusal
		}
		synctest.Wait()
		makers := map[string]int{}
		for shape, q := range p.queues {
			makers[shape.tenant] = q.makers
		}
		if want := map[string]int{"heavy": maxMakers * 3 / 4, "light": maxMakers / 4}; !maps.Equal(makers, want) {
			t.Errorf("the makers are %v, want %v", makers, want)
		}
		cancel()
		commands.Wait()
		close(outcomes)
		p.busy.Wait()
	})
}

func TestThePoolOutlastsAStallAndThenShrinks(t *testing.T) {
	const peak = 4 * leastIdleLimit
	p, outcomes := stalledPool()
	close(outcomes)
	var leased []*sandbox
	for range peak {
		s, _ := p.take(t.Context(), shape{}, 1)
		leased = append(leased, s)
	}
	p.busy.Wait()
	for _, s := range leased {
		p.giveBack(s, func() bool { return true })
	}
	for _, want := range []int{peak, leastIdleLimit} {
		if len(p.idle) != want {
			t.Errorf("%d are idle, want %d", len(p.idle), want)
		}
		for range time.Minute / sweepInterval {
			p.fade()
		}
	}
}

func TestManyTenantsAtASteadyRateSeldomNeedANewSandbox(t *testing.T) {
	const tenants, live, commands = 40, 400, 20_000
	p, outcomes := stalledPool()
	close(outcomes)
	var discarded atomic.Int32
	p.discard = func(*sandbox) { discarded.Add(1) }
	random := rand.New(rand.NewPCG(1, 2))
	running := make([]*sandbox, live)
	for i := range commands {
		place := &running[random.IntN(live)]
		if *place != nil {
			p.giveBack(*place, func() bool { return true })
		}
		*place, _ = p.take(t.Context(), shape{tenant: strconv.Itoa(random.IntN(tenants))}, 1)
		if i%100 == 0 {
			p.fade()
		}
	}
	p.busy.Wait()
	if discarded.Load() > commands/400 {
		t.Errorf("%d sandboxes were thrown away during %d commands", discarded.Load(), commands)
	}
}
