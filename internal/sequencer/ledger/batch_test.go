package ledger

import (
	"slices"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var requiredCheck = []string{"test"}

// A sharer is a run that has offered its commit.
type sharer struct {
	*agent
	offer *pb.Submit
	wait  *answer
}

// A batchYard has a run at its turn, behind which others wait.
type batchYard struct {
	*cluster
	onTurn  *agent
	sharers []*sharer
}

func newBatchYard(t *testing.T) *batchYard {
	y := &batchYard{cluster: newCluster(t, Options{})}
	y.start("load").submit(nil, create("lock"), create("news"), create("tested"), create("old/file")).commits()
	y.setTenant(&api.Tenant{Name: "red", Weight: 1, RequiredCheck: requiredCheck, CheckBatch: 8})
	y.onTurn = y.startAs("red", "on-turn")
	y.onTurn.turn(pb.Turn_ASKS).hasTurn(true)
	return y
}

func (y *batchYard) offer(id string, reads []keys.Key, mutations ...*pb.Mutation) *sharer {
	s := &sharer{agent: y.startAs("red", id)}
	s.offer = &pb.Submit{
		Commit:  &pb.Commit{Fork: s.fork, Reads: reads, Mutations: mutations},
		Receipt: &api.Receipt{}, Permit: &pb.Permit{PassedCheck: requiredCheck}, CheckedUnder: &pb.CheckedUnder{},
	}
	s.offerAs(id, 2)
	y.sharers = append(y.sharers, s)
	return s
}

func (s *sharer) offerAs(digest string, number uint32) {
	turn := &pb.Turn{Step: pb.Turn_WAITS, Number: number, Changes: []uint32{1}, Reads: []uint32{1}, GoesAhead: true, Shares: true}
	turn.Offer, turn.Cargo = s.offer.CloneVT(), &pb.Cargo{Mutations: s.offer.CloneVT().Commit.Mutations, Digest: []byte(digest)}
	s.wait = s.call(&pb.Request{Call: &pb.Request_Check{Check: &pb.Check{Turn: turn}}}).waits()
}

// board gives the first sharer the turn, and returns its Submit for a check that read some keys.
func (y *batchYard) board(checkReads ...keys.Key) (*pb.Ahead, *pb.Submit) {
	y.onTurn.turn(pb.Turn_LEAVES).ok()
	ahead, submit := y.sharers[0].wait.ok().Ahead, y.sharers[0].offer.CloneVT()
	submit.Shared = &pb.SharedCheck{Passengers: ahead.Passengers, Seen: &pb.Commit{Fork: ahead.Version, Reads: checkReads}}
	return ahead, submit
}

func appendTo(path, text string) *pb.Mutation {
	return &pb.Mutation{Op: pb.Mutation_EDIT_FILE, Key: path, Edit: edit.Append(1, 0, []byte(text))}
}

func setEntry(name string, offset uint64) *pb.Mutation {
	splice := &pb.Splice{Offset: offset, Remove: 2, Insert: []byte("12345"), Reads: []string{name}, Writes: []string{name}}
	return &pb.Mutation{Op: pb.Mutation_EDIT_FILE, Key: "lock", Edit: &pb.Edit{BaseVersion: 1, BaseSize: 20, Splices: []*pb.Splice{splice}}}
}

func TestABatchLandsAsItsCheckSawIt(t *testing.T) {
	y := newBatchYard(t)
	y.offer("a", nil, create("new/a"), appendTo("news", "a\n"), setEntry("a", 0))
	y.offer("b", nil, remove("old/file"), appendTo("news", "b\n"), setEntry("b", 10))
	y.offer("c", nil, appendTo("news", "c\n"))
	ahead, submit := y.board(files("tested", "news", "lock")...)
	response := y.sharers[0].submitAll(submit).is(pb.Response_ENDED)
	for i, cargo := range append([]*pb.Cargo{ahead.Own}, ahead.Passengers...) {
		if i > 0 {
			response = y.sharers[i].wait.is(pb.Response_ENDED)
		}
		receipt := response.Receipt
		same(t, [4]any{receipt.Version, receipt.CheckedVersion, receipt.CheckedBy, response.Head}, [4]any{uint64(2 + i), uint64(4), "a", uint64(4)})
		landed := pb.EditsOf(&pb.Cargo{Mutations: y.ends[receipt.Id].Commit.Mutations})
		same(t, landed.EqualVT(pb.EditsOf(cargo)), true)
	}
	same(t, y.ends["b"].Commit.Mutations[0].Op, pb.Mutation_REMOVE_DIR)
	same(t, slices.Contains(y.ends["a"].Commit.Reads, keys.File("tested")), true)
	y.compare()
}

func TestARunThatCannotFollowAnotherIsLeftOutOfItsBatch(t *testing.T) {
	for name, offer := range map[string]func(y *batchYard){
		"it read a change":          func(y *batchYard) { y.offer("b", files("tested"), create("b")) },
		"it changes the same file":  func(y *batchYard) { y.offer("b", nil, put("tested")) },
		"it sets the same entry":    func(y *batchYard) { y.offer("b", nil, setEntry("a", 0)) },
		"it missed a new directory": func(y *batchYard) { y.offer("b", []keys.Key{keys.Dir("new")}, create("b")) },
		"its file is a directory":   func(y *batchYard) { y.offer("b", nil, create("new")) },
	} {
		t.Run(name, func(t *testing.T) {
			y := newBatchYard(t)
			y.offer("a", nil, put("tested"), create("new/a"), setEntry("a", 0))
			offer(y)
			c := y.offer("c", nil, create("c"))
			ahead, submit := y.board()
			same(t, len(ahead.Passengers), 1)
			same(t, ahead.Passengers[0].Serial, c.attempt.Serial)
			forged := submit.CloneVT()
			forged.Shared.Passengers = append(forged.Shared.Passengers, &pb.Cargo{Serial: y.sharers[1].attempt.Serial, Digest: []byte("b")})
			y.sharers[0].submitAll(forged).is(pb.Response_CHECK_AGAIN)
			same(t, y.sharers[0].submitAll(submit).commits().CheckedVersion, 3)
		})
	}
}

func TestAPassengerLandsOnlyWithTheSearchesThatWereFollowed(t *testing.T) {
	y := newBatchYard(t)
	a, b := y.offer("a", nil, put("tested")), y.offer("b", nil, create("b"))
	b.offer.Commit.Searches, b.offer.Searched = []*pb.Search{{Sum: []byte("one")}}, &pb.Searched{Version: b.fork, Scope: []keys.Key{keys.Tree("")}}
	b.offerAs("b", 3)
	ahead, submit := y.board()
	same(t, ahead.Passengers[0].Searches[0].EqualVT(b.offer.Commit.Searches[0]), true)
	a.submitAll(submit.CloneVT()).is(pb.Response_CHECK_AGAIN) // it has followed nothing
	submit.Searched = b.offer.Searched.CloneVT()
	y.start("other").submit(nil, put("news")).commits()
	submit.Searched.Version = a.submitAll(submit.CloneVT()).is(pb.Response_SEARCH_AGAIN).Head
	for _, spoil := range []func(*pb.Cargo){
		func(c *pb.Cargo) { c.Searches[0].Sum = nil }, func(c *pb.Cargo) { c.Searched.Version++ }, func(c *pb.Cargo) { c.Searches, c.Searched = nil, nil },
	} {
		other := submit.CloneVT()
		spoil(other.Shared.Passengers[0])
		a.submitAll(other).is(pb.Response_CHECK_AGAIN)
	}
	same(t, a.submitAll(submit).commits().CheckedVersion, 4)
}

func TestABatchThatIsCheckedAheadFitsOnWhatIsToLandFirst(t *testing.T) {
	y := newBatchYard(t)
	y.setTenant(&api.Tenant{Name: "red", Weight: 1, RequiredCheck: requiredCheck, CheckBatch: 2})
	say := func(turn *pb.Turn) {
		y.onTurn.call(&pb.Request{Call: &pb.Request_Check{Check: &pb.Check{Turn: turn}}}).ok()
	}
	say(&pb.Turn{Step: pb.Turn_PASSED, Number: 2, Changes: []uint32{1}, Reads: []uint32{1}, Replayable: true})
	a := y.offer("a", nil, appendTo("news", "a\n"))
	y.offer("overtaken", files("tested"), create("b"))
	c := y.offer("c", nil, create("c"))
	say(&pb.Turn{Step: pb.Turn_CHECKS, Number: 3, Changes: []uint32{1}, Cargo: &pb.Cargo{Mutations: []*pb.Mutation{put("tested"), appendTo("news", "first\n")}}})
	ahead := a.wait.ok().Ahead
	same(t, len(ahead.Passengers), 1)
	same(t, ahead.Passengers[0].Serial, c.attempt.Serial)
	same(t, ahead.Own.Mutations[0].Edit.BaseSize, uint64(len("first\n")))
}

func TestNoneOfABatchLandsUnlessAllOfItCan(t *testing.T) {
	for name, meanwhile := range map[string]func(y *batchYard, last *sharer, submit *pb.Submit){
		"the check's read changes":   func(y *batchYard, _ *sharer, _ *pb.Submit) { y.start("other").submit(nil, put("tested")).commits() },
		"a passenger's read changes": func(y *batchYard, _ *sharer, _ *pb.Submit) { y.start("other").submit(nil, put("news")).commits() },
		"the check's search may change": func(y *batchYard, _ *sharer, submit *pb.Submit) {
			submit.Shared.Searched = &pb.Searched{Version: 1, Scope: []keys.Key{keys.Tree("old")}}
			y.start("other").submit(nil, put("old/file")).commits()
		},
		"a passenger's file is reserved":   func(y *batchYard, _ *sharer, _ *pb.Submit) { y.start("other").holding(files("c"), nil) },
		"a passenger offers other changes": func(_ *batchYard, last *sharer, _ *pb.Submit) { last.offerAs("other", 3) },
		"a passenger leaves":               func(_ *batchYard, last *sharer, _ *pb.Submit) { last.turn(pb.Turn_LEAVES).ok() },
		"a passenger tries again":          func(_ *batchYard, last *sharer, _ *pb.Submit) { last.retry("news", nil, nil).ok() },
		"a passenger is killed": func(y *batchYard, _ *sharer, _ *pb.Submit) {
			y.send(&pb.Request{Call: &pb.Request_Kill{Kill: &pb.Kill{Run: "c"}}})
		},
		"a passenger is named twice": func(_ *batchYard, _ *sharer, submit *pb.Submit) {
			submit.Shared.Passengers[1] = submit.Shared.Passengers[0]
		},
		"batches get smaller": func(y *batchYard, _ *sharer, _ *pb.Submit) {
			y.setTenant(&api.Tenant{Name: "red", Weight: 1, RequiredCheck: requiredCheck, CheckBatch: 2})
		},
		"the check changes": func(y *batchYard, _ *sharer, submit *pb.Submit) {
			submit.Permit.PassedCheck = []string{"other"}
			y.setTenant(&api.Tenant{Name: "red", Weight: 1, RequiredCheck: []string{"other"}, CheckBatch: 8})
		},
		"the leader is new": func(y *batchYard, _ *sharer, _ *pb.Submit) { y.failOver() },
	} {
		t.Run(name, func(t *testing.T) {
			y := newBatchYard(t)
			y.offer("a", nil, create("a"))
			y.offer("b", nil, appendTo("lock", "b"))
			last := y.offer("c", files("news"), create("c"))
			ahead, submit := y.board(keys.File("tested"))
			same(t, len(ahead.Passengers), 2)
			meanwhile(y, last, submit)
			head := y.leader.state.head
			y.sharers[0].submitAll(submit).is(pb.Response_CHECK_AGAIN)
			same(t, y.leader.state.head, head)
			same(t, len(y.leader.state.edited), 0)
		})
	}
}

func TestTheFirstRunOfABatchLosesAsItWouldAlone(t *testing.T) {
	y := newBatchYard(t)
	a := y.offer("a", files("news"), create("a"))
	y.offer("b", nil, create("b"))
	_, submit := y.board()
	y.start("other").submit(nil, put("news")).commits()
	submit.Shared.Seen.Fork = y.leader.state.head
	a.submitAll(submit).is(pb.Response_CONFLICT)
}

func TestAnOfferUnderOldSettingsIsMadeAgain(t *testing.T) {
	y := newBatchYard(t)
	a := y.offer("a", nil, create("a"))
	y.setTenant(&api.Tenant{Name: "red", Weight: 1, RequiredCheck: []string{"other"}, CheckBatch: 8})
	turn := &pb.Turn{Step: pb.Turn_WAITS, Number: 2, Offer: a.offer, Cargo: &pb.Cargo{}}
	a.call(&pb.Request{Call: &pb.Request_Check{Check: &pb.Check{Turn: turn}}}).is(pb.Response_CHECK_AGAIN)
}
