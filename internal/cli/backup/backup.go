// Package backup saves one snapshot of a cluster to a file, and loads it into a new cluster.
//
// A backup is a tar archive compressed with zstd, whose checksum covers all of it. Its first entry is branchyard.json:
// the format, the version, the tenants, the policy, the images, what is retained, and the clusters that the workspace has been in,
// which let a git export continue. Then come files/PATH, and an entry named context, counter, message, queue or
// snapshot for each value, with its key in the extended header BRANCHYARD.key. The queue's values are as package queue
// stores them. A snapshot is a SavedRun, with its owner in BRANCHYARD.tenant. Images' parts come last, each in an entry
// named image-part.
package backup

import (
	"archive/tar"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/cli/storedhistory"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/secrets"
)

// A backup of a cluster that has been upgraded to 0.7 has the latest format, so that 0.6 refuses it. That program would drop
// some settings and parts of snapshots. One taken sooner can still be restored there, to go back.
const firstFormat, lastReleasesFormat, format = 1, 2, 3

const (
	manifestName = "branchyard.json"
	filePrefix   = "files/"
	contextName  = "context"
	counterName  = "counter"
	messageName  = "message"
	keyRecord    = "BRANCHYARD.key"
)

type manifest struct {
	Format  int           `json:"format"`
	Version uint64        `json:"version"`
	Tenants []*api.Tenant `json:"tenants"`
	Policy  string        `json:"policy"`
	// Cluster is the one that was saved, and Origins are those that it was restored from.
	Cluster string                 `json:"cluster,omitempty"`
	Origins []Origin               `json:"origins,omitempty"`
	Images  []*api.AddImageRequest `json:"images,omitempty"`
	// HadSecrets names the tenants that had any.
	HadSecrets []string `json:"had_secrets,omitempty"`
	// KeepVersions is the setting of retain. Zero keeps all.
	KeepVersions uint64 `json:"keep_versions,omitempty"`
	// KeepAge takes its place under retain --age.
	KeepAge *api.KeepAge `json:"keep_age,omitempty"`
	// CommittedBytes has what each tenant's commits had counted against its quota.
	CommittedBytes map[string]uint64 `json:"committed_bytes,omitempty"`

	policy *api.Policy
	oldest *uint64 // of the history that is held
}

// Summary says what a backup holds.
type Summary struct {
	// Version is the snapshot's version in the cluster that it came from.
	Version uint64 `json:"version"`
	Files   int    `json:"files"`
	// Values counts context keys, counters and messages.
	Values int `json:"values"`
	// Snapshots counts those of runs.
	Snapshots int `json:"snapshots"`
	// Queues names the tenants whose queues were not empty.
	Queues []string `json:"queues,omitempty"`
	// Notes are for the operator.
	Notes []string `json:"notes,omitempty"`
}

// GitNotes returns the context entries under access.GitRestored for a backup of a version.
type GitNotes func(ctx context.Context, cluster *client.Client, at uint64) ([]*api.ContextEntry, error)

// Write saves the head. Tokens and secrets are left out, since a new cluster has its own.
func Write(
	ctx context.Context, cluster *client.Client, to io.Writer, notes GitNotes, progress func(Summary),
) (Summary, error) {
	ctx, release := context.WithCancel(ctx)
	defer release()
	described, err := describe(ctx, cluster)
	if err != nil {
		return Summary{}, err
	}
	text, err := json.MarshalIndent(described, "", "  ")
	if err != nil {
		return Summary{}, err
	}
	compressed, err := zstd.NewWriter(to)
	if err != nil {
		return Summary{}, err
	}
	w := &writer{archive: tar.NewWriter(compressed), Summary: Summary{Version: described.Version}}
	w.put(&tar.Header{Name: manifestName, Mode: 0o644}, text)
	if _, err := cluster.Walk(ctx, &api.ExportRequest{At: &w.Version}, func(path string, file *api.File) error {
		w.putFile(path, file)
		progress(w.Summary)
		return w.err
	}); err != nil {
		return Summary{}, err
	}
	if err := w.putValues(ctx, cluster, notes); err != nil {
		return Summary{}, err
	}
	if err := w.putWork(ctx, cluster, described.policy, described.oldest); err != nil {
		return Summary{}, err
	}
	if err := w.putImages(ctx, cluster, described.Images); err != nil {
		return Summary{}, err
	}
	return w.Summary, errors.Join(w.err, w.archive.Close(), compressed.Close())
}

