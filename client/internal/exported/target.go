package exported

import (
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/api"
)

// A History is a workspace between two restores.
type History struct {
	// ID differs after each restore. Cluster, a fingerprint, may not.
	ID, Cluster string
	// Has reports whether it has come as far as a version. A cluster that was founded anew with the same keys may not.
	Has func(version uint64) bool
	// Origins has the clusters that it was restored from, and the last version of each that it got.
	Origins map[string]uint64
	// Restores is how many lie behind it. Each of its origins has fewer, which tells them from its siblings with the same keys.
	Restores int
}

// A target is a workspace directory, and the files that a folder last had in common with it.
type target struct {
	// History is empty in a note of the first format.
	History  string `json:"history"`
	Cluster  string `json:"cluster"`
	Restores int    `json:"restores"`
	// Version is the newest that any of the files stands for.
	Version uint64 `json:"version"`
	Dir     string `json:"dir"` // quoted
	// Whole says that the folder had no file at a path that is not listed.
	Whole bool            `json:"whole"`
	Files map[string]File `json:"files"` // by quoted path in the folder
}

// find returns the target of a directory, or else a copy of what was known before a restore, or else one that knows nothing.
func (h *History) find(targets []*target, dir string) *target {
	found := &target{History: h.ID, Cluster: h.Cluster, Restores: h.Restores, Dir: api.QuotePath(dir), Files: map[string]File{}}
	for _, t := range slices.Backward(targets) {
		if t.Dir != found.Dir {
			continue
		}
		// A folder that is ahead of a backup has changes that the restored workspace lacks, and nothing says which.
		last, isOrigin := h.Origins[t.Cluster]
		switch {
		case t.History == h.ID && h.Has(t.Version):
			return t
		case isOrigin && t.Version <= last && t.Restores < h.Restores:
			found.Whole, found.Files = t.Whole, maps.Clone(t.Files)
			return found
		case t.History == "" && t.Cluster == h.Cluster && h.Has(t.Version) && !isOrigin:
			t.History = h.ID
			return t
		}
	}
	return found
}

func (t *target) base(name string) File {
	if file, listed := t.Files[api.QuotePath(name)]; listed || t.Whole {
		return file
	}
	return Unknown
}

func (t *target) set(name string, file File) { t.Files[api.QuotePath(name)] = file }

// compact drops what need not be listed.
func (t *target) compact() {
	maps.DeleteFunc(t.Files, func(_ string, file File) bool { return file == Unknown && !t.Whole || file == File{} && t.Whole })
}

// beneath returns the part for a subfolder.
func (t *target) beneath(sub string) *target {
	part := *t
	dir, _ := api.UnquotePath(t.Dir)
	part.Dir, part.Files = api.QuotePath(path.Join(dir, sub)), filesBeneath(t.Files, sub)
	return &part
}

func filesBeneath(files map[string]File, sub string) map[string]File {
	part := map[string]File{}
	for quoted, file := range files {
		name, _ := api.UnquotePath(quoted)
		if name, found := within(name, sub); found {
			part[api.QuotePath(name)] = file
		}
	}
	return part
}

// within returns a path as it is called in a directory. The top is "".
func within(name, dir string) (string, bool) {
	if dir == "" {
		return name, true
	}
	return strings.CutPrefix(name, dir+"/")
}

// Parent returns the directory that a path is in. The top is "".
func Parent(name string) string { return name[:max(strings.LastIndexByte(name, '/'), 0)] }
