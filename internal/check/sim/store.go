package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	storeDir = "store"
	// nearby is how far a shard may trail the furthest one, and still share its feed.
	nearby = 16
)

// storeNode runs a real replica. The loops around it stand in for those of package store.
type storeNode struct {
	*world.Machine
	sim *simulation

	replica  *replica.Replica
	link     *link
	reading  waiters
	placedBy uint64 // the epoch of the last configuration that it acted on
	// incarnation follows the replica's, which was last seen to be followed, except where a bug is planted.
	incarnation, followed uint64
	// These count across lives: its starts and damage, its syncs, and the syncs before the last harm and the last whole scrub.
	harms, syncs, harmedAt, scrubbedAt int
	// A copy that has kept something waits at some page, for as long as stallCopies is set.
	stallCopies bool
	stalled     []uint32 // the shards of those
	hangsUntil  time.Duration
	copying     map[uint32]bool
	copied      time.Duration // when a peer last asked for rows
	filled      uint64        // pages of older history
}

func (s *simulation) addStore() *storeNode {
	n := &storeNode{sim: s}
	n.Machine = s.addMachine(identity.Store, len(s.stores), n.boot)
	n.Disk.Unsteady = "rows" // Pebble compacts in the background
	s.stores = append(s.stores, n)
	return n
}

func (n *storeNode) boot() error {
	fs, options := n.Disk.FS(), replica.Options{Shards: n.sim.shape.shards, MemoryBytes: 512 << 20, SegmentBytes: 64 << 10, CopyBytes: n.sim.shape.copyBytes, Incarnation: n.sim.Uint64() | 1}
	options.LongHistory = n.sim.longHistory()
	r, err := replica.Open(fs, storeDir, options)
	if errors.Is(err, replica.ErrDamagedRows) {
		n.sim.Events[StoreSetAside]++
		if err = fs.RemoveAll(storeDir); err == nil {
			r, err = replica.Open(fs, storeDir, options)
		}
	}
	if err != nil {
		return err
	}
	n.replica, n.reading, n.placedBy, n.copying = r, nil, 0, map[uint32]bool{}
	n.incarnation, n.followed = r.Incarnation(), r.Incarnation()
	n.noteHarm()
	n.AtDeath = func() { _ = r.Close() } // its disk may be failing
	n.link = n.sim.startLink(n.Machine, identity.Store, func(beat *pb.Heartbeat) {
		beat.Ready, beat.ShardsEpoch, beat.Shards, beat.Node.Incarnation = true, n.placedBy, n.withSteps(r.Progress()), n.vouch()
		n.sim.shape.layout.locate(slices.Index(n.sim.stores, n), beat.Node)
		n.followRetention()
	})
	n.Spawn(n.assign)
	n.Every(2*time.Second, func() {
		if !n.hangs() && n.check(r.Sync()) {
			n.syncs++
		}
	})
	n.Spawn(func() { n.follow(true) })
	n.Spawn(func() { n.follow(false) })
	n.Spawn(n.repair)
	n.Spawn(n.tidy)
	if options.LongHistory > 0 {
		n.Spawn(n.backfill)
	}
	return nil
}

// check stops the store if its disk has failed, as an operator would restart it. It reports whether all is well.
func (n *storeNode) check(err error) bool {
	if world.Injected(err) {
		n.After(0, func() { n.Fail(err) })
	}
	if err != nil {
		n.sim.Note("%s: %v", n.Name, err)
	}
	return err == nil
}

// vouch returns the incarnation for a heartbeat or a proof.
func (n *storeNode) vouch() uint64 {
	if now := n.replica.Incarnation(); now != n.followed && n.sim.Bug != ProofsOutliveDamage {
		n.incarnation, n.followed = now, now
	}
	return n.incarnation
}

// assign sometimes acts on a configuration that is no longer the newest.
func (n *storeNode) assign() {
	for ; ; n.sim.Sleep(100 * time.Millisecond) {
		config := n.link.config
		if config.Epoch == n.placedBy {
			continue
		} else if n.sim.Chance(0.1) {
			n.sim.Sleep(n.sim.Between(0, 3*time.Second))
		}
		n.vouch()
		for number, shard := range config.Shards {
			if slices.Contains(storeapi.Holders(shard), n.Name) {
				n.check(n.replica.Hold(uint32(number)))
			} else if len(shard.Replicas) > 0 {
				n.check(n.replica.Drop(uint32(number)))
			}
		}
		if n.placedBy = config.Epoch; n.sim.Bug == ProofsOutliveMove {
			n.followed = n.replica.Incarnation()
		}
	}
}

