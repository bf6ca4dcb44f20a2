package sim

import (
	"flag"
	"maps"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	firstSeed = flag.Uint64("from", 0, "the first seed")
	seeds     = flag.Uint64("seeds", defaultSeeds, "how many seeds to simulate")
	step      = flag.Uint64("step", 1, "the distance between seeds. 24 keeps to one story")
	tell      = flag.Bool("story", false, "print what happens")
)

// enoughSeeds is how many reach every fault and event.
const enoughSeeds = 300

func TestSimulation(t *testing.T) {
	var all errgroup.Group
	var mutex sync.Mutex
	var elapsed time.Duration
	events, seedsWith := map[Event]int{}, map[Event]int{}
	all.SetLimit(runtime.GOMAXPROCS(0))
	for i := range *seeds {
		seed := *firstSeed + i**step
		all.Go(func() error {
			options := Options{Seed: seed}
			if *tell {
				options.Story = os.Stdout
			}
			result, err := Run(options)
			if err != nil {
				t.Errorf("seed %d: %v\nreplay it: go test ./internal/check/sim -run Simulation -from %[1]d -seeds 1 -story -v", seed, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			elapsed += result.Elapsed
			for event, count := range result.Events {
				events[event] += count
				seedsWith[event] += min(count, 1)
			}
			return nil
		})
	}
	_ = all.Wait() // they report through t
	t.Logf("%d seeds, %v of simulated time", *seeds, elapsed.Round(time.Second))
	for _, event := range slices.Sorted(maps.Keys(events)) {
		t.Logf("%8d in %5d seeds: %s", events[event], seedsWith[event], event)
	}
	for _, event := range Events() {
		if *seeds >= enoughSeeds && events[event] == 0 {
			t.Errorf("no seed reached this: %s", event)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(1, *seeds/20); seed++ {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			var stories [2]strings.Builder
			first, _ := Run(Options{Seed: seed, Story: &stories[0]})
			second, _ := Run(Options{Seed: seed, Story: &stories[1]})
			a, b := strings.Split(stories[0].String(), "\n"), strings.Split(stories[1].String(), "\n")
			for i := range min(len(a), len(b)) {
				if a[i] != b[i] {
					t.Fatalf("seed %d went two ways:\n%s\n%s", seed, a[i], b[i])
				}
			}
			if first.Digest != second.Digest {
				t.Fatalf("seed %d told one story, with different events", seed)
			}
		})
	}
}

// Each bug must be caught for its own reason, by a seed that the real code passes.
func TestPlantedBugsAreCaught(t *testing.T) {
	if *seeds < enoughSeeds {
		t.Skip("too few seeds")
	}
	const (
		anyStory = storyCycle
		forked   = "the log forked|now it has no receipt"
		bodyLost = "no store has the body"
	)
	for bug, sought := range map[Bug]struct {
		in      story
		symptom string
	}{
		AcknowledgeBeforeSync: {blackouts, forked},
		ReadPastApplied:       {anyStory, "is not the replay's|what it saw is not the state"},
		IgnoreListings:        {anyStory, "what it saw is not the state"},
		UnfencedWorker:        {anyStory, "got a second receipt"},
		UnfencedRestart:       {lostWorkerReturns, "committed by a worker that had lost it"},
		UnreadFamilyMarker:    {familiesRace, "landed twice"},
		VoteAfterRestore:      {witnessRestored, forked},
		LateFirstHeartbeat:    {anyStory, "took effect late: .* earlier incarnation"},
		UnfencedOrders:        {ordersUndone, "took effect late: .* no such call"},
		ProofsOutliveDamage:   {rotThenLoss, bodyLost},
		ProofsOutliveSetAside: {setAsideThenLoss, bodyLost},
		ProofsOutliveMove:     {moveThenLoss, bodyLost},
		CopyOutlivesDrop:      {copyCutOff, "checking the history|it has no receipt|second receipt"},
		LeaverCountsForStayer: {groupShrinks, forked},
		PositionBeforeKeys:    {anyStory, "what it saw is not the state"},
		UnreadQueueToken:      {campaignsRun, "the queue (may have|has) lost"},
		LiveCountsAsLanded:    {campaignsRun, "did not wait for|the status of"},
		BackupOfSavedOutcomes: {campaignsRun, "a backup of version .* is wrong"},
		TrustedSnapshot:       {familiesRace, "family-.*what it saw is not the state"},
		UntoldChanges:         {anyStory, "what it saw is not the state|did not land what it does alone"},
		IgnoreSearches:        {toolsRace, "did not land what it does alone"},
		MoveWithoutWork:       {toolsRace, "was closed, and did not keep"},
		UncheckedPassenger:    {trainRuns, "did not pass on what landed"},
		IgnoreCheckReads:      {toolsRace, "did not pass on what landed"},
	} {
		t.Run(string(bug), func(t *testing.T) {
			t.Parallel()
			for seed, tried := *firstSeed, 0; tried < enoughSeeds/3; seed++ {
				if sought.in != anyStory && storyOf(seed) != sought.in {
					continue
				}
				tried++
				if _, err := Run(Options{Seed: seed, Bug: bug}); err != nil && regexp.MustCompile(sought.symptom).MatchString(err.Error()) {
					t.Logf("seed %d, try %d: %.200s", seed, tried, err)
					if _, err := Run(Options{Seed: seed}); err != nil {
						t.Errorf("seed %d fails without the bug too: %v", seed, err)
					}
					return
				}
			}
			t.Fatal("no seed caught it")
		})
	}
}
