package trace

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Options shape a scenario. A zero or nil field takes the scenario's default.
type Options struct {
	Scenario string        `json:"scenario"`
	Variant  string        `json:"variant,omitempty"`
	Scale    float64       `json:"scale"`
	Seed     int64         `json:"seed"`
	Duration time.Duration `json:"duration_ns"`
	// Rate replaces the arrivals a second that follow from the scale.
	Rate float64 `json:"rate,omitempty"`
	// Think replaces the think time of hot-files runs, and of the long runs in long-branches.
	Think *time.Duration `json:"think_ns,omitempty"`
	// HotOnly makes every hot-files run edit the hot file and nothing else.
	HotOnly bool `json:"hot_only,omitempty"`
	// Flood is how many times its share the noisy tenant offers, or how many times the capacity an overload is.
	Flood float64 `json:"flood,omitempty"`
	// Tenants is how many equal tenants share commit-path's runs.
	Tenants int `json:"tenants,omitempty"`
	// Pace multiplies every time in coding-agents, and keeps the number of live agents.
	Pace float64 `json:"pace,omitempty"`
	// Skew is the Zipf exponent by which coding agents choose their projects.
	Skew *float64 `json:"skew,omitempty"`
}

// Scenario is a named family of traces.
type Scenario struct {
	Name string
	// Variants starts with the default.
	Variants []string
	// Scale and Duration are the defaults.
	Scale    float64
	Duration time.Duration
	generate func(Options) *Generator
}

// Scenarios lists every scenario. All but commit-path are open loops. At scale 1:
//
//   - tidewater: 4,000 runs/s from 40 tenants on 2M files. A run reads 8 files, lists a directory, thinks for 3.3 s at
//     the median and rewrites 2 files. 6% edit a changelog or a lockfile, 0.01% read 300 files and think for a minute,
//     0.01% rewrite 800 files, and 0.5% crash or hang.
//   - coding-agents: 18,000 live agents on 9,500 projects of 200 files. Each explores its project and some libraries
//     for 24 turns, edits three files, and runs tests that read 120. The variant first-test also tests in the first
//     turn, search adds three searches, and drift has each retry draw 30% of its reads again.
//   - commit-path: Inline agents on 200,000 files of 2 KiB, after 2 s of warm-up. A run reads 23 and replaces 3 of
//     them.
//   - hot-files: The same runs at 6,000 a second, with 200 ms of thinking. 6% also edit one hot file. The variant both
//     means append and keys.
//   - long-branches: One long run in 2,000, among writers ten times faster than tidewater's.
//   - noisy-tenant: Six tenants of weights 1 to 8 offer 70% of their shares of 4,000 runs/s, and then one floods.
//   - overload: tidewater at half of the capacity, at Flood times it for a minute, and at half again. It has recovered
//     when new runs' median wait is back within 100 ms.
//   - wide-commits: 10 commits a second of 800 files over all shards, and 240 readers a second that sample them.
//   - scramble: 50 runs a second of random steps on a few dozen paths, to find wrong answers.
//   - random-mix: 1,000 to 4,000 runs/s. The seed draws think times, hot files, bursts, and long, wide and failing
//     runs.
var Scenarios = []Scenario{
	{Name: "tidewater", Scale: 0.005, Duration: time.Minute, generate: tidewater},
	{Name: CodingAgents, Variants: codingVariants, Scale: 0.005, Duration: 20 * time.Minute, generate: codingAgents},
	{Name: "commit-path", Scale: 1, Duration: 10 * time.Second, generate: commitPath},
	{Name: "hot-files", Variants: hotVariants, Scale: 0.02, Duration: 15 * time.Second, generate: hotFiles},
	{Name: "long-branches", Scale: 0.005, Duration: time.Minute, generate: longBranches},
	{Name: NoisyTenant, Variants: noisyVariants, Scale: 0.02, Duration: 2 * time.Minute, generate: noisyTenant},
	{Name: Overload, Scale: 0.05, Duration: 140 * time.Second, generate: overload},
	{Name: "wide-commits", Scale: 0.1, Duration: 20 * time.Second, generate: wideCommits},
	{Name: "scramble", Scale: 1, Duration: 10 * time.Second, generate: scramble},
	{Name: "random-mix", Scale: 0.01, Duration: time.Minute, generate: randomMix},
}

