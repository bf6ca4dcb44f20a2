// Package storedhistory reads and writes the context keys of an imported git history, for imports and backups.
package storedhistory

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/workspace/githistory"
)

// BatchBytes is about how much of a history goes in one commit.
const BatchBytes = 4 << 20

// Manifest returns the one at a version. It is empty if there is none, if it is damaged, or if one of its packs is gone.
func Manifest(ctx context.Context, cluster *client.Client, at uint64) (githistory.Manifest, error) {
	value, err := cluster.Context(ctx, githistory.ManifestKey, &at)
	manifest, _ := githistory.Parse(value)
	for n := 0; err == nil && n < len(manifest.Packs); n++ {
		_, err = cluster.Context(ctx, manifest.Packs[n].Index.Key(0), &at)
	}
	if err != nil {
		return githistory.Manifest{}, unlessMissing(err)
	}
	return manifest, nil
}

func unlessMissing(err error) error {
	if errors.Is(err, client.ErrNotFound) {
		return nil
	}
	return err
}

// Each visits every key of the history at a version, the manifest's last. Of a damaged history it leaves that one out.
func Each(ctx context.Context, cluster *client.Client, at uint64, visit func(key string, value []byte)) error {
	manifest, err := Manifest(ctx, cluster, at)
	if len(manifest.Packs) == 0 {
		return err
	}
	for _, key := range append(manifest.Keys(), githistory.ManifestKey) {
		value, err := cluster.Context(ctx, key, &at)
		if err != nil {
			return unlessMissing(err)
		}
		visit(key, value)
	}
	return nil
}

// Copy writes a pack or an index.
func Copy(ctx context.Context, cluster *client.Client, at uint64, file githistory.File, to io.Writer) error {
	for offset := int64(0); offset < file.Size; offset += githistory.PartSize {
		part, err := cluster.Context(ctx, file.Key(offset), &at)
		if err == nil {
			_, err = to.Write(part)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Remove deletes the manifest, and with it every part.
func Remove(ctx context.Context, cluster *client.Client) error {
	header := &api.ImportHeader{Message: "Remove the imported history", Context: []*api.ContextEntry{{Key: githistory.ManifestKey}}}
	return (&Writer{Cluster: cluster, Header: header}).Flush(ctx)
}

// A Writer commits keys in batches. Each is an import, since no run may write them.
type Writer struct {
	Cluster *client.Client
	// Header is that of the next import.
	Header *api.ImportHeader
	bytes  int
}

// Put adds a key, or deletes one that has no value.
func (w *Writer) Put(ctx context.Context, entry *api.ContextEntry) error {
	w.Header.Context = append(w.Header.Context, entry)
	if w.bytes += len(entry.Key) + len(entry.Value); w.bytes < BatchBytes {
		return nil
	}
	return w.Flush(ctx)
}

// Flush commits what has been put.
func (w *Writer) Flush(ctx context.Context) error {
	if len(w.Header.Context) == 0 {
		return nil
	}
	result, err := w.Cluster.Import(ctx, w.Header, func(func(client.File, error) bool) {})
	if err != nil {
		return err
	}
	if receipt := result.Receipt; receipt.Outcome != api.Committed {
		return fmt.Errorf("storing the history was %s: %s", receipt.Outcome, receipt.Detail)
	}
	w.Header.Context, w.Header.Base, w.bytes = nil, &result.Receipt.Version, 0
	return nil
}
