package gitbridge

import (
	"fmt"
	"maps"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Merged files
//
// The cluster sends an edit of a merged file as splices, and git wants every version whole. fast-import stores a
// blob as a difference only from the blob just before it, and otherwise compresses all of it. So the versions of
// each merged file are held back, as ropes that share their memory, and written one after the other. The commits
// that name them wait too.
const (
	heldCommitBytes = 1 << 20
	// Past mergedBytes of content, all merged files are forgotten, and read again at their next edit.
	mergedBytes = 256 << 20
	// versionBytes is about what a rope takes for one more version.
	versionBytes = 4 << 10
)

// mergedFiles holds the files that are being edited by splices.
type mergedFiles struct {
	newest map[string]*mergedFile
	held   map[string][]heldBlob
	bytes  int
}

type mergedFile struct {
	mode    uint32
	content rope.Rope
}

type heldBlob struct {
	mark    int
	content rope.Rope
}

// splice returns a file after a change that comes as splices.
func (s *stream) splice(path string, change *api.FileChange) (file *mergedFile, err error) {
	s.merged.bytes += change.SizeVT() + versionBytes
	if file = s.merged.newest[path]; file == nil {
		mode, data, err := s.read(path, change.Version)
		file = &mergedFile{mode, rope.New(data)}
		s.merged.newest[path], s.merged.bytes = file, s.merged.bytes+len(data)
		return file, err
	}
	e := &pb.Edit{BaseSize: change.BaseSize}
	for _, splice := range change.Splices {
		e.Splices = append(e.Splices, &pb.Splice{Offset: splice.Offset, Remove: splice.Remove, Insert: splice.Insert})
	}
	if file.content, err = edit.Apply(file.content, e); err != nil {
		return nil, fmt.Errorf("version %d of %q: %w", change.Version, path, err)
	}
	return file, nil
}

// putSpliced adds a merged file to the commit under way.
func (s *stream) putSpliced(path string, file *mergedFile, from source) error {
	if refused, err := s.skipIfRefused(path, from, file.content.Bytes); refused || err != nil {
		return err
	}
	mark := s.put(path, file.mode)
	if mark == 0 {
		return nil
	}
	content := file.content
	if isAttributes(path) {
		s.attributes.set(path, gitMode(file.mode), content.Bytes())
	}
	how, err := s.attributes.treatment(path)
	if err == nil && how != asItIs {
		var blob []byte
		if blob, err = s.blobFrom(path, content.Bytes(), from); int64(len(blob)) != content.Len() || how == asLFS {
			content, s.merged.bytes = rope.New(blob), s.merged.bytes+len(blob)
		}
	}
	s.merged.held[path] = append(s.merged.held[path], heldBlob{mark, content})
	return err
}

// writeHeld writes the blobs and then the commits that were held back.
func (s *stream) writeHeld() error {
	for _, path := range slices.Sorted(maps.Keys(s.merged.held)) {
		for _, blob := range s.merged.held[path] {
			s.writeBlob(blob.mark, blob.content.Len(), blob.content)
		}
	}
	clear(s.merged.held)
	if s.merged.bytes > mergedBytes {
		clear(s.merged.newest)
		s.merged.bytes = 0
	}
	_, err := s.commits.WriteTo(s.out)
	return err
}