const (
	maxScale   = 20
	maxRate    = 1e6
	maxFlood   = 1000
	maxTenants = 1000

	minPace, maxPace = 0.001, 10
)

// Generate fills in the options' defaults and returns their trace.
func Generate(options *Options) (*Generator, error) {
	var names []string
	for _, scenario := range Scenarios {
		if names = append(names, scenario.Name); scenario.Name != options.Scenario {
			continue
		}
		options.Scale, options.Duration = cmp.Or(options.Scale, scenario.Scale), cmp.Or(options.Duration, scenario.Duration)
		if len(scenario.Variants) > 0 {
			options.Variant = cmp.Or(options.Variant, scenario.Variants[0])
		}
		if err := options.check(scenario); err != nil {
			return nil, err
		}
		return scenario.generate(*options), nil
	}
	return nil, fmt.Errorf("there is no scenario %q; choose from %s", options.Scenario, strings.Join(names, ", "))
}

func (o *Options) check(scenario Scenario) error {
	within := func(value, most float64) bool { return value >= 0 && value <= most }
	switch {
	case o.Variant != "" && scenario.Variants == nil:
		return fmt.Errorf("%s has no variants", o.Scenario)
	case o.Variant != "" && !slices.Contains(scenario.Variants, o.Variant):
		return fmt.Errorf("%s has no variant %q; choose from %s", o.Scenario, o.Variant, strings.Join(scenario.Variants, ", "))
	case !within(o.Scale, maxScale):
		return fmt.Errorf("the scale must be above 0 and at most %d", maxScale)
	case !within(o.Rate, maxRate):
		return fmt.Errorf("the rate must be above 0 and at most %d a second", int(maxRate))
	case !within(o.Flood, maxFlood):
		return fmt.Errorf("the flood must be above 0 and at most %d times a share", maxFlood)
	case o.Duration < time.Millisecond || o.Duration.Milliseconds() > maxDurationMs:
		return errors.New("the duration must be from 1 ms to 20 days")
	case o.Think != nil && (*o.Think < 0 || *o.Think > time.Hour):
		return errors.New("the think time must be from 0 to an hour")
	case o.Rate != 0 && o.Scenario == "commit-path":
		return errors.New("commit-path is a closed loop, so it has a concurrency and no rate")
	case o.Think != nil && o.Scenario != "hot-files" && o.Scenario != "long-branches":
		return errors.New("only hot-files and long-branches take a think time")
	case o.HotOnly && o.Scenario != "hot-files":
		return errors.New("only hot-files can keep to its hot file")
	case o.Flood != 0 && o.Scenario != NoisyTenant && o.Scenario != Overload:
		return errors.New("only noisy-tenant and overload have a flood")
	case (o.Pace != 0 || o.Skew != nil) && o.Scenario != CodingAgents:
		return errors.New("only coding-agents takes a pace and a skew")
	case o.Pace != 0 && (o.Pace < minPace || !within(o.Pace, maxPace)):
		return fmt.Errorf("the pace must be from %g to %d", minPace, maxPace)
	case o.Skew != nil && (!within(*o.Skew, 1) || *o.Skew == 1):
		return errors.New("the skew must be at least 0, and below 1")
	case o.Tenants != 0 && o.Scenario != "commit-path", o.Tenants < 0, o.Tenants > maxTenants:
		return fmt.Errorf("only commit-path takes a number of tenants, from 1 to %d", maxTenants)
	}
	return nil
}

func (o *Options) header(timeout time.Duration) Header {
	return Header{Format: Format, Seed: o.Seed, DurationMs: o.Duration.Milliseconds(), TimeoutMs: timeout.Milliseconds()}
}

// scaled shrinks or grows a count, but not below least.
func (o *Options) scaled(count, least int64) int64 { return max(int64(float64(count)*o.Scale), least) }

func (o *Options) rate(atScale1 float64) float64 { return cmp.Or(o.Rate, atScale1*o.Scale) }

func (o *Options) thinkMs(usual time.Duration) int64 { return cmp.Or(o.Think, &usual).Milliseconds() }
