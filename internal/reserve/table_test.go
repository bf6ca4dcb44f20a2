package reserve

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/keys"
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
	if random.IntN(4) > 0 {
		start := Request{Start, take(), take()}
		switch random.IntN(8) {
		case 0:
			start.Exclusive = append(start.Exclusive, TokenKey)
		case 1:
			for i := range BroadKeys {
				start.Shared = append(start.Shared, keys.Key(100+i))
			}
		}
		p.requests = []Request{start, {Extend, take(), take()}, {Extend, take(), take()}}
	}
	p.requests = append(p.requests, Request{Commit, nil, []keys.Key{10 + random.Uint64N(12), 10 + random.Uint64N(100)}})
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
			table.Leave(&p.Owner)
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
			if now > patience/2 {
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
		if table.Len()+table.queued+len(table.broad) != 0 {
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

func TestTheGapGrowsForAWriterThatHasWaitedLong(t *testing.T) {
	var popular []keys.Key
	for i := range BroadKeys {
		popular = append(popular, keys.Key(100+i))
	}
	table, first, slow, next := NewTable(), &Owner{Serial: 1}, &Owner{Serial: 2}, &Owner{Serial: 4}
	table.Hold(first, popular, nil)
	table.Hold(slow, popular[:1], nil)
	writer, write := &Owner{Serial: 3}, Request{Purpose: Commit, Exclusive: popular[:1]}
	table.Acquire(writer, write)
	table.Tick(190 * time.Second)
	table.Acquire(next, Request{Shared: popular})
	table.Tick(200 * time.Second)
	table.Release(first)
	table.Acquire(table.Ready(), write)
	if table.Tick(230 * time.Second); table.Ready() != nil {
		t.Fatal("the cohort gave the writer no longer than the holders took")
	}
	if table.Tick(500 * time.Second); table.Ready() != next {
		t.Fatal("the cohort never started")
	}
}
