package reservation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// A player makes a fixed list of requests, the last of which is a commit.
type player struct {
	Owner
	requests []Request
}

func newPlayer(random *rand.Rand, serial uint64) *player {
	p := &player{Owner: Owner{Serial: serial, Aborts: random.Uint32N(5)}}
	unused := random.Perm(12)
	take := func() (taken []keys.Key) {
		for range random.IntN(2) {
			taken, unused = append(taken, keys.Key(10+unused[0])), unused[1:]
		}
		return taken
	}
	extend := func(shared, exclusive []keys.Key) Request {
		return Request{Purpose: Extend, Shared: shared, Exclusive: exclusive}
	}
	start := Request{Exclusive: take(), Later: take()}
	if random.IntN(8) == 0 {
		for range manyReads {
			start.Later = append(start.Later, keys.Key(300+len(start.Later)))
		}
	}
	switch random.IntN(4) {
	case 0:
	case 1:
		p.Yields, p.requests = true, []Request{start, extend(nil, start.Later), extend(take(), nil)}
	default:
		start.Firm, start.Shared = true, take()
		switch random.IntN(8) {
		case 0:
			start.Exclusive = append(start.Exclusive, TokenKey)
		case 1:
			for i := range manyReads {
				start.Shared = append(start.Shared, keys.Key(100+i))
			}
		}
		p.requests = []Request{start, extend(take(), start.Later), extend(take(), take()), extend(take(), take())}
	}
	p.requests = append(p.requests, Request{Purpose: Commit, Exclusive: []keys.Key{10 + random.Uint64N(12), 10 + random.Uint64N(100)}})
	return p
}

// In any order of steps, everyone finishes without a timeout's help, there is never a second token, no commit
// changes what the token's holder holds, and nothing is left behind.
func TestRandomCrowds(t *testing.T) {
	overridden := 0
	for seed := range uint64(500) {
		random, table := rand.New(rand.NewPCG(seed, 0)), NewTable()
		var players []*player
		for serial := range uint64(25) {
			players = append(players, newPlayer(random, serial))
		}
		live := slices.Clone(players)
		ask := func(p *player) {
			request := p.requests[0]
			if !table.Acquire(&p.Owner, request) {
				return
			}
			if p.requests = p.requests[1:]; request.Purpose != Commit {
				table.Hold(&p.Owner, request.Shared, request.Exclusive)
				table.Leave(&p.Owner)
				return
			}
			table.Release(&p.Owner)
			table.Withdraw(&p.Owner)
			live = slices.DeleteFunc(live, func(other *player) bool { return other == p })
			for _, key := range request.Exclusive {
				for holder := range table.Holders(key) {
					if overridden++; holder.token {
						t.Fatalf("seed %d: the token's holder was overridden", seed)
					}
				}
			}
		}
		for now := time.Duration(0); len(live) > 0; now += 10 * time.Millisecond {
			if now > 5*time.Minute {
				t.Fatalf("seed %d: %d players are stuck", seed, len(live))
			}
			if p := live[random.IntN(len(live))]; !p.Waits() {
				ask(p)
			}
			table.Tick(now)
			for o := table.Ready(); o != nil; o = table.Ready() {
				ask(players[o.Serial])
			}
			if len(slices.Collect(table.Holders(TokenKey))) > 1 {
				t.Fatalf("seed %d: there are two tokens", seed)
			}
		}
		if table.Tick(time.Hour); table.Len()+len(table.batches) != 0 {
			t.Fatalf("seed %d: the table is not empty", seed)
		}
	}
	if overridden == 0 {
		t.Error("no crowd had a real conflict")
	}
}

func TestAReleaseWakesOneOfALongLine(t *testing.T) {
	const length = 1000
	table, request := NewTable(), Request{Exclusive: []keys.Key{7}}
	holder, asked := &Owner{}, 0
	table.Hold(holder, nil, request.Exclusive)
	for serial := uint64(1); serial <= length; serial++ {
		table.Acquire(&Owner{Serial: serial}, request)
	}
	for serial := uint64(1); serial <= length; serial++ {
		table.Release(holder)
		for o := table.Ready(); o != nil; o = table.Ready() {
			if asked++; table.Acquire(o, request) {
				holder = o
				table.Hold(o, nil, request.Exclusive)
				table.Leave(o)
			}
		}
		if holder.Serial != serial {
			t.Fatalf("run %d went in the turn of run %d", holder.Serial, serial)
		}
	}
	if asked > 2*length {
		t.Errorf("%d turns took %d tries", length, asked)
	}
}

func TestLeaveToPassAHolderEndsWhenThatTakesTheToken(t *testing.T) {
	table, commit := NewTable(), Request{Purpose: Commit, Exclusive: []keys.Key{7, 8}}
	passed, other, waiter := &Owner{Serial: 1}, &Owner{Serial: 2}, &Owner{Serial: 3}
	table.Hold(passed, []keys.Key{7}, nil)
	table.Hold(other, []keys.Key{8}, nil)
	table.Acquire(waiter, commit)
	table.LetPass(waiter)
	table.Acquire(waiter, commit)
	table.Release(passed)
	table.Hold(passed, []keys.Key{7}, []keys.Key{TokenKey})
	table.Release(other)
	if table.Acquire(waiter, commit) {
		t.Fatal("a commit overrode the token's holder")
	}
}

func TestTheBudgetFindsTheSlowAttemptsAndStopsAtItsShare(t *testing.T) {
	var b Budget
	if b.Allows() || b.ProtectAfter(0, true) != 0 {
		t.Fatal("a new budget allows parking")
	}
	random := rand.New(rand.NewPCG(1, 0))
	for range 10_000 {
		b.Lasted(time.Duration(random.Int64N(int64(20 * time.Second))))
		b.Landed(false)
	}
	first, retry := b.ProtectAfter(0, false), b.ProtectAfter(5*time.Second, false)
	if first < 17*time.Second || first > 22*time.Second || retry != first-5*time.Second {
		t.Fatalf("attempts are protected after %v and %v", first, retry)
	}
	if b.ProtectAfter(time.Minute, false) != 0 || b.ProtectAfter(time.Minute, true) != soonest {
		t.Fatal("an old run must be protected only if it is exempt from the budget")
	}
	if b.Lapsed(30*time.Second) || !b.Lapsed(45*time.Second) {
		t.Fatal("protection must lapse at twice the age of a slow attempt")
	}
	for b.Allows() {
		b.Landed(true)
	}
	if b.parked < 25 || b.parked >= b.commits/200 {
		t.Fatalf("it parked %v of %v commits", b.parked, b.commits)
	}
}
