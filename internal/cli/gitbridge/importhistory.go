package gitbridge

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/cli/storedhistory"
	"github.com/branchyard/branchyard/internal/workspace/githistory"
)

// A historyChange is what an import does to the history that runs see.
type historyChange struct {
	before, after githistory.Manifest
	// dir has the files of the new pack.
	dir string
}

// planHistory sets i.history, unless the import leaves the history as it is.
func (i *importer) planHistory(bases []string) error {
	if i.options.NoHistory && !i.caller.Operator { // which the gateway refuses, if there is any
		i.history = &historyChange{}
		return nil
	}
	brings, err := i.bringsHistory(bases)
	if err != nil || !brings && !i.options.NoHistory {
		return err
	}
	before, err := storedhistory.Manifest(i.ctx, i.Client, i.head)
	if errors.Is(err, client.ErrDenied) { // by a gateway that keeps no history
		return nil
	}
	if err != nil {
		return err
	}
	if i.options.NoHistory {
		i.history = &historyChange{before: before}
		return nil
	}
	dir, err := os.MkdirTemp("", "branchyard-history-")
	if err != nil {
		return err
	}
	for path := range i.plan.after {
		if i.match(path).Check != "" { // which may change what lands
			bases = nil
		}
	}
	fetch := func(file githistory.File, to io.Writer) error {
		return storedhistory.Copy(i.ctx, i.Client, i.head, file, to)
	}
	after, packed, err := (&packer{repo: i.repo, dir: dir, revision: i.revision, bases: bases, fetch: fetch}).pack(before, historyBytes)
	if packed {
		i.history = &historyChange{before, after, dir}
		return nil
	}
	if err != nil {
		err = fmt.Errorf("the history cannot be read, and --no-history leaves it out: %w", err)
	}
	return errors.Join(err, os.RemoveAll(dir))
}

// bringsHistory is true of the operator's import of a whole SHA-1 repository into the root. But a revision that descends from
// an export would bring the trunk's own commits again, and one that is picked from its base would bring some that never landed.
func (i *importer) bringsHistory(bases []string) (bool, error) {
	promisor, err := i.repo.promisor()
	if !i.caller.Operator || !i.rules.CanWrite("") || !i.rules.CanRead("") || i.options.Prefix != "" || promisor != "" || i.repo.sha256 || i.export != "" {
		return false, err
	}
	if i.options.Base == "" || len(i.notes) == 0 && len(i.files) > 0 || err != nil { // files that came from a folder may well be the base's
		return true, err
	}
	brought, err := i.importThatBrought(bases[0])
	return brought != "", err
}

// discard removes the pack. The change may be nil.
func (h *historyChange) discard() {
	if h != nil && h.dir != "" {
		os.RemoveAll(h.dir)
	}
}

func (h *historyChange) newFiles() []githistory.File {
	stored := h.before.Files()
	return slices.DeleteFunc(h.after.Files(), func(file githistory.File) bool { return slices.Contains(stored, file) })
}

// fitsInImport reports whether the change is small enough to land with the files. Otherwise it follows them.
func (h *historyChange) fitsInImport() bool {
	var size int64
	for _, file := range h.newFiles() {
		size += file.Size
	}
	return size <= storedhistory.BatchBytes
}

// each visits the context entries that make the change, in an order in which the history is whole after each.
func (h *historyChange) each(visit func(*api.ContextEntry) error) error {
	for _, file := range h.newFiles() {
		if err := eachPart(filepath.Join(h.dir, file.Name), file, visit); err != nil {
			return err
		}
	}
	err := visit(&api.ContextEntry{Key: githistory.ManifestKey, Value: h.after.Encode()})
	kept := h.after.Keys()
	for _, key := range h.before.Keys() {
		if err == nil && !slices.Contains(kept, key) {
			err = visit(&api.ContextEntry{Key: key})
		}
	}
	return err
}

func eachPart(path string, file githistory.File, visit func(*api.ContextEntry) error) error {
	reader, err := os.Open(path)
	if err != nil {
		return err
	}
	defer reader.Close()
	for offset := int64(0); offset < file.Size; offset += githistory.PartSize {
		part := make([]byte, min(githistory.PartSize, file.Size-offset))
		if _, err := io.ReadFull(reader, part); err != nil {
			return err
		}
		if err := visit(&api.ContextEntry{Key: file.Key(offset), Value: part}); err != nil {
			return err
		}
	}
	return nil
}

// attachHistory adds a small change of the history to the import's own commit.
func (i *importer) attachHistory(header *api.ImportHeader, bases []string) error {
	if len(header.Conflicts) > 0 {
		return nil
	}
	if err := i.planHistory(bases); err != nil || i.history == nil || !i.history.fitsInImport() {
		return err
	}
	header.ContextReads = append(header.ContextReads, githistory.ManifestKey)
	return i.history.each(func(entry *api.ContextEntry) error {
		header.Context = append(header.Context, entry)
		return nil
	})
}

// sendHistory sends a larger one, once the import has landed.
func (i *importer) sendHistory(ctx context.Context, landed *api.Receipt) error {
	if i.history == nil || i.history.fitsInImport() {
		return nil
	}
	i.history.after.Packs[len(i.history.after.Packs)-1].Landed = &landed.EndedUnixNs
	writer := storedhistory.Writer{Cluster: i.Client, Header: &api.ImportHeader{
		Tenant: i.options.Tenant, Message: "Import the history of " + i.revision,
		Base: &i.head, ContextReads: []string{githistory.ManifestKey},
	}}
	err := i.history.each(func(entry *api.ContextEntry) error { return writer.Put(ctx, entry) })
	if err == nil {
		err = writer.Flush(ctx)
	}
	if err != nil {
		return fmt.Errorf("the files are imported, but not their history, so import again: %w", err)
	}
	return nil
}
