package sim

import (
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/checker"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// auditor sees each entry at the moment that any sequencer holds it as committed.
type auditor struct {
	index, head uint64
	hashes      map[uint64]uint64 // of each index's batch
	receipts    map[string]*api.Receipt
	births      map[uint64]int          // the order in which incarnations first sent a heartbeat
	registered  map[string]registration // by name
	staged      map[[2]uint64][]byte    // by serial and ordinal
	outputs     map[string][]byte       // by run
	attempts    map[string]*pb.Attempt  // the latest that a worker was told to start, by run
	shards      []*pb.Shard
	shardsIndex uint64
	horizon     horizonWatch
}

type registration struct{ index, incarnation uint64 }

func newAuditor() auditor {
	return auditor{
		hashes: map[uint64]uint64{}, receipts: map[string]*api.Receipt{}, births: map[uint64]int{}, registered: map[string]registration{},
		staged: map[[2]uint64][]byte{}, outputs: map[string][]byte{}, attempts: map[string]*pb.Attempt{},
		horizon: horizonWatch{endedAt: map[string]uint64{}, madeAt: map[uint64]int64{}},
	}
}

func (a *auditor) noteBirth(incarnation uint64) {
	if _, known := a.births[incarnation]; !known {
		a.births[incarnation] = len(a.births)
	}
}

// auditNode checks that a name never goes back to an earlier incarnation.
func (s *simulation) auditNode(index uint64, node *pb.Node) {
	a := &s.auditor
	if last, known := a.registered[node.Name]; index >= last.index {
		if known && a.births[node.Incarnation] < a.births[last.incarnation] {
			s.failf("a call took effect late: entry %d gives %s back to an earlier incarnation", index, node.Name)
		}
		a.registered[node.Name] = registration{index, node.Incarnation}
	}
}

// auditAttempt checks that only a run's latest attempt commits, and that a restart does not count attempts anew.
func (s *simulation) auditAttempt(request *pb.Request, response *pb.Response) {
	caller := request.Attempt
	if accept := request.GetAccept(); accept != nil {
		caller = &pb.Attempt{Run: accept.Run, Incarnation: accept.Incarnation}
	}
	latest := s.auditor.attempts[caller.GetRun()]
	if start := response.GetStart(); start != nil && start.Serial >= latest.GetSerial() {
		if start.Attempt < latest.GetNumber() {
			s.failf("%s went back from attempt %d to %d", caller.Run, latest.Number, start.Attempt)
		}
		s.auditor.attempts[caller.Run] = &pb.Attempt{Run: caller.Run, Serial: start.Serial, Number: start.Attempt, Incarnation: caller.Incarnation}
	}
	if response.GetReceipt().GetVersion() > 0 && caller.Serial < latest.GetSerial() {
		s.failf("%s was committed by a worker that had lost it", caller.Run)
	}
}

// audit checks that a sequencer's newly committed entries are those that every other committed.
func (s *simulation) audit(n *sequencerNode) {
	request := &pb.FeedRequest{}
	for shard := range uint32(s.shape.shards) {
		request.Shards = append(request.Shards, shard)
	}
	for applied := n.core.Group().Applied(); n.audited < applied; {
		request.FromIndex = n.audited + 1
		reply, err := n.feed.Read(request)
		if err != nil || reply.Status != pb.FeedReply_OK {
			n.audited++
			continue
		}
		for index := request.FromIndex; index <= reply.ThroughIndex; index++ {
			var batch []byte
			if len(reply.Entries) > 0 && reply.Entries[0].Index == index {
				batch, reply.Entries = reply.Entries[0].Batch, reply.Entries[1:]
			}
			s.auditEntry(n, index, batch)
		}
		n.audited = reply.ThroughIndex
	}
}

func (s *simulation) auditEntry(n *sequencerNode, index uint64, encoded []byte) {
	a, hash := &s.auditor, xxhash.Sum64(encoded)
	if earlier, ok := a.hashes[index]; ok {
		if earlier != hash {
			s.failf("the log forked: %s committed another entry %d", n.Name, index)
		}
		return
	}
	batch := new(pb.Batch)
	if err := batch.UnmarshalVT(encoded); err != nil {
		s.failf("entry %d: %w", index, err)
	}
	a.hashes[index], a.index, a.head = hash, max(a.index, index), max(a.head, batch.Head)
	s.Note("entry %d is committed at %s: %016x", index, n.Name, hash)
	s.watchHorizon(n, batch)
	for _, record := range batch.Records {
		s.operator.noteEffect(index, record)
		s.auditShards(index, record.GetReconfigured().GetShards())
		if node := record.GetReconfigured().GetSetNode(); node != nil {
			s.auditNode(index, node)
			if node.Excluded {
				s.Events[NodeExcluded]++
			}
		}
		if end := record.GetEnd(); end != nil {
			if a.receipts[end.Receipt.Id] != nil {
				s.failf("%s got a second receipt", end.Receipt.Id)
			}
			if checker.LostSixthAttempt(end.Receipt) {
				s.failf("%s lost its sixth attempt: %s", end.Receipt.Id, end.Receipt.Detail)
			}
			a.receipts[end.Receipt.Id], a.outputs[end.Receipt.Id] = end.Receipt, end.Output.GetInline()
			if end.Receipt.Bookkeeping && end.Receipt.Version > 0 {
				s.queues.writes = append(s.queues.writes, end.Receipt)
			}
			if serial := end.Output.GetSerial(); serial != 0 {
				a.outputs[end.Receipt.Id] = a.staged[[2]uint64{serial, uint64(end.Output.Ordinal)}]
			}
		}
		if slices.ContainsFunc(record.GetReconfigured().GetShards(), func(shard *pb.Shard) bool { return len(shard.Leaving) > 0 }) {
			s.Events[ShardMoved]++
		}
	}
	s.reached(Journaled, n.Machine, len(encoded))
}

// auditPiece checks that a piece which a store needs after an index is on some other, or that one is down or may have collected it.
func (s *simulation) auditPiece(piece *pb.Piece, reached uint64) {
	for _, peer := range s.stores {
		if s.lostForGood(peer.Name) {
			continue
		} else if !peer.Up() {
			return
		}
		if got, err := peer.replica.Fetch(&pb.Pieces{Pieces: []*pb.Piece{piece}}); err != nil || len(got.Pieces) > 0 {
			return
		}
		if peer.applied(piece.Shard) > reached && !slices.ContainsFunc(peer.replica.Damaged(), piece.EqualVT) {
			return
		}
	}
	s.failf("no store has the body %d.%d, which was committed to shard %d", piece.Serial, piece.Ordinal, piece.Shard)
}

// caughtUp reports whether every sequencer that is a member, and every replica of every shard, has synced up to an index.
func (s *simulation) caughtUp(index uint64) bool {
	for _, n := range s.sequencers {
		if !s.lostForGood(n.Name) && (!n.Up() || n.core.Group().Applied() < index) {
			return false
		}
	}
	for _, n := range s.stores {
		if s.lostForGood(n.Name) {
			continue
		}
		if !n.Up() {
			return false
		}
		progress := n.replica.Progress()
		for number, shard := range s.link.config.Shards {
			if slices.Contains(storeapi.Holders(shard), n.Name) &&
				!slices.ContainsFunc(progress, func(p *pb.ShardProgress) bool { return int(p.Shard) == number && p.DurableIndex >= index }) {
				return false
			}
		}
	}
	return true
}

// describe says where everything is, for a report of a stall.
func (s *simulation) describe() string {
	var text strings.Builder
	for _, n := range s.sequencers {
		if fmt.Fprintf(&text, "%s: up %t, %v\n", n.Name, n.Up(), n.Stopped); n.Up() {
			status := n.core.Group().Status()
			fmt.Fprintf(&text, "  term %d, leader %q, committed %d, %d members. %s\n",
				status.Term, status.Leader, status.CommittedIndex, len(status.Membership.GetMembers()), status.Stall)
		}
	}
	for _, n := range s.stores {
		if fmt.Fprintf(&text, "%s: up %t, %v\n", n.Name, n.Up(), n.Stopped); n.Up() {
			fmt.Fprintf(&text, "  %v\n", n.replica.Progress())
		}
	}
	fmt.Fprintf(&text, "shards: %v\n", s.link.config.Shards)
	if len(s.queues.owed) > 0 {
		fmt.Fprintf(&text, "the queue may have lost %v\n", s.queues.owed)
	}
	for _, record := range s.history.Records {
		if record.Outcome == checker.Unknown {
			fmt.Fprintf(&text, "%s has no receipt\n", record.ID)
		}
	}
	return text.String()
}

// finalState shows the checker one replica of each shard.
type finalState struct {
	sim  *simulation
	rank int
}

func (f finalState) at(version uint64) reader {
	return reader{link: f.sim.link, version: version, rank: f.rank}
}

func (f finalState) Files(version uint64) ([][]checker.FileHash, error) {
	var hashes []checker.FileHash
	err := f.walk(version, func(path string, content []byte) {
		hashes = append(hashes, checker.FileHash{Path: path, Hash: xxhash.Sum64(content)})
	})
	return [][]checker.FileHash{hashes}, err
}

func (f finalState) File(version uint64, wanted string) (found []byte, err error) {
	err = f.walk(version, func(path string, content []byte) {
		if path == wanted {
			found = content
		}
	})
	return found, err
}

func (f finalState) walk(version uint64, visit func(path string, content []byte)) error {
	for dirs := []string{""}; len(dirs) > 0; dirs = dirs[1:] {
		entries, err := f.at(version).List(forever, dirs[0], true)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			path := strings.TrimPrefix(dirs[0]+"/"+entry.Name, "/")
			if dirs[0] == toolsDir && path != ignoreFile {
				continue
			}
			if entry.Kind == pb.Entry_DIRECTORY {
				dirs = append(dirs, path)
				continue
			}
			content, err := f.at(version).ReadRange(forever, path, entry, 0, int(entry.Size))
			if err != nil {
				return err
			}
			visit(path, content)
		}
	}
	return nil
}

