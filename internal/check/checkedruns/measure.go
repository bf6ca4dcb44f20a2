package main

import (
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A system lands changes under the check.
type system interface {
	start() error
	// land is given changes that arrive at once, and returns when each has its outcome.
	land([]change) (map[string]outcome, error)
	// history returns a git repository, and the commits in it that landed as checked, oldest first.
	history() (repository string, checked []span, err error)
	stop()
}

type outcome struct {
	landed, failedCheck bool
	detail              string
	waited              time.Duration
	aborts              int
	checksCPU           time.Duration // in their sandboxes, if the system says
	checks              int           // that were begun for it. A shared one counts for the first of its changes
}

// A span is a commit that was checked, and the trunk that it was checked on top of.
type span struct{ trunk, head string }

type report struct {
	Offered          int     `json:"offered"`
	Landed           int     `json:"landed"`
	ConflictAborts   int     `json:"conflict_aborts"`
	LandedPerMinute  float64 `json:"landed_per_minute"`
	WaitP50          float64 `json:"wait_p50_s"`
	WaitP99          float64 `json:"wait_p99_s"`
	CPUPerLanding    float64 `json:"cpu_per_landing_s"`
	ChecksPerLanding float64 `json:"checks_per_landing"`
	// ChecksCPU is the part of CPUPerLanding that receipts give to checks and set-up. No stranger's work is in it.
	ChecksCPU float64 `json:"checks_cpu_per_landing_s,omitempty"`
	// These are medians of changes that arrive alone.
	LoneLanding float64 `json:"lone_landing_s"`
	LoneRefusal float64 `json:"lone_refusal_s"`
	LoneCPU     float64 `json:"lone_landing_cpu_s"`

	CheckedVersions int      `json:"checked_versions"`
	ColdChecks      int      `json:"cold_checks"`
	Violations      []string `json:"violations"`
}

// A phase is some changes that arrived together, and what they took.
type phase struct {
	outcomes  map[string]outcome
	wall, cpu float64 // seconds
}

func (t trial) measure(target system, work workload, scratch string) (*report, error) {
	groups := slices.Concat(
		[][]change{work.warmUp}, slices.Collect(slices.Chunk(work.loneGood, 1)), slices.Collect(slices.Chunk(work.loneBad, 1)), [][]change{work.burst})
	phases, outcomes := make([]phase, len(groups)), map[string]outcome{}
	for i, changes := range groups {
		var err error
		if phases[i], err = play(target, changes); err != nil {
			return nil, err
		}
		maps.Copy(outcomes, phases[i].outcomes)
	}
	good, bad, burst := phases[1:][:len(work.loneGood)], phases[1+len(work.loneGood):][:len(work.loneBad)], phases[len(phases)-1]
	wall, cpu := func(p phase) float64 { return p.wall }, func(p phase) float64 { return p.cpu }
	r := &report{
		Offered: len(work.burst), LoneLanding: quantile(good, 0.5, wall), LoneRefusal: quantile(bad, 0.5, wall), LoneCPU: quantile(good, 0.5, cpu),
		Violations: judgeOutcomes(slices.Concat(groups...), outcomes),
	}
	r.count(burst)
	return r, t.judgeHistory(target, slices.Concat(groups...), outcomes, scratch, r)
}

func (r *report) count(burst phase) {
	outcomes := slices.Collect(maps.Values(burst.outcomes))
	checks := 0
	for _, o := range outcomes {
		checks, r.ChecksCPU = checks+o.checks, r.ChecksCPU+o.checksCPU.Seconds()
		if r.ConflictAborts += o.aborts; o.landed {
			r.Landed++
		}
	}
	r.ChecksPerLanding = float64(checks) / float64(max(r.Landed, 1))
	r.ChecksCPU /= float64(max(r.Landed, 1))
	waited := func(o outcome) float64 { return o.waited.Seconds() }
	r.WaitP50, r.WaitP99 = quantile(outcomes, 0.5, waited), quantile(outcomes, 0.99, waited)
	r.LandedPerMinute, r.CPUPerLanding = float64(r.Landed)/burst.wall*60, burst.cpu/float64(max(r.Landed, 1))
}

func quantile[T any](items []T, part float64, value func(T) float64) float64 {
	values := make([]float64, len(items))
	for i, item := range items {
		values[i] = value(item)
	}
	slices.Sort(values)
	return values[int(part*float64(len(values)))]
}

func play(target system, changes []change) (phase, error) {
	before, err := busySeconds()
	if err != nil {
		return phase{}, err
	}
	start := time.Now()
	outcomes, err := target.land(changes)
	if err != nil {
		return phase{}, err
	}
	wall := time.Since(start).Seconds()
	after, err := busySeconds()
	return phase{outcomes, wall, after - before}, err
}

// busySeconds returns how long this process's cores have worked, for anyone, since kernel threads do part of a check's work.
func busySeconds() (seconds float64, _ error) {
	var cores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &cores); err != nil {
		return 0, err
	}
	stat, err := os.ReadFile("/proc/stat")
	for line := range strings.Lines(string(stat)) {
		fields := strings.Fields(line)
		if core, err := strconv.Atoi(strings.TrimPrefix(fields[0], "cpu")); err == nil && cores.IsSet(core) {
			const user, nice, kernel, irq, softIRQ, ticksPerSecond = 1, 2, 3, 6, 7, 100
			for _, column := range []int{user, nice, kernel, irq, softIRQ} {
				ticks, _ := strconv.ParseFloat(fields[column], 64) // the kernel wrote it
				seconds += ticks / ticksPerSecond
			}
		}
	}
	return seconds, err
}
