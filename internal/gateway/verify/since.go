package verify

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Starting from a proved version
//
// What a name held at the base was proved, so the model asks any replica for it when a commit first touches the name.
// Likewise it reads the history before the base only as far back as some later commit had forked. Replicas report just
// their rows after the base. So nothing costs more for a longer history or a larger workspace.

const (
	// window is how many versions one model covers, which bounds its memory.
	window = 128 * keys.HistoryBlock
	// askedNames is how many names or runs go into one call.
	askedNames = 4096
)

// Since verifies what came after a proved version, up to head. Each stretch starts from the one before.
func Since(ctx context.Context, stores *storeclient.Client, peers *rpc.Pool, config *pb.Config, proved, head uint64) (*api.VerifyReport, error) {
	holders := holdersOf(peers, config)
	total := &api.VerifyReport{Version: head, Replicas: uint32(len(holders))}
	for base, more := proved, true; more; base += window {
		v := &verifier{stores: stores, holders: holders, shards: len(config.Shards), base: base, head: min(head, base+window), suspect: -1, proved: true}
		v.unfinished = v.head < head
		report, err := v.run(ctx)
		if err != nil {
			return nil, err
		}
		total.Ok, total.Problem, total.Replicas = report.Ok, report.Problem, min(total.Replicas, report.Replicas)
		total.Commits, total.Notes = total.Commits+report.Commits, append(total.Notes, report.Notes...)
		more = v.unfinished && report.Ok
	}
	slices.Sort(total.Notes)
	total.Notes = slices.Compact(total.Notes)
	return total, nil
}

// A provedBase is what a model has learnt of the time up to a proved version.
type provedBase struct {
	// The model knows of every change to a key after lookedBack. Earlier ones may be gone, if collected is set.
	lookedBack uint64
	collected  bool
	// loggedAt is as in AuditRequest.Recent.
	loggedAt uint64
	// counted is how many names each directory had at least, or for good if it is among the exact.
	counted map[string]int
	exact   map[string]bool
}

// recall loads how the names stood at the base that some mutations touch, and the directories that hold them.
func (m *model) recall(ctx context.Context, mutations []*pb.Mutation) error {
	if !m.proved {
		return nil
	}
	var unknown [pb.Space_MAILBOXES + 1][]string
	want := func(space pb.Space, name string) {
		shard, s := storeapi.ShardOf(space, name, len(m.shards)), subject{storeapi.AuditKind(space, false), name}
		if m.shards[shard].states[s] == nil {
			m.stateOf(shard, s)
			unknown[space] = append(unknown[space], name)
		}
	}
	for _, mutation := range mutations {
		space := storeapi.SpaceOf(mutation)
		if want(space, mutation.Key); changesTree(mutation) && keys.Parent(mutation.Key) != "" {
			want(space, keys.Parent(mutation.Key))
		}
	}
	for number, all := range unknown {
		space := pb.Space(number)
		for names := range slices.Chunk(all, askedNames) {
			entries, err := m.stores.At(tenant, m.base).Values(ctx, space, names)
			if err != nil {
				return err
			}
			for i, entry := range entries {
				s := m.stateOf(storeapi.ShardOf(space, names[i], len(m.shards)), subject{storeapi.AuditKind(space, entry.Kind == pb.Entry_DIRECTORY), names[i]})
				if s.entry = entry.CloneVT(); entry.Kind == pb.Entry_DIRECTORY {
					m.past.counted[names[i]] = 1
				}
				s.entry.Content, s.entry.HasContent = nil, false
			}
		}
	}
	return nil
}

// namesIn returns how many names a directory holds. After a proved base it counts only until they outnumber those removed.
func (m *model) namesIn(ctx context.Context, dir string) (int, error) {
	past, added := &m.past, m.children[dir]
	if past.counted[dir] > 0 && past.counted[dir]+added <= 0 && !past.exact[dir] {
		past.counted[dir], past.exact[dir] = 0, true
		for _, err := range m.stores.At(tenant, m.base).Entries(ctx, dir, "") {
			if err != nil {
				return 0, err
			} else if past.counted[dir]++; past.counted[dir] > askedNames-2*added {
				past.exact[dir] = false
				break
			}
		}
	}
	return past.counted[dir] + added, nil
}

// lookBack learns which keys changed between a version and a proved base, as far as that history is kept.
func (m *model) lookBack(ctx context.Context, version uint64) error {
	for past, length := &m.past, uint64(keys.HistoryBlock); m.proved && past.lookedBack > version && !past.collected; {
		// Whole ranges, since the next commit may have forked a little earlier.
		first := past.lookedBack - min(past.lookedBack, length) + 1
		switch err := m.noteChanges(ctx, first, past.lookedBack); {
		case errors.Is(err, storeapi.ErrCollected):
			length /= 2
			past.collected = length == 0
		case err != nil:
			return err
		default:
			past.lookedBack = first - 1
		}
	}
	if m.past.collected && m.past.lookedBack > version {
		m.note = fmt.Sprintf("the history up to version %d is not kept, so the reads of runs that began then were checked only after it", m.past.lookedBack)
	}
	return nil
}

func (m *model) noteChanges(ctx context.Context, first, last uint64) error {
	for end, err := range m.stores.At(tenant, last).History(ctx, first, false) {
		if err != nil {
			return err
		}
		note := func(key keys.Key, _ bool) { m.changed[key] = max(m.changed[key], end.Head) }
		if end.Commit.Policy != nil {
			note(keys.Policy(), false)
		}
		for mutation, err := range m.stores.Mutations(ctx, tenant, end) {
			if err != nil {
				return err
			}
			keys.Changed(mutation, note)
		}
	}
	return nil
}

// requests returns what to ask a replica of a shard, to get all the rows that the model expects.
func (m *model) requests(shard uint32) []*pb.AuditRequest {
	request := func(recent *pb.AuditRequest_Recent) *pb.AuditRequest {
		return &pb.AuditRequest{Shard: shard, Base: m.base, Version: m.head, Recent: recent}
	}
	if !m.proved {
		return []*pb.AuditRequest{request(nil)}
	}
	all := []*pb.AuditRequest{request(&pb.AuditRequest_Recent{LoggedAt: m.past.loggedAt})}
	for runs := range slices.Chunk(slices.Sorted(maps.Keys(m.shards[shard].receipts)), askedNames) {
		all = append(all, request(&pb.AuditRequest_Recent{Runs: runs}))
	}
	return all
}
