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
// one that was removed, so it waits until there are many. Whatever fails here is tried again with the next note.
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
		var noted header
		note := filepath.Join(notes, info.Name())
		if readNote(note, nil, &noted) != nil {
			continue
		}
		folder, _ := api.UnquotePath(noted.Folder)
		dir, _ := api.UnquotePath(noted.Dir)
		if name, _ := nameOf(folder, dir); name != info.Name() && os.Remove(note) == nil {
			if size -= max(info.Size(), blockBytes); size <= keptBytes/2 {
				return
			}
		}
	}
}
