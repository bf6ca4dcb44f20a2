package filetime

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	second = int64(time.Second)
	start  = 1_800_000_000 * second
)

type testFile struct {
	version       uint64
	stored, shown int64
}

// history returns the files of some commits in order. Their clocks are up to skew apart, and some run ahead.
func history(random *rand.Rand, commits int, gap, skew int64) (files []testFile, end int64) {
	end = start
	for version := range uint64(commits) {
		end += 1 + random.Int64N(2*gap)
		stored := end - random.Int64N(skew)
		if random.IntN(10) == 0 {
			stored += random.Int64N(maxSkew)
		}
		for rank := range 1 + random.Int64N(4) {
			files = append(files, testFile{version: version + 1, stored: stored + rank})
		}
	}
	return files, end
}

func TestAViewShowsTheOrderOfCommitsWhateverTheirClocksSaid(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		gap := []int64{25_000, 1e6, second}[seed%3]
		files, now := history(random, 300, gap, []int64{1e6, 5 * second}[seed%2])
		var writes []int64
		version := uint64(1 + random.IntN(300)) // the branch advances to the rest
		view := Begin(now, version)
		for _, i := range random.Perm(len(files)) {
			if now += 1000; random.IntN(100) == 0 {
				writes = append(writes, view.Write(now))
			}
			files[i].shown = view.Committed(Stamp{At(files[i].version), files[i].stored})
			if files[i].shown > now {
				t.Fatalf("seed %d: a file is %d ns ahead of the clock", seed, files[i].shown-now)
			}
		}
		var times []int64
		for _, f := range files {
			times = append(times, f.shown)
		}
		times = append(times, writes...)
		for i := 1; i < len(times); i++ {
			if times[i] <= times[i-1] {
				t.Fatalf("seed %d: time %d of %d is %d ns after the one before", seed, i, len(times), times[i]-times[i-1])
			}
		}
	}
}

func TestTimesThatAgreeWithTheOrderAreShownAsStored(t *testing.T) {
	now := start + 1000*second + 1
	view := Begin(now-1, 1000)
	if got := view.Write(now); got != now {
		t.Errorf("a write is %v ahead", time.Duration(got-now))
	}
	for _, i := range rand.New(rand.NewPCG(1, 0)).Perm(3000) {
		stored := start + int64(i/3)*second + int64(i%3)
		if got := view.Committed(Stamp{At(uint64(1 + i/3)), stored}); got != stored {
			t.Fatalf("file %d was moved by %v", i, time.Duration(got-stored))
		}
	}
}

func TestACheckoutKeepsTheOrderOfCommitsAndIsOlderThanItsWrites(t *testing.T) {
	const fork = 1 << 40
	view := Checkout(start, fork)
	var times []int64
	for _, version := range []uint64{1, fork - 1e9, fork - 2, fork - 1, fork, fork + 1, fork + 1e6, 1 << 61} {
		times = append(times, view.Committed(Stamp{At(version), start + int64(version%7)*maxSkew}))
	}
	times = append(times, view.Write(start))
	if !slices.IsSorted(times) || len(slices.Compact(slices.Clone(times))) != len(times) {
		t.Errorf("these do not rise: %d", times)
	}
}

func TestQuickRewritesGetLaterTimesAndStayAtTheClock(t *testing.T) {
	for _, lead := range []int64{0, time.Minute.Nanoseconds()} { // release 0.5 stored times that far ahead
		old, now := &pb.Entry{Kind: pb.Entry_FILE, MtimeNs: start + lead}, start
		for n := range 100_000 {
			now += 1_000_003
			next := Replacing(now, old)
			if next <= old.MtimeNs || old.MtimeNs < now && next != now {
				t.Fatalf("rewrite %d at %d went from %d to %d", n, now, old.MtimeNs, next)
			}
			if Replacing(now+1, old) == next {
				t.Fatalf("two rewrites of one file both got %d", next)
			}
			old.MtimeNs = next
		}
		if old.MtimeNs != now {
			t.Errorf("the file is still %d ns ahead", old.MtimeNs-now)
		}
		if old.MtimeNs = now + 1000*maxSkew; Replacing(now, old) != now {
			t.Error("a rewrite followed a wrong clock")
		}
	}
}

// The clocks differ by multiples of 100 µs, so their last five digits are all the same.
func TestWritersWithinASecondOfEachOtherGetDifferentTimes(t *testing.T) {
	old := &pb.Entry{Kind: pb.Entry_FILE, Version: 1, MtimeNs: start + 123}
	for name, write := range map[string]func(now int64) int64{
		"stored": func(now int64) int64 { return Replacing(now, old) },
		"in a branch, after a look at a file that was stored ahead": func(now int64) int64 {
			view := Begin(now-1, 1)
			view.Committed(Stamp{At(1), now + 7*second})
			return view.Write(now)
		},
	} {
		taken := map[int64]bool{}
		for now := start + second/3; now < start+second/3+second; now += 100_000 {
			ns := write(now)
			if taken[ns] || ns <= old.MtimeNs || ns > now+1 {
				t.Errorf("%s: at %d, %d was replaced with %d (taken: %v)", name, now, old.MtimeNs, ns, taken[ns])
				break
			}
			taken[ns] = true
		}
	}
}
