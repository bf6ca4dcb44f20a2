package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/branchyard/branchyard/internal/base/goruntime"
	"github.com/branchyard/branchyard/internal/base/sleep"
)

// A use is what one sequencer spent, in seconds, bytes and counts.
type use struct{ cpu, thread, bytes, objects, collections float64 }

func (u use) plus(times float64, v use) use {
	return use{u.cpu + times*v.cpu, u.thread + times*v.thread, u.bytes + times*v.bytes, u.objects + times*v.objects, u.collections + times*v.collections}
}

// A reading is one sequencer's metrics. It is zero if that did not answer.
type reading struct {
	use
	memory float64
}

func (f *fleet) scrape() (all []reading) {
	for _, member := range f.settings.Sequencers {
		ctx, cancel := context.WithTimeout(f.ctx, time.Second)
		text, _ := get(ctx, "http://"+member.HTTPAddress+"/metrics", "") // it may have been killed
		cancel()
		m := map[string]float64{}
		for line := range strings.Lines(string(text)) {
			name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
			m[name], _ = strconv.ParseFloat(value, 64) // a comment's is never used
		}
		all = append(all, reading{use{
			m["process_cpu_seconds_total"], m["branchyard_sequencer_busy_seconds_total"], m["go_memstats_alloc_bytes_total"],
			m["go_memstats_mallocs_total"], m["go_gc_duration_seconds_count"],
		}, m["process_resident_memory_bytes"]})
	}
	return all
}

// A summary covers the time after the warm-up.
type summary struct {
	sample
	totals
	offered, seconds float64
	start            time.Time
	// leader is from the periods in which one sequencer led and answered, and those landed so many runs.
	leader  use
	counted float64
}

// quantile sorts times.
func quantile(times []float32, q float64) float32 {
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[int(q*float64(len(times)-1))]
}

func (s sample) parkedPercent() float64 {
	return 100 * float64(len(s.commits)-len(s.unparked)) / float64(len(s.commits))
}

func (s *summary) String() string {
	p50, p99, unparked := quantile(s.commits, 0.5), quantile(s.commits, 0.99), quantile(s.unparked, 0.99)
	quick, _ := slices.BinarySearch(s.commits, slowMs)
	return fmt.Sprintf("landed %.0f/s of %.0f; commit p50 %.1f ms, p99 %.1f ms; %.2f%% over 100 ms; %.2f%% parked, and the others' p99 %.1f ms; "+
		"%d repairs took up to %.1f s, %d unfinished; the leader took %.1f µs a run, %.1f on its thread, %.1f KB and %.0f objects; failed: %v",
		float64(len(s.commits))/s.seconds, s.offered, p50, p99, 100-100*float64(quick)/float64(len(s.commits)), s.parkedPercent(), unparked,
		s.repaired, s.longestRepair.Seconds(), s.repairing,
		1e6*s.leader.cpu/s.counted, 1e6*s.leader.thread/s.counted, s.leader.bytes/1000/s.counted, s.leader.objects/s.counted, s.failures)
}

// report lasts as long as the trial.
func (f *fleet) report(progress io.Writer) *summary {
	fmt.Fprintln(progress, "   s landed/s    live | unparked: p50    p99  p99.9 | parked% feed-p99 | leader: cores thread KB/run GCs    MB | follower: cores KB/run    MB | own-cores repairing | lost% to-one-key%")
	all := &summary{offered: f.rate, start: time.Now()}
	before, led, own, start := f.scrape(), f.leader.Load(), goruntime.CPU(), time.Now()
	for last, due := start, f.every; due <= f.duration && sleep.For(f.ctx, due-time.Since(start)); due += f.every {
		seen, totals := f.meter.take()
		seconds, landed := time.Since(last).Seconds(), float64(len(seen.commits))
		last = time.Now()
		now, leader, cpu := f.scrape(), f.leader.Load(), goruntime.CPU()
		var leading, following reading // the latter is the busiest
		for i, r := range now {
			switch rise := (reading{r.plus(-1, before[i].use), r.memory}); {
			case r.cpu == 0 || before[i].cpu == 0:
			case i == int(leader):
				leading = rise
			case rise.cpu > following.cpu:
				following = rise
			}
		}
		lost, toOneKey := seen.losses()
		fmt.Fprintf(progress, "%4.0f %8.0f %7d | %13.1f %6.1f %6.0f | %7.2f %8.1f | %13.2f %6.2f %6.1f %3.0f %5.0f | %15.2f %6.1f %5.0f | %9.2f %9d | %5.0f %11.0f\n",
			due.Seconds(), landed/seconds, f.meter.live.Load(), quantile(seen.unparked, 0.5), quantile(seen.unparked, 0.99), quantile(seen.unparked, 0.999),
			seen.parkedPercent(), quantile(seen.lags, 0.99), leading.cpu/seconds, leading.thread/seconds, leading.bytes/landed/1000, leading.collections, leading.memory/1e6,
			following.cpu/seconds, following.bytes/landed/1000, following.memory/1e6, (cpu-own).Seconds()/seconds, totals.repairing,
			100*lost/landed, 100*toOneKey/landed)
		if all.totals = totals; due > f.warmUp {
			all.commits, all.unparked, all.seconds = append(all.commits, seen.commits...), append(all.unparked, seen.unparked...), all.seconds+seconds
			if all.slow = append(all.slow, seen.slow...); leader == led && leading.cpu > 0 {
				all.leader, all.counted = all.leader.plus(1, leading.use), all.counted+landed
			}
		}
		before, led, own = now, leader, cpu
	}
	return all
}
