// Package githistory says how the history of an imported repository is kept in the context: as git's own packs, cut
// into values, and one manifest that lists them.
package githistory

import (
	"encoding/json"
	"fmt"

	"github.com/branchyard/branchyard/internal/workspace/access"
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

// A Manifest describes the history. It is stored as JSON.
type Manifest struct {
	// Packs are oldest first. Each has what the earlier ones lack.
	Packs []Pack `json:"packs"`
	// Tags has the id of each tag, by its name under refs/tags.
	Tags map[string]string `json:"tags,omitempty"`
	// Shallow are the commits whose parents were left out.
	Shallow []string `json:"shallow,omitempty"`
}

// A Pack is the history that one import brought.
type Pack struct {
	Revision string `json:"revision"`
	// Follows is the revision of the pack before, if this one descends from it.
	Follows string `json:"follows,omitempty"`
	Data    File   `json:"data"`
	Index   File   `json:"index"`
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

// Parse reads a manifest. An empty value is an empty manifest.
func Parse(value []byte) (manifest Manifest, err error) {
	if len(value) == 0 {
		return manifest, nil
	}
	if err := json.Unmarshal(value, &manifest); err != nil {
		return Manifest{}, fmt.Errorf("the manifest of the imported history: %w", err)
	}
	for _, file := range manifest.Files() {
		if len(manifest.Packs) > MaxPacks || file.Size < 0 || file.Size > MaxFileSize {
			return Manifest{}, fmt.Errorf("an imported history has at most %d packs of %d bytes", MaxPacks, MaxFileSize)
		}
	}
	return manifest, nil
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
