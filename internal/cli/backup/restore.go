package backup

import (
	"archive/tar"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/cli/storedhistory"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/filetime"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// The size of one run's worth of values.
const (
	batchEffects = 10_000
	batchBytes   = 4 << 20
)

// A Backup is a file that has been read through and found whole.
type Backup struct {
	Summary
	*archive
	manifest manifest
	hasQueue bool
	// ages has those of the files, in order and each once.
	ages []filetime.Stamp
	// submodules are the context keys that belong to the tree, and so are restored with the files, as far as they fit.
	submodules []*api.ContextEntry
}

// Open checks a backup from end to end, so that a damaged one is refused before anything is restored.
// The file must stay open until the restore has ended.
func Open(file *os.File) (*Backup, error) {
	path := file.Name()
	source, err := newArchive(file)
	if err != nil {
		return nil, err
	}
	b, room := &Backup{archive: source}, batchBytes
	err = b.each(func(header *tar.Header, content io.Reader) error {
		switch {
		case header.Name == manifestName:
			return json.NewDecoder(content).Decode(&b.manifest)
		case b.manifest.Format < firstFormat || b.manifest.Format > format:
			return io.EOF
		case strings.HasPrefix(header.Name, filePrefix):
			b.Files++
			b.ages = append(b.ages, stampOf(header))
		case header.Name == queueName:
			b.hasQueue = true
			b.noteQueueKey(header.PAXRecords[keyRecord])
		case header.Name == snapshotName:
			b.Snapshots++
		case header.Name != imagePartName:
			b.Values++
		}
		if room -= submoduleBytes(header); isSubmodule(header) && room >= 0 {
			value, err := io.ReadAll(io.LimitReader(content, limits.ValueSize+1))
			b.submodules = append(b.submodules, &api.ContextEntry{Key: header.PAXRecords[keyRecord], Value: value})
			return err
		}
		return nil
	})
	if b.manifest.Format > format {
		return nil, fmt.Errorf("%s has format %d, and this program reads up to format %d", path, b.manifest.Format, format)
	}
	if err == nil && b.manifest.Format < firstFormat {
		err = errors.New("it has no " + manifestName)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a whole backup: %w", path, err)
	}
	slices.SortFunc(b.ages, filetime.Stamp.Compare)
	b.Version, b.ages = b.manifest.Version, slices.Compact(b.ages)
	return b, nil
}

func isSubmodule(header *tar.Header) bool {
	return header.Name == contextName && header.Size > 0 && strings.HasPrefix(header.PAXRecords[keyRecord], access.GitSubmodules)
}

// submoduleBytes returns what an entry would add to the import, which is never so little that too many fit.
func submoduleBytes(header *tar.Header) int {
	if !isSubmodule(header) {
		return 0
	}
	return max(batchBytes/batchEffects, len(header.PAXRecords[keyRecord])+int(header.Size))
}

// Restore loads the backup into a cluster that has no commits.
func (b *Backup) Restore(ctx context.Context, cluster *client.Client) error {
	if head, err := cluster.Head(ctx); err != nil {
		return err
	} else if head > 0 {
		return fmt.Errorf("this cluster is at version %d: restore only into a new one, for instance with another BRANCHYARD_DIR", head)
	}
	// Tenants must exist for their mailboxes, but their quotas must not get in the way until the end.
	for _, tenant := range b.manifest.Tenants {
		if _, err := cluster.SetTenant(ctx, &api.Tenant{Name: tenant.Name, Weight: tenant.Weight}); err != nil {
			return err
		}
	}
	if err := b.restoreFiles(ctx, cluster); err != nil {
		return err
	}
	if err := b.restoreValues(ctx, cluster); err != nil {
		return err
	}
	if err := b.restoreImages(ctx, cluster); err != nil {
		return err
	}
	if b.manifest.Policy != "" {
		if err := committed(cluster.SetPolicy(ctx, b.manifest.Policy)); err != nil {
			return err
		}
	}
	if err := b.restoreSnapshots(ctx, cluster); err != nil {
		return err
	}
	failures := []error{b.restoreUse(ctx, cluster)}
	for _, tenant := range b.manifest.Tenants {
		b.pauseUntilSecrets(tenant)
		tenant.RequiredCheck, tenant.CheckSetup = access.WithLineFeeds(tenant.RequiredCheck), access.WithLineFeeds(tenant.CheckSetup)
		if _, err := cluster.SetTenant(ctx, tenant); err != nil {
			failures = append(failures, fmt.Errorf("the data is restored, but give tenant %s its settings again: %w", tenant.Name, err))
			// Its queued runs must not start without its checks and prefixes.
			waiting := &api.Tenant{Name: tenant.Name, Weight: tenant.Weight, Paused: slices.Contains(b.Queues, tenant.Name)}
			if _, err := cluster.SetTenant(ctx, waiting); err != nil {
				return err
			}
		}
	}
	return errors.Join(append(failures, b.restoreQueue(ctx, cluster), b.restoreRetention(ctx, cluster))...)
}

// restoreUse has tenants' earlier commits count against their quotas, as the restore's own do not.
func (b *Backup) restoreUse(ctx context.Context, cluster *client.Client) error {
	if len(b.manifest.CommittedBytes) == 0 {
		return nil
	}
	if err := cluster.Configure(ctx, &api.ConfigureRequest{CommittedBytes: b.manifest.CommittedBytes}); err != nil {
		return fmt.Errorf("the data is restored, but tenants' earlier commits do not count against --max-bytes: %w", err)
	}
	return nil
}

// restoreRetention comes last, so that nothing is freed before the queued runs that need it are there.
func (b *Backup) restoreRetention(ctx context.Context, cluster *client.Client) error {
	request, setting := &api.ConfigureRequest{KeepVersions: &b.manifest.KeepVersions}, fmt.Sprint(b.manifest.KeepVersions)
	if age := b.manifest.KeepAge; age != nil {
		request, setting = &api.ConfigureRequest{KeepAge: age}, fmt.Sprintf("%d --age %ds", age.Versions, age.Seconds)
	} else if b.manifest.KeepVersions == 0 {
		return nil
	}
	if err := cluster.Configure(ctx, request); err != nil {
		return fmt.Errorf("the data is restored, but run `branchyard retain %s`: %w", setting, err)
	}
	return nil
}

func (b *Backup) restoreFiles(ctx context.Context, cluster *client.Client) error {
	stopped := errors.New("the import stopped")
	// Of two restores at once, one finds that the other has written the origins.
	header := &api.ImportHeader{
		Message: b.message(), Restore: true, Base: new(uint64(0)), ContextReads: []string{access.Origins},
		Context: append([]*api.ContextEntry{{Key: access.Origins, Value: []byte(b.message() + fmt.Sprintf(restoreTrailer, rand.Text()))}}, b.submodules...),
	}
	result, err := cluster.Import(ctx, header, func(yield func(client.File, error) bool) {
		err := b.each(func(header *tar.Header, content io.Reader) error {
			path, isFile := strings.CutPrefix(header.Name, filePrefix)
			file := client.File{Path: path, Mode: syscall.S_IFLNK | uint32(header.Mode), Data: []byte(header.Linkname)}
			if markAsRecorded(&file, header.PAXRecords); header.Typeflag != tar.TypeSymlink {
				file.Mode, file.Size = syscall.S_IFREG|uint32(header.Mode), header.Size
				file.Open = func() (io.ReadCloser, error) { return io.NopCloser(content), nil }
			}
			order, _ := slices.BinarySearchFunc(b.ages, stampOf(header), filetime.Stamp.Compare)
			if file.Order = uint32(order); isFile && !yield(file, nil) {
				return stopped
			}
			return nil
		})
		if err != nil && !errors.Is(err, stopped) {
			yield(client.File{}, err)
		}
	})
	return committed(result.GetReceipt(), err)
}

func (b *Backup) restoreValues(ctx context.Context, cluster *client.Client) error {
	var batch []*api.Effect
	size, imported := 0, len(b.submodules)
	history := storedhistory.Writer{Cluster: cluster, Header: &api.ImportHeader{Message: b.message(), Restore: true}}
	flush := func() error {
		for effects := range slices.Chunk(batch, batchEffects) { // one counter may take any number
			result, err := cluster.Run(ctx, &api.RunSpec{Message: b.message(), Effects: effects})
			if err := committed(result.GetReceipt(), err); err != nil {
				return err
			}
		}
		batch, size = nil, 0
		return nil
	}
	if err := b.each(func(header *tar.Header, content io.Reader) error {
		key, isValue := header.PAXRecords[keyRecord]
		if isSubmodule(header) && imported > 0 {
			imported, isValue = imported-1, false
		}
		if !isValue || header.Name == queueName || header.Name == snapshotName {
			return nil
		}
		value, err := io.ReadAll(io.LimitReader(content, limits.ValueSize+1))
		if err != nil {
			return err
		}
		if header.Name == contextName && strings.HasPrefix(key, access.GitHistory) {
			return history.Put(ctx, &api.ContextEntry{Key: key, Value: value})
		}
		if batch, err = appendEffects(batch, header.Name, key, value); err != nil {
			return err
		}
		if size += len(key) + len(value); size < batchBytes && len(batch) < batchEffects {
			return nil
		}
		return flush()
	}); err != nil {
		return err
	}
	return errors.Join(flush(), history.Flush(ctx))
}

func appendEffects(effects []*api.Effect, kind, key string, value []byte) ([]*api.Effect, error) {
	switch kind {
	case contextName:
		return append(effects, &api.Effect{Kind: api.Effect_KIND_CONTEXT_PUT, Key: key, Value: value}), nil
	case messageName:
		return append(effects, &api.Effect{Kind: api.Effect_KIND_MESSAGE_SEND, Key: key, Value: value}), nil
	}
	left, valid := new(big.Int).SetString(string(value), 10)
	if kind != counterName || !valid {
		return nil, fmt.Errorf("the backup holds a %q for key %q that makes no sense", kind, key)
	}
	// A counter can be larger than one increment.
	for step := big.NewInt(int64(left.Sign()) * math.MaxInt64); !left.IsInt64(); left.Sub(left, step) {
		effects = append(effects, &api.Effect{Kind: api.Effect_KIND_COUNTER_ADD, Key: key, Amount: step.Int64()})
	}
	return append(effects, &api.Effect{Kind: api.Effect_KIND_COUNTER_ADD, Key: key, Amount: left.Int64()}), nil
}

func committed(receipt *api.Receipt, err error) error {
	if err == nil && receipt.Outcome != api.Committed {
		return fmt.Errorf("restoring was %s: %s", receipt.Outcome, receipt.Detail)
	}
	return err
}
