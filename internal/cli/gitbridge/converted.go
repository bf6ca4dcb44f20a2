package gitbridge

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// Converted files
//
// A blob may differ from its file only as that commit's own attributes say: by LF for CRLF, or as an LFS pointer.
// So a commit that changes attributes also writes again each file that the earlier ones had converted. A blob that has
// its file's bytes is right under any attributes, and stays, as it would in git.

// explains reports whether a treatment makes a blob of some content.
func (how treatment) explains(content, blob []byte) bool {
	cleaned, _ := how.clean(content, hadNoCRLF) // which never fails
	return bytes.Equal(cleaned, blob)
}

// reconvert adds to the commit under way the files whose blobs its attributes no longer explain.
// Those that it has not changed are as at the version.
func (s *stream) reconvert(version uint64) error {
	files, err := s.bystanders(version)
	if err != nil || len(files) == 0 {
		return err
	}
	if err := s.checkpoint(); err != nil {
		return err
	}
	previous, err := s.repo.readTree(s.previous())
	if err != nil {
		return err
	}
	var paths, ids []string
	for _, path := range slices.Sorted(maps.Keys(files)) {
		if previous[path].isFile() && !s.submodules.inTheWayOf(path) {
			paths, ids = append(paths, path), append(ids, previous[path].id)
		}
	}
	return s.objects.readAll(ids, func(n int, blob []byte, err error) error {
		path, file := paths[n], files[paths[n]]
		if sum := sha256.Sum256(blob); err != nil || bytes.Equal(sum[:], file.Sha256) {
			return err
		}
		how, err := s.attributes.treatment(path)
		if err != nil || how == asLFS && bytes.Equal(blob, pointer(file.Sha256, file.Size)) {
			return err
		}
		mode, content, err := s.read(path, version)
		if err != nil || how.explains(content, blob) {
			return err
		}
		return s.putWhole(path, mode, content, source{version: file.Version})
	})
}

// bystanders returns the files whose attributes the commit under way may change, though not the files themselves.
// It leaves out those that came from git, which are never converted.
func (s *stream) bystanders(version uint64) (map[string]*api.Entry, error) {
	dir, changed := dirOfAttributes(s.changes)
	if !changed || s.previous() == "" {
		return nil, nil
	}
	if err := s.loadProvenance(); err != nil {
		return nil, err
	}
	listed, err := s.list(version, keys.Parent(s.full(within(dir, attributesName))))
	if err != nil {
		return nil, err
	}
	files := map[string]*api.Entry{}
	for name, file := range listed {
		if came, err := s.provenance.originOf(s.full(within(dir, name)), file.Version, file.Sha256); err != nil {
			return nil, err
		} else if came != fromGit {
			files[within(dir, name)] = file
		}
	}
	for _, change := range s.changes {
		delete(files, change.path)
	}
	return files, nil
}

// dirOfAttributes returns the deepest directory that holds all the attributes files among some changes, if there is any.
func dirOfAttributes(changes []treeChange) (dir string, found bool) {
	for _, change := range changes {
		if !isAttributes(change.path) {
			continue
		}
		if !found {
			dir, found = keys.Parent(change.path), true
		}
		for !access.Within(change.path, dir) {
			dir = keys.Parent(dir)
		}
	}
	return dir, found
}

// keptHasAttributesOf reports whether the kept blobs were made under the same attributes as some files have.
func (m *mirroring) keptHasAttributesOf(files map[string]*api.Entry) bool {
	for path := range m.kept {
		if isAttributes(path) && files[path] == nil {
			return false
		}
	}
	for path, file := range files {
		if isAttributes(path) && file.Version > m.keptAt {
			return false
		}
	}
	return true
}
