package gitrepo

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// The cache has the ids of a directory's files in one value, which takes about 40 bytes for each. A record is the version
// that wrote the file, its id, its name and a NUL. The newest come first.

const idAt, nameAt = 8, 8 + len(gitformat.ID{})

// A fileState is a name in a directory, and the version that wrote the file there.
type fileState struct {
	name    string
	written uint64
}

func (b *blob) state() fileState {
	_, name := splitPath(b.path)
	return fileState{name, b.written}
}

func (c *Cache) idsIn(dir string) map[fileState]gitformat.ID {
	records, _ := c.get(cacheKey{space: pb.Space_PATHS, name: dir})
	ids, names := make(map[fileState]gitformat.ID, len(records)/(nameAt+8)), string(records)
	for start := 0; start < len(records); {
		name, _, _ := strings.Cut(names[start+nameAt:], "\x00")
		ids[fileState{name, binary.LittleEndian.Uint64(records[start:])}] = gitformat.ID(records[start+idAt:])
		start += nameAt + len(name) + 1
	}
	return ids
}

// addIDs adds to what is known of a directory that has so many files. It forgets the oldest states once it has far more.
func (c *Cache) addIDs(dir string, blobs []*blob, files int) {
	const statesPerFile, spareStates = 4, 256
	var records []byte
	for _, b := range blobs {
		records = append(binary.LittleEndian.AppendUint64(records, b.written), b.id[:]...)
		records = append(append(records, b.state().name...), 0)
	}
	key := cacheKey{space: pb.Space_PATHS, name: dir}
	earlier, _ := c.get(key)
	end := 0
	for count := len(blobs); end < len(earlier) && count < statesPerFile*files+spareStates; count++ {
		end += nameAt + bytes.IndexByte(earlier[end+nameAt:], 0) + 1
	}
	c.put(key, slices.Concat(records, earlier[:end]))
}