func (n *storeNode) noteHarm() { n.harms, n.harmedAt = n.harms+1, n.syncs }

func (n *storeNode) rot() {
	n.Disk.Rot()
	n.noteHarm()
}

// setAside starts afresh without a pause.
func (n *storeNode) setAside() {
	if !n.Up() {
		return
	}
	n.sim.Events[StoreSetAside]++
	before := n.incarnation
	n.Kill()
	n.Disk.Erase()
	if n.Start(); n.sim.Bug == ProofsOutliveSetAside {
		n.incarnation = before
	}
}

// follow pulls the log, either for the shards at the front or for those far behind.
func (n *storeNode) follow(front bool) {
	for source := world.Pick(n.sim.World, n.sim.sequencers...); ; {
		request := n.feedRequest(front)
		if len(request.Shards) == 0 {
			n.sim.Sleep(200 * time.Millisecond)
			continue
		}
		if request.FromIndex == 1 && (n.stallCopies || n.sim.Chance(0.7)) {
			n.rebuild(world.Pick(n.sim.World, request.Shards...)) // by choice, as for any shard that is far behind
			n.sim.Sleep(retryDelay)
			continue
		}
		reply, err := call(n.link, source.Machine, request, source.serveFeed)
		if err == nil && reply.Status == pb.FeedReply_OK && n.apply(request, reply) {
			continue
		}
		if reply.GetStatus() == pb.FeedReply_TRIMMED {
			for _, shard := range n.replica.Progress() {
				if shard.AppliedIndex < request.FromIndex {
					n.rebuild(shard.Shard)
				}
			}
		}
		source = world.Pick(n.sim.World, n.sim.sequencers...)
		n.sim.Sleep(2 * retryDelay)
	}
}

func (n *storeNode) feedRequest(front bool) *pb.FeedRequest {
	progress := slices.DeleteFunc(n.replica.Progress(), func(p *pb.ShardProgress) bool { return n.copying[p.Shard] })
	furthest := uint64(0)
	for _, shard := range progress {
		furthest = max(furthest, shard.AppliedIndex)
	}
	request := &pb.FeedRequest{FromIndex: furthest + 1, MaxBytes: 32 << 10}
	for _, shard := range progress {
		if near := shard.AppliedIndex+nearby >= furthest; near == front {
			request.Shards, request.FromIndex = append(request.Shards, shard.Shard), min(request.FromIndex, shard.AppliedIndex+1)
		}
	}
	return request
}

func (n *storeNode) apply(request *pb.FeedRequest, reply *pb.FeedReply) bool {
	feed, err := replica.NewFeed(request, reply)
	for n.check(err) {
		var missing []*pb.Piece
		missing, err = n.replica.Apply(feed)
		if n.reading.wake(); err == nil && len(missing) == 0 {
			n.sim.reached(Applying, n.Machine, reply.SizeVT())
			return true
		}
		if err != nil {
			continue
		}
		if reached := n.applied(missing[0].Shard); n.fetch(missing, n.replica.Stage) == 0 {
			n.sim.auditPiece(missing[0], reached)
			n.rebuild(missing[0].Shard)
			break
		}
	}
	return false
}

func (n *storeNode) applied(number uint32) uint64 {
	for _, shard := range n.replica.Progress() {
		if shard.Shard == number {
			return shard.AppliedIndex
		}
	}
	return 0
}

func (n *storeNode) peers(shard uint32) []*storeNode {
	return slices.DeleteFunc(n.sim.holders(n.link.config, int(shard)), func(peer *storeNode) bool { return peer == n })
}

// fetch gives keep whichever of the pieces the peers have, and returns how many that was.
func (n *storeNode) fetch(wanted []*pb.Piece, keep func([]*pb.Piece) error) (kept int) {
	for shard := range uint32(n.sim.shape.shards) {
		rest := slices.DeleteFunc(slices.Clone(wanted), func(piece *pb.Piece) bool { return piece.Shard != shard })
		for peers := n.peers(shard); len(rest) > 0 && len(peers) > 0; peers = peers[1:] {
			got, err := call(n.link, peers[0].Machine, &pb.Pieces{Pieces: rest}, serve(peers[0], (*replica.Replica).Fetch))
			if err != nil || len(got.Pieces) == 0 || !n.check(keep(got.Pieces)) {
				continue
			}
			n.sim.Events[BodyFetched]++
			kept += len(got.Pieces)
			rest = slices.DeleteFunc(rest, func(piece *pb.Piece) bool {
				return slices.ContainsFunc(got.Pieces, func(p *pb.Piece) bool {
					return p.Serial == piece.Serial && p.Ordinal == piece.Ordinal && p.Number == piece.Number
				})
			})
		}
	}
	return kept
}

