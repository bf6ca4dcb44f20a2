// Package githistory says how the history of an imported repository is kept in the context: as git's own packs, cut
// into values, and one manifest that lists them.
package githistory

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// ManifestKey is the context key of the Manifest.
const ManifestKey = access.GitHistory + "manifest"

const (
	// PartSize is the size of each of a file's values but the last.
	PartSize = 256 << 10
	// MaxPacks is how many a manifest may list.
	MaxPacks = 16
	// MaxFileSize bounds each of their files.
	MaxFileSize = 1 << 30
)

// ErrDamaged marks a history that cannot be used. Release 0.4 could store one. Every reader takes it for none.
var ErrDamaged = errors.New("the imported history is damaged")

// A Manifest describes the history. It is stored as JSON.
type Manifest struct {
	// ID stays the same from the import that begins a history until that is removed.
	ID string `json:"id,omitempty"`
	// Packs are oldest first. Each has what the earlier ones lack.
	Packs []Pack `json:"packs"`
	// Tags has the id of each tag, by its name under refs/tags.
	Tags map[string]string `json:"tags,omitempty"`
	// Shallow are the commits whose parents were left out.
	Shallow []string `json:"shallow,omitempty"`
	// Unfetched are those of them at which a shallow clone ended. A deeper one brings the rest.
	Unfetched []string `json:"unfetched,omitempty"`
}

// An Import is one that brought its history.
type Import struct {
	Revision string `json:"revision"`
	// Follows is the revision of the import before, if this one landed just what lies between the two.
	Follows string `json:"follows,omitempty"`
	// Landed is the time in the import's receipt, or 0 if the history came in the import's own commit. Release 0.4 did not say.
	Landed *int64 `json:"landed,omitempty"`
}

// A Pack is the history that one import brought, and those earlier ones whose packs have been joined with it.
type Pack struct {
	Import
	Earlier []Import `json:"earlier,omitempty"`
	Data    File     `json:"data"`
	Index   File     `json:"index"`
	// TagsOnly says that it came with no new commit. Its Import only repeats the one before.
	TagsOnly bool `json:"tags_only,omitempty"`
}

// A File is a pack or its index. Its name is the one that git gave it, and so follows from its content.
type File struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
}

// Key returns the context key of the part in which an offset lies.
func (f File) Key(offset int64) string {
	return fmt.Sprintf("%s%s/%d", access.GitHistory, f.Name, offset/PartSize)
}

var (
	objectID = regexp.MustCompile(`^[0-9a-f]{40}$`)
	fileName = regexp.MustCompile(`^pack-[0-9a-f]{40}\.(pack|idx)$`)
)

// Parse reads a manifest. An empty value is an empty manifest, and so is one that it refuses with ErrDamaged.
func Parse(value []byte) (manifest Manifest, err error) {
	if len(value) == 0 {
		return manifest, nil
	}
	if err := json.Unmarshal(value, &manifest); err != nil {
		return Manifest{}, fmt.Errorf("%w: its manifest: %w", ErrDamaged, err)
	}
	ids := slices.AppendSeq(slices.Clone(manifest.Shallow), maps.Values(manifest.Tags))
	badID := func(id string) bool { return !objectID.MatchString(id) }
	badFile := func(f File) bool { return f.Size <= 0 || f.Size > MaxFileSize || !fileName.MatchString(f.Name) }
	if len(manifest.Packs) == 0 || len(manifest.Packs) > MaxPacks || slices.ContainsFunc(manifest.Files(), badFile) ||
		slices.ContainsFunc(append(ids, manifest.Revisions()...), badID) {
		return Manifest{}, fmt.Errorf("%w: it must have 1 to %d packs of up to %d bytes, with git's names and ids", ErrDamaged, MaxPacks, MaxFileSize)
	}
	manifest.ID = cmp.Or(manifest.ID, manifest.Packs[0].Data.Name) // release 0.4 gave none
	return manifest, nil
}

// StoredKeys returns the history's keys in a snapshot, given its ContextList.
func StoredKeys(ctx context.Context, list func(context.Context, string, bool) ([]*pb.Entry, error)) (map[string]bool, error) {
	entries, err := list(ctx, access.GitHistory, false)
	stored := make(map[string]bool, len(entries))
	for _, entry := range entries {
		stored[entry.Name] = true
	}
	return stored, err
}

// CheckWhole returns ErrDamaged unless the stored keys have every part.
func (m Manifest) CheckWhole(stored map[string]bool) error {
	for _, key := range m.Keys() {
		if !stored[key] {
			return fmt.Errorf("%w: it lacks %q", ErrDamaged, key)
		}
	}
	return nil
}

// Imports are oldest first.
func (m Manifest) Imports() (all []Import) {
	for _, pack := range m.Packs {
		if !pack.TagsOnly {
			all = append(append(all, pack.Earlier...), pack.Import)
		}
	}
	return all
}

// Revisions returns that of each import.
func (m Manifest) Revisions() (ids []string) {
	for _, imported := range m.Imports() {
		ids = append(ids, imported.Revision)
	}
	return ids
}

// Encode undoes Parse.
func (m Manifest) Encode() []byte {
	if len(m.Packs) == 0 {
		return nil
	}
	value, _ := json.Marshal(m) // it has only strings and numbers
	return value
}

// Files returns the files of all the packs.
func (m Manifest) Files() (files []File) {
	for _, pack := range m.Packs {
		files = append(files, pack.Data, pack.Index)
	}
	return files
}

// Keys returns the context keys of all their parts.
func (m Manifest) Keys() (keys []string) {
	for _, file := range m.Files() {
		for offset := int64(0); offset < file.Size; offset += PartSize {
			keys = append(keys, file.Key(offset))
		}
	}
	return keys
}
