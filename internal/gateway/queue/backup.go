package queue

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/gateway/queue/schedule"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Backups
//
// Saved outcomes trail the receipts, and a backup has no receipts. So it gets the outcomes of exactly the runs that had
// ended at its version. Those never start again, and all the others do, even if they have ended since.

// restoredKey has the id of the restore that made the queue.
const restoredKey = keys.QueuePrefix + "restored"

// tenantOf returns the tenant of a key that a backup holds, or "" for any other key.
func tenantOf(key string) string {
	for _, prefix := range [...]string{batchPrefix, donePrefix, openPrefix} {
		if rest, found := strings.CutPrefix(key, prefix); found {
			tenant, _, _ := strings.Cut(rest, "/")
			return tenant
		}
	}
	return ""
}

func backupValue(key string, value []byte) *api.QueueValue {
	return &api.QueueValue{Key: strings.TrimPrefix(key, keys.QueuePrefix), Value: value}
}

// BackUp returns what a backup of a version holds for one of the entries under keys.QueuePrefix there.
// The results must be restored in the order of the entries' keys.
func (s *Service) BackUp(ctx context.Context, version uint64, entry *pb.Entry) ([]*api.QueueValue, error) {
	switch {
	case tenantOf(entry.Name) == "":
		return nil, nil
	case strings.HasPrefix(entry.Name, batchPrefix) && path.Base(entry.Name) == specsPart:
		return s.backUpSpecs(ctx, version, entry)
	case !strings.HasPrefix(entry.Name, openPrefix):
		return []*api.QueueValue{backupValue(entry.Name, entry.Content)}, nil
	}
	header := &pb.CampaignHeader{}
	if err := decode(entry, header); err != nil {
		return nil, err
	}
	c, place := schedule.New(header), placeOf(header)
	if err := readRuns(ctx, storageAt{s.cluster, version}, header, c); err != nil {
		return nil, err
	}
	if err := s.noteEnded(ctx, place.Tenant, c, version); err != nil {
		return nil, err
	}
	header, outcomes := c.Changes()
	var values []*api.QueueValue
	for _, m := range append(putOutcomes(place, outcomes), put(place.openKey(), header)) {
		values = append(values, backupValue(m.Key, m.Value))
	}
	return values, nil
}

// backUpSpecs marks the runs of a batch that start from a snapshot whose family had landed at a version.
func (s *Service) backUpSpecs(ctx context.Context, version uint64, entry *pb.Entry) ([]*api.QueueValue, error) {
	specs, tenant := &pb.QueueSpecs{}, tenantOf(entry.Name)
	if err := decode(entry, specs); err != nil {
		return nil, err
	}
	from, err := snapshotsOf(specs)
	if err != nil {
		return nil, err
	}
	snapshots, err := s.findSnapshots(ctx, tenant, from)
	if err != nil || len(snapshots) == 0 {
		return []*api.QueueValue{backupValue(entry.Name, entry.Content)}, err
	}
	markers := make([]string, len(snapshots))
	for i, snapshot := range snapshots {
		markers[i] = access.FamilyMarker(access.FamilyOf(snapshot.ID))
	}
	entries, err := s.cluster.Get(ctx, tenant, version, markers...)
	landed := map[string]bool{}
	for i, marker := range entries {
		landed[snapshots[i].ID] = marker.Kind == pb.Entry_VALUE
	}
	for offset, id := range from {
		if landed[id] {
			specs.Landed = append(specs.Landed, uint32(offset))
		}
	}
	return []*api.QueueValue{backupValue(entry.Name, put(entry.Name, specs).Value)}, err
}

// storageAt is a Storage whose head stays at one version.
type storageAt struct {
	Storage
	version uint64
}

func (s storageAt) Head(context.Context) (version, index uint64, err error) { return s.version, 0, nil }

