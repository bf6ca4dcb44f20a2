package main

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/internal/bench/fairness"
)

// A trial is one random mix, under the policy and under plain retry.
type trial struct {
	settings
	ours, plain *report
}

// newTrial draws what the mix's trace does not say: its scale, whether it uses the mount, and whether leaders fail.
func newTrial(s settings, seed int64) *trial {
	const smallest = 0.01
	random := rand.New(rand.NewPCG(uint64(seed), 1))
	s.Scenario, s.Seed, s.mount = "random-mix", seed, random.IntN(3) == 0
	s.Scale = math.Round(1000*smallest*math.Pow(s.Scale/smallest, random.Float64())) / 1000
	if random.IntN(2) == 0 {
		s.failover, s.outage = time.Duration(20+random.IntN(100))*time.Second, time.Duration(1+random.IntN(5))*time.Second
	}
	return &trial{settings: s}
}

func (t *trial) play() (err error) {
	if t.ours, err = t.settings.play(); err == nil {
		plain := t.settings
		plain.plain, plain.refresh = true, false
		t.plain, err = plain.play()
	}
	return err
}

// ratio compares added wait at p99 with plain retry's. A tenth of a second on each side keeps noise out.
func (t *trial) ratio() float64 {
	return float64((t.ours.all.wait(0.99) + 0.1) / (t.plain.all.wait(0.99) + 0.1))
}

func (t *trial) String() string {
	r := t.ours
	return fmt.Sprintf("-seed %d -scale %g -mount=%t -failover %v -outage %v: landed %d of %d (plain %d), p99 %.1f s (plain %.1f), max %.0f s, "+
		"parked %.2f%%, token %d, backlog %v, drained in %.0f s, longest think %.0f s, worst share %.0f%% (plain %.0f%%); %s",
		t.Seed, t.Scale, t.mount, t.failover, t.outage, r.all.landed, len(r.all.waits), t.plain.all.landed, r.all.wait(0.99), t.plain.all.wait(0.99),
		r.all.wait(1), r.all.parkedPercent(), r.token, r.backlog(&r.all), r.drained.Seconds(), r.longestThink.Seconds(), 100*r.share(), 100*t.plain.share(), r.all.explain())
}

// survey plays mixes with successive seeds, and prints a line for each and a summary.
func survey(s settings, mixes int, out io.Writer) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	trials := make([]*trial, mixes)
	for i := range trials {
		trials[i] = newTrial(s, s.Seed+int64(i))
		group.Go(trials[i].play)
	}
	if err := group.Wait(); err != nil {
		return err
	}
	var landed, plainLanded, worse, parked, slow, short, plainShort int
	var ratios []float64
	count := func(total *int, is bool) {
		if is {
			*total++
		}
	}
	for _, t := range trials {
		fmt.Fprintln(out, t)
		r := t.ours
		count(&landed, r.all.landed == len(r.all.waits))
		count(&plainLanded, t.plain.all.landed == len(r.all.waits))
		count(&worse, t.ratio() > 1)
		count(&parked, r.all.parkedPercent() > 1)
		count(&slow, r.drained > time.Minute+3*r.longestThink)
		count(&short, r.share() < fairness.Promised)
		count(&plainShort, t.plain.share() < fairness.Promised)
		ratios = append(ratios, t.ratio())
	}
	slices.Sort(ratios)
	fmt.Fprintf(out, "%d mixes: all runs landed in %d (plain retry: %d); p99 was worse than plain retry's in %d, and its ratio was %.2f at the median and %.2f at worst; "+
		"%d parked over 1%% of commits; %d took over a minute and three longest thinks to drain\n",
		mixes, landed, plainLanded, worse, ratios[mixes/2], ratios[mixes-1], parked, slow)
	if s.judge {
		fmt.Fprintf(out, "a tenant was short of its share in %d (plain retry: %d)\n", short, plainShort)
	}
	return nil
}
