package gitrepo

import (
	"fmt"
	"testing"

	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
)

func numbered(dir string, files int, written uint64) (blobs []*blob) {
	for i := range files {
		path := fmt.Sprintf("%s/file%d.go", dir, i)
		blobs = append(blobs, &blob{path: path, written: written, id: gitformat.Hash(gitformat.KindBlob, fmt.Append(nil, path, written))})
	}
	return blobs
}

func countKnown(t *testing.T, c *Cache, dir string, blobs []*blob) (count int) {
	t.Helper()
	known := c.idsIn(dir)
	for _, b := range blobs {
		if id, found := known[b.state()]; found && id != b.id {
			t.Fatalf("%s of version %d has another's id", b.path, b.written)
		} else if found {
			count++
		}
	}
	return count
}

// A worker's cache has 256 MiB, and this is a hundredth of that and of two million files.
func TestTheCacheHoldsTheIDsOfAWholeTree(t *testing.T) {
	const dirs, files = 400, 50
	c := NewCache(256 << 20 / 100)
	for i := range dirs {
		dir := fmt.Sprint("services/part", i)
		c.addIDs(dir, numbered(dir, files, 1), files)
	}
	for i := range dirs {
		if dir := fmt.Sprint("services/part", i); countKnown(t, c, dir, numbered(dir, files, 1)) != files {
			t.Fatal("it has forgotten", dir)
		}
	}
}

func TestTheCacheForgetsTheOldestStatesOfADirectory(t *testing.T) {
	const files, versions = 10, 100
	c := NewCache(1 << 20)
	for version := range uint64(versions) {
		c.addIDs("d", numbered("d", files, version+1), files)
	}
	for version, want := range map[uint64]int{1: 0, versions - 1: files, versions: files, versions + 1: 0} {
		if got := countKnown(t, c, "d", numbered("d", files, version)); got != want {
			t.Errorf("it knows %d files of version %d", got, version)
		}
	}
}
