package backup

import (
	"archive/tar"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

// The entries for work that has not landed: the queue's values, and runs' snapshots.
const (
	queueName    = "queue"
	snapshotName = "snapshot"
	tenantRecord = "BRANCHYARD.tenant"
)

func (w *writer) putWork(ctx context.Context, cluster *client.Client, policy *api.Policy, oldest *uint64) error {
	err := cluster.BackUpQueue(ctx, w.Version, func(value *api.QueueValue) error {
		records := map[string]string{keyRecord: value.Key}
		w.put(&tar.Header{Name: queueName, Mode: 0o644, PAXRecords: records}, value.Value)
		w.noteQueueKey(value.Key)
		return w.err
	})
	if err != nil {
		return err
	}
	request := &api.BackupRequest{At: w.Version, Oldest: oldest, Policy: policy.Text, PolicyVersion: policy.Version}
	return cluster.BackUpSnapshots(ctx, request, func(snapshot *api.SnapshotPart) error {
		if snapshot.Unusable != "" {
			note := fmt.Sprintf("snapshot %s is left out, since it could not land after a restore: %s", snapshot.Id, snapshot.Unusable)
			w.Notes = append(w.Notes, note)
			return nil
		}
		records := map[string]string{keyRecord: snapshot.Id, tenantRecord: snapshot.Tenant}
		w.put(&tar.Header{Name: snapshotName, Mode: 0o644, PAXRecords: records}, snapshot.Data)
		w.Snapshots++
		return w.err
	})
}

// noteQueueKey adds the tenant of a campaign that is not done to Queues.
func (s *Summary) noteQueueKey(key string) {
	place, isOpen := strings.CutPrefix(key, "open/")
	tenant, _, _ := strings.Cut(place, "/")
	if isOpen && !slices.Contains(s.Queues, tenant) {
		s.Queues = append(s.Queues, tenant)
	}
}

func (b *Backup) restoreSnapshots(ctx context.Context, cluster *client.Client) error {
	if b.Snapshots == 0 {
		return nil
	}
	head, err := cluster.Head(ctx)
	if err != nil {
		return err
	}
	return b.eachNamed(snapshotName, func(records map[string]string, data []byte) error {
		snapshot := &api.SnapshotPart{Id: records[keyRecord], Tenant: records[tenantRecord], Data: data}
		return cluster.RestoreSnapshot(ctx, head, snapshot)
	})
}

// pauseUntilSecrets keeps a tenant's queued runs from starting without the secrets that they had.
func (b *Backup) pauseUntilSecrets(tenant *api.Tenant) {
	if !tenant.Paused && slices.Contains(b.Queues, tenant.Name) && slices.Contains(b.manifest.HadSecrets, tenant.Name) {
		tenant.Paused = true
		b.Notes = append(b.Notes, PausedNote(tenant.Name))
	}
}

// PausedNote tells the operator why a restore has paused a tenant.
func PausedNote(tenant string) string {
	return fmt.Sprintf("tenant %s is paused, since its queued runs need its secrets: set those, and then run `branchyard tenant resume %[1]s`", tenant)
}

func (b *Backup) restoreQueue(ctx context.Context, cluster *client.Client) error {
	if !b.hasQueue {
		return nil
	}
	request, size := &api.RestoreQueueRequest{Id: client.NewID()}, 0
	err := b.eachNamed(queueName, func(records map[string]string, data []byte) error {
		if size >= batchBytes || len(request.Values) == batchEffects {
			if err := cluster.RestoreQueue(ctx, request); err != nil {
				return err
			}
			request.Values, size = nil, 0
		}
		request.Values = append(request.Values, &api.QueueValue{Key: records[keyRecord], Value: data})
		size += len(data)
		return nil
	})
	if err != nil {
		return err
	}
	request.Last = true
	return cluster.RestoreQueue(ctx, request)
}

func (b *Backup) eachNamed(name string, visit func(records map[string]string, data []byte) error) error {
	return b.each(func(header *tar.Header, content io.Reader) error {
		if header.Name != name {
			return nil
		}
		data, err := io.ReadAll(content)
		if err != nil {
			return err
		}
		return visit(header.PAXRecords, data)
	})
}
