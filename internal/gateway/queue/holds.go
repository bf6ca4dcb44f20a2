package queue

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/gateway/queue/schedule"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Holds
//
// A queued run may start from a snapshot, which `retain` must not free meanwhile. So a campaign's header has the oldest
// version that its snapshots need, and each write to a tenant's queue gives the log the oldest of all that are open.

// holds has those versions for one tenant, by the keys of the headers.
type holds map[string]uint64

func (h holds) note(header *pb.CampaignHeader) {
	key := placeOf(header).openKey()
	if header.HeldVersion != nil && header.CancelledBelow < header.Status.GetTotal() {
		h[key] = *header.HeldVersion
	} else { // a paused tenant's campaign stays open after it was cancelled
		delete(h, key)
	}
}

// after returns what they are once some mutations have landed.
func (h holds) after(mutations []*pb.Mutation) (holds, error) {
	next := maps.Clone(h)
	for _, m := range mutations {
		if m.Op == pb.Mutation_DELETE_CONTEXT {
			delete(next, m.Key)
		} else if strings.HasPrefix(m.Key, openPrefix) {
			header, err := headerIn(m)
			if err != nil {
				return nil, err
			}
			next.note(header)
		}
	}
	return next, nil
}

func (h holds) of(tenant string) []*pb.QueueHold {
	hold := &pb.QueueHold{Tenant: tenant}
	if len(h) > 0 {
		hold.Version = new(slices.Min(slices.Collect(maps.Values(h))))
	}
	return []*pb.QueueHold{hold}
}

func headerIn(m *pb.Mutation) (*pb.CampaignHeader, error) {
	header := &pb.CampaignHeader{}
	return header, decode(&pb.Entry{Kind: pb.Entry_VALUE, Content: m.Value}, header)
}

// holdSnapshots has a campaign's next header hold the snapshots that some batches start from.
func (t *scheduler) holdSnapshots(c *campaign, batches []schedule.Batch) error {
	var ids []string
	for _, batch := range batches {
		from, err := snapshotsOf(batch.Specs)
		if err != nil {
			return err
		}
		ids = append(ids, slices.Compact(from)...)
	}
	snapshots, err := t.findSnapshots(t.ctx, t.tenant, ids)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, snapshot := range snapshots {
		c.Hold(snapshot.Receipt.Fork)
	}
	return err
}

// snapshotsOf returns the snapshot that each of a batch's runs starts from, or "".
func snapshotsOf(specs *pb.QueueSpecs) ([]string, error) {
	ids := make([]string, len(specs.Runs))
	for i, encoded := range specs.Runs {
		var spec api.RunSpec
		if err := spec.UnmarshalVTUnsafe(encoded); err != nil {
			return nil, err
		}
		ids[i] = cmp.Or(spec.FromSnapshot, specs.Defaults.GetFromSnapshot())
	}
	return ids, nil
}

// findSnapshots returns those of some ids that name a tenant's own.
func (s *Service) findSnapshots(ctx context.Context, tenant string, ids []string) ([]Found, error) {
	ids = slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return !strings.HasPrefix(id, access.SnapshotPrefix) })
	if len(ids) == 0 {
		return nil, nil
	}
	slices.Sort(ids)
	found, err := s.cluster.Find(ctx, tenant, slices.Compact(ids))
	return slices.DeleteFunc(found, func(f Found) bool {
		return f.Receipt.GetReason() != api.ReasonSnapshot || f.Receipt.Tenant != tenant
	}), err
}

// holdRestored has the headers in a restore's commit hold this cluster's first version, and not one of the old cluster's.
func holdRestored(commit *pb.Commit) error {
	for i, m := range commit.Mutations {
		open := strings.HasPrefix(m.Key, openPrefix)
		if !open && !strings.HasPrefix(m.Key, donePrefix) {
			continue
		}
		header, err := headerIn(m)
		if err != nil {
			return err
		} else if header.HeldVersion == nil {
			continue
		}
		header.HeldVersion = new(uint64(0))
		if commit.Mutations[i] = put(m.Key, header); open {
			commit.QueueHolds = append(commit.QueueHolds, &pb.QueueHold{Tenant: tenantOf(m.Key), Version: header.HeldVersion})
		}
	}
	return nil
}