func (f finalState) Context(version uint64) (map[string]string, error) {
	entries, err := f.at(version).keys(forever, pb.Space_CONTEXT, "", true)
	values := map[string]string{}
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name, access.MarkerPrefix) && !access.Within(entry.Name, toolsDir) {
			values[entry.Name] = string(entry.Content)
		}
	}
	return values, err
}

func (f finalState) Counters(version uint64) (map[string]*big.Int, error) {
	if version == f.sim.history.Base {
		return nil, nil // it had none, and may have been collected
	}
	entries, err := f.at(version).keys(forever, pb.Space_COUNTERS, "", true)
	values := map[string]*big.Int{}
	for _, entry := range entries {
		if !access.Within(entry.Name, toolsDir) {
			values[entry.Name], _ = new(big.Int).SetString(string(entry.Content), 10)
		}
	}
	return values, err
}

func (f finalState) Messages(version uint64, mailbox string) (texts []string, err error) {
	if version == f.sim.history.Base {
		return nil, nil
	}
	messages, _, err := f.at(version).Messages(forever, mailbox, 0, math.MaxInt32)
	for _, message := range messages {
		texts = append(texts, string(message))
	}
	return texts, err
}

func (f finalState) Receipts(ids []string) ([]uint64, error) {
	hashes := make([]uint64, len(ids))
	for i, id := range ids {
		stored, err := f.at(0).receipt(forever, id, f.sim.auditor.index)
		if err != nil {
			return nil, err
		}
		if stored.End != nil {
			hashes[i] = hashReceipt(stored.End.Receipt)
		}
	}
	return hashes, nil
}