func (n *storeNode) rebuild(shard uint32) {
	copying := n.copying // this life's
	if copying[shard] {
		return
	}
	copying[shard] = true
	defer delete(copying, shard)
	for _, peer := range n.peers(shard) {
		if n.check(n.copyFrom(shard, peer)) {
			n.sim.Events[ShardRebuilt]++
			n.reading.wake()
			return
		}
	}
}

func (n *storeNode) copyFrom(shard uint32, peer *storeNode) error {
	rebuild := n.replica.NewRebuild(shard)
	for done := false; !done; {
		page, err := n.copyPage(peer, rebuild.Request())
		if err != nil {
			return err
		}
		missing, err := rebuild.Missing(page)
		if err != nil {
			return err
		}
		if n.fetch(missing, n.replica.Restore) < len(missing) {
			return fmt.Errorf("no peer gave some bodies of shard %d", shard)
		}
		stall := (len(missing) > 0 || len(rebuild.Request().Page) > 0) && (len(page.NextPage) == 0 || n.sim.Chance(0.01))
		for n.sim.Sleep(n.Disk.Latency()); stall && n.stallCopies; n.sim.Sleep(time.Second) {
			n.stalled = append(n.stalled, shard)
		}
		if done, err = rebuild.Add(page); errors.Is(err, replica.ErrNotHeld) {
			if n.sim.Events[CopyOutlived]++; n.sim.Bug == CopyOutlivesDrop {
				rebuild = n.replica.NewRebuild(shard)
				done, err = rebuild.Add(page)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (n *storeNode) repair() {
	for {
		n.sim.Sleep(500 * time.Millisecond)
		n.check(n.replica.Checkpoint())
		for more, err := true, error(nil); more && n.check(err); {
			more, err = n.replica.Warm()
		}
		if damaged := n.replica.Damaged(); len(damaged) > 0 {
			n.sim.Events[BodyRepaired] += n.fetch(damaged, n.replica.Restore)
		}
	}
}

// tidy collects garbage and scrubs, far more often than a real store does.
func (n *storeNode) tidy() {
	finish := func(step func() (bool, error)) bool {
		done, err := step()
		for ; n.check(err) && !done; done, err = step() {
			n.sim.Sleep(5 * time.Millisecond)
		}
		return err == nil
	}
	for {
		n.sim.Sleep(n.sim.Between(3*time.Second, 10*time.Second))
		for _, shard := range n.replica.Progress() {
			if n.sim.Elapsed()-n.copied < 2*time.Second {
				break
			}
			if collection, err := n.replica.NewCollection(shard.Shard); n.check(err) {
				finish(collection.Step)
			}
		}
		if began := n.syncs; finish(n.replica.NewScrub(true).Step) {
			n.scrubbedAt = began
		}
	}
}

func (n *storeNode) stage(request *pb.StageRequest, reply func(*pb.StageReply, error)) {
	n.sim.reached(Staging, n.Machine, request.SizeVT())
	n.After(max(n.Disk.Latency(), n.hangsUntil-n.sim.Elapsed()), func() {
		incarnation := n.vouch()
		err := n.replica.Stage(request.Pieces)
		n.check(err)
		n.sim.reached(Staged, n.Machine, request.SizeVT())
		reply(&pb.StageReply{Incarnation: incarnation}, err)
	})
}

// serve answers a read, waiting a little if the replica is behind.
func serve[Request, Reply any](n *storeNode, read func(*replica.Replica, Request) (Reply, error)) func(Request, func(Reply, error)) {
	return func(request Request, reply func(Reply, error)) {
		deadline := n.sim.Elapsed() + callTimeout/2
		var try func()
		try = func() {
			answer, err := read(n.replica, request)
			if errors.Is(err, replica.ErrBehind) && n.sim.Bug.rewind(request, n.replica) {
				answer, err = read(n.replica, request)
			}
			if errors.Is(err, replica.ErrBehind) && n.sim.Elapsed() < deadline {
				n.reading.add(try)
				return
			}
			if err != nil {
				n.sim.Note("%s cannot answer a %T: %v", n.Name, request, err)
			}
			reply(answer, err)
		}
		try()
	}
}

// holders returns the stores that have a shard, in random order.
func (s *simulation) holders(config *pb.Config, shard int) (stores []*storeNode) {
	if shard >= len(config.Shards) {
		return nil
	}
	names := storeapi.Holders(config.Shards[shard])
	for _, i := range s.Perm(len(s.stores)) {
		if slices.Contains(names, s.stores[i].Name) {
			stores = append(stores, s.stores[i])
		}
	}
	return stores
}
