package branch

import (
	"errors"
	"io"
	"slices"
	"syscall"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// CargoOf returns the files that a sealed branch would land, as it has them and oldest first. It returns nil if they take more than so many bytes.
func CargoOf(b *Branch, room int64) (*pb.Cargo, error) {
	cargo, files := &pb.Cargo{}, []*file(nil)
	b.mu.Lock()
	for _, m := range slices.SortedStableFunc(slices.Values(b.sealed.Mutations), byTime) {
		carried := &pb.Cargo_File{Path: []byte(m.Key)}
		var f *file
		if m.Op == pb.Mutation_PUT_FILE || m.Op == pb.Mutation_EDIT_FILE {
			f = b.paths[m.Key].file
			carried.Mode, room = f.mode, room-f.size()
		} else if m.Op != pb.Mutation_DELETE_FILE {
			continue
		}
		if room -= int64(len(m.Key)); room < 0 {
			b.mu.Unlock()
			return nil, nil
		} else if f != nil {
			carried.Data = make([]byte, f.size())
		}
		cargo.Files, files = append(cargo.Files, carried), append(files, f)
	}
	b.mu.Unlock()
	for i, f := range files {
		if data := cargo.Files[i].Data; len(data) > 0 {
			if _, err := io.ReadFull(io.NewSectionReader(sealedFile{b, f}, 0, int64(len(data))), data); err != nil {
				return nil, err
			}
		}
	}
	return cargo, nil
}

// ErrOvertaken means that a change which is to land first would make a run's own reads stale.
var ErrOvertaken = errors.New("a change ahead of it alters what its agent read")

// PutUnder writes other runs' files on the branch of a check, before it is checked out. That branch must never commit.
// own is what its run has sealed, and stays as it is.
func PutUnder(b *Branch, own *Effects, cargoes []*pb.Cargo) error {
	reads, edited := slices.Sorted(slices.Values(own.Reads)), map[string]bool{}
	for _, path := range own.Merged {
		edited[path] = true
	}
	for _, cargo := range cargoes {
		for _, carried := range cargo.Files {
			path := string(carried.Path)
			if _, read := slices.BinarySearch(reads, keys.File(path)); read {
				return ErrOvertaken
			} else if edited[path] {
				continue
			}
			if err := putCarried(FS{Branch: b}, path, carried); err != nil {
				return err
			}
		}
	}
	return b.do(nil, "order the files in", ".", func() error {
		// The run lands last, so its new content is the newest. A record has no times, and would not show that make was misled.
		for _, m := range slices.SortedStableFunc(slices.Values(own.Mutations), byTime) {
			if m.Op != pb.Mutation_PUT_FILE && m.Op != pb.Mutation_EDIT_FILE {
				continue
			}
			if e := b.paths[m.Key]; e != nil && e.file != nil && e.file.ownTime {
				b.stamp(e.file)
				b.stampDir(b.entryAt(keys.Parent(e.path)))
			}
		}
		return nil
	})
}

func putCarried(files FS, path string, carried *pb.Cargo_File) (err error) {
	if carried.Mode != 0 {
		for end := range len(path) {
			if path[end] != '/' {
				continue
			}
			if _, err := files.Mkdir(path[:end]); err != nil && !errors.Is(err, syscall.EEXIST) {
				return err
			}
		}
	}
	if err := files.Remove(path); err != nil && !errors.Is(err, syscall.ENOENT) { // it may have landed by now
		return err
	}
	switch carried.Mode & agent.ModeType {
	case 0:
		for dir := keys.Parent(path); dir != "" && files.Rmdir(dir) == nil; {
			dir = keys.Parent(dir)
		}
	case agent.ModeLink:
		_, err = files.Symlink(path, string(carried.Data))
	default:
		if _, err = files.Create(path, carried.Mode); err == nil {
			err = files.WriteAt(path, carried.Data, 0)
		}
	}
	return err
}