// noteEnded gives a campaign the receipts of the runs that had ended at a version.
func (s *Service) noteEnded(ctx context.Context, tenant string, c *schedule.Campaign, version uint64) error {
	for ids := range slices.Chunk(pendingIDs(c), idsPerFind) {
		found, err := s.cluster.Find(ctx, tenant, ids)
		if err != nil {
			return err
		}
		for _, f := range found {
			// Its predecessor may have ended just after it was asked about. The next scheduler works that out again.
			derived := f.Receipt.GetReason() == api.ReasonPredecessorFailed
			switch run, _ := c.Find(f.ID); {
			case f.Owner != tenant || derived:
			case f.Receipt != nil && f.Head <= version:
				c.Ended(run, f.Receipt)
			default:
				c.NoteStarted(run)
			}
		}
		started := slices.DeleteFunc(ids, func(id string) bool { // here, or in a cluster that this one was restored from
			run, pending := c.Find(id)
			return !pending || !run.Restored
		})
		if err := s.noteLandedByOthers(ctx, tenant, c, version, started); err != nil {
			return err
		}
	}
	return nil
}

// noteLandedByOthers ends those of some runs whose work had landed at a version, through one of their snapshots.
func (s *Service) noteLandedByOthers(
	ctx context.Context, tenant string, c *schedule.Campaign, version uint64, ids []string,
) error {
	if len(ids) == 0 {
		return nil
	}
	markers := make([]string, len(ids))
	for i, id := range ids {
		markers[i] = access.FamilyMarker(access.FamilyFoundedBy(id))
	}
	entries, err := s.cluster.Get(ctx, tenant, version, markers...)
	for i, entry := range entries {
		if entry.Kind == pb.Entry_VALUE {
			run, _ := c.Find(ids[i])
			c.Ended(run, &api.Receipt{Outcome: api.Aborted, Reason: api.ReasonAlreadyDone})
		}
	}
	return err
}

// Restore stores some of a backup's values. It may be repeated, however late.
func (s *Service) Restore(ctx context.Context, request *api.RestoreQueueRequest) error {
	values := map[string][]byte{}
	for _, value := range request.Values {
		key := keys.QueuePrefix + value.GetKey()
		tenant := tenantOf(key)
		if known, _ := s.cluster.Tenant(tenant); known == nil {
			return failure(connect.CodeInvalidArgument, "%.200q is not a key of any tenant's queue", value.GetKey())
		}
		values[key], values[tokenPrefix+tenant] = value.Value, []byte(s.runtime.Text())
	}
	if request.Last {
		values[rootKey], values[restoredKey] = []byte(s.runtime.Text()), []byte(request.Id)
	}
	commit := &pb.Commit{Reads: []keys.Key{keys.Context(rootKey)}}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		commit.Mutations = append(commit.Mutations, &pb.Mutation{Op: pb.Mutation_PUT_CONTEXT, Key: key, Value: values[key]})
	}
	if err := holdRestored(commit); err != nil {
		return failure(connect.CodeInvalidArgument, "a campaign in the backup cannot be read: %w", err)
	}
	err := s.cluster.Commit(api.DefaultTenant, false, func(fork uint64) (*pb.Commit, error) {
		return commit, s.checkNeverQueued(ctx, fork, request.Id)
	})
	if err != nil && !errors.Is(err, errLanded) {
		return err
	}
	if !request.Last {
		return nil
	}
	s.cluster.Announce(ctx, everywhere)
	return s.Announced(ctx, everywhere)
}

func (s *Service) checkNeverQueued(ctx context.Context, version uint64, restore string) error {
	entries, err := s.cluster.Get(ctx, api.DefaultTenant, version, rootKey, restoredKey)
	switch {
	case err != nil || entries[0].Kind == pb.Entry_MISSING:
		return err
	case restore != "" && string(entries[1].Content) == restore:
		return errLanded
	}
	return failure(connect.CodeInvalidArgument, "this cluster has queued runs of its own: restore only into a new one")
}