// describe holds the history until ctx ends. It then picks a version, and finds the policy and the images that held at it.
func describe(ctx context.Context, cluster *client.Client) (*manifest, error) {
	caller, err := cluster.Ping(ctx)
	if err != nil {
		return nil, err
	} else if !caller.Operator {
		return nil, errors.New("a backup needs the operator's token, since a tenant sees only part of the workspace")
	}
	if caller.OldestRelease < upgrade.Last {
		return nil, fmt.Errorf("this cluster has nodes from before 0.%d: take the backup with the program that they run", upgrade.Last)
	}
	oldest, err := cluster.HoldHistory(ctx)
	if err != nil {
		return nil, err
	}
	origins, err := Origins(ctx, cluster)
	if err != nil {
		return nil, err
	}
	continued, err := Continued(ctx, cluster)
	if err != nil {
		return nil, err
	}
	origins = append(continued, origins...)
	for {
		head, err := cluster.Head(ctx)
		if err != nil {
			return nil, err
		}
		status, err := cluster.Status(ctx)
		if err != nil {
			return nil, err
		}
		policy, err := cluster.Policy(ctx)
		if err != nil {
			return nil, err
		}
		images, err := describeImages(ctx, cluster, head)
		if errors.Is(err, client.ErrNotFound) {
			if now, _ := cluster.Head(ctx); now > head { // the image may be newer than the version
				continue
			}
		}
		if err != nil {
			return nil, err
		}
		if policy.Version <= head {
			tenants, err := cluster.Tenants(ctx)
			var hadSecrets []string
			for _, tenant := range tenants {
				if secrets.Strip(tenant) {
					hadSecrets = append(hadSecrets, tenant.Name)
				}
			}
			used := committedBytes(status)
			written := format
			if caller.OldestRelease < upgrade.This {
				written = lastReleasesFormat
			}
			return &manifest{written, head, tenants, policy.Text, caller.Cluster, origins, images, hadSecrets, status.KeepVersions, status.KeepAge, used, policy, oldest}, err
		}
	}
}

func committedBytes(status *api.Status) map[string]uint64 {
	used := map[string]uint64{}
	for _, tenant := range status.Tenants {
		if tenant.CommittedBytes > 0 {
			used[tenant.Name] = tenant.CommittedBytes
		}
	}
	return used
}

// A writer keeps its first error.
type writer struct {
	archive *tar.Writer
	err     error
	Summary
}

func (w *writer) put(header *tar.Header, content []byte) {
	if header.Size = int64(len(content)); w.err == nil {
		w.err = w.archive.WriteHeader(header)
	}
	if w.err == nil {
		_, w.err = w.archive.Write(content)
	}
}

func (w *writer) putFile(path string, file *api.File) {
	header := &tar.Header{Name: filePrefix + path, Mode: int64(file.Entry.Mode &^ syscall.S_IFMT), ModTime: time.Unix(0, file.Entry.MtimeNs)}
	header.Format = tar.FormatPAX // or the time is rounded to a second
	header.PAXRecords = ageRecords(file.Entry)
	if file.Entry.Mode&syscall.S_IFMT == syscall.S_IFLNK {
		header.Typeflag, header.Linkname, file.Data = tar.TypeSymlink, string(file.Data), nil
	}
	w.put(header, file.Data)
	w.Files++
}

func (w *writer) putValue(kind, key string, value []byte) {
	w.put(&tar.Header{Name: kind, Mode: 0o644, PAXRecords: map[string]string{keyRecord: key}}, value)
	w.Values++
}

func (w *writer) putValues(ctx context.Context, cluster *client.Client, notes GitNotes) error {
	entries, err := cluster.ListContext(ctx, "", &w.Version)
	if err != nil {
		return err
	}
	restored, err := notes(ctx, cluster, w.Version)
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, func(e *api.ContextEntry) bool {
		return strings.HasPrefix(e.Key, access.GitRestored)
	})
	for _, entry := range append(restored, entries...) {
		w.putValue(contextName, entry.Key, entry.Value)
	}
	err = storedhistory.Each(ctx, cluster, w.Version, func(key string, value []byte) {
		w.putValue(contextName, key, value)
	})
	if err != nil && !errors.Is(err, client.ErrDenied) { // by a gateway that has not been upgraded yet
		return err
	}
	counters, err := cluster.Counters(ctx, "", &w.Version)
	if err != nil {
		return err
	}
	for _, counter := range counters {
		w.putValue(counterName, counter.Key, []byte(counter.Value))
	}
	mailboxes, err := cluster.Mailboxes(ctx, &w.Version)
	if err != nil {
		return err
	}
	for _, mailbox := range mailboxes {
		name, _ := api.UnquotePath(mailbox) // the gateway quoted it
		messages, err := cluster.Messages(ctx, api.FullMailbox+name, &w.Version)
		if err != nil {
			return err
		}
		if len(messages) == 0 {
			return fmt.Errorf("the mailbox %q is listed, and a gateway gives none of its messages: finish upgrading the gateways first", name)
		}
		for _, message := range messages {
			w.putValue(messageName, mailbox, message)
		}
	}
	return nil
}
