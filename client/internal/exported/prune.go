package exported

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/branchyard/branchyard/api"
)

// Notes are pruned once they take keptBytes, counting each as a block at least.
const keptBytes, blockBytes = 64 << 20, 16 << 10

// prune removes the oldest notes whose folders are no longer where they were. A folder that was moved cannot be told from
// one that was removed, so it waits until there are many. Whatever fails here is tried again after the next export.
func prune(notes string) {
	listing, _ := os.ReadDir(notes)
	var files []fs.FileInfo
	var size int64
	for _, entry := range listing {
		if info, err := entry.Info(); err == nil {
			files, size = append(files, info), size+max(info.Size(), blockBytes)
		}
	}
	if size <= keptBytes {
		return
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	for _, info := range files {
		n, err := read(filepath.Join(notes, info.Name()), false)
		if err != nil {
			continue
		}
		folder, _ := api.UnquotePath(n.Folder)
		if name, _ := nameOf(folder, n.dir); name != info.Name() && os.Remove(n.name) == nil {
			if size -= max(info.Size(), blockBytes); size <= keptBytes/2 {
				return
			}
		}
	}
}
