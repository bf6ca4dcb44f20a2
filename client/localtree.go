package client

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/client/internal/exported"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

const (
	// diskParallelism is how many directories are listed or written at once.
	diskParallelism = 8
	// An import reads groupsAhead groups of files before their turn, which fills several messages while one is sent.
	// A group has up to groupFiles. Those that would take it past groupBytes are read only as they are sent.
	groupsAhead, groupFiles, groupBytes = 64, 32, 4 << 20
)

// A tree is a local folder, and what the workspace holds in its place.
type tree struct {
	root      *os.Root
	options   ImportOptions
	present   map[string]fingerprint
	unchanged atomic.Uint64
	// left has the workspace paths that the import neither sets nor depends on.
	left map[string]bool

	mutex  sync.Mutex
	dirs   []string
	groups []fileGroup
	// paths has those of the folder's files in the workspace.
	paths   map[string]bool
	skipped []Skipped
	// sent has what was read for each workspace path, whether or not the workspace had it.
	sent map[string]exported.File
}

type fingerprint struct {
	mode    uint32
	hash    [sha256.Size]byte
	version uint64
}

// A fileGroup is a few files of one directory, which are read together.
type fileGroup struct {
	dir     string
	entries []fs.DirEntry
}

func (f *tree) scan() error {
	var group errgroup.Group
	group.SetLimit(diskParallelism)
	var visit func(dir string) error
	visit = func(dir string) error {
		// A listing through the root would look up every name. Content is read only through it.
		entries, err := os.ReadDir(f.root.Name() + "/" + dir)
		if err != nil {
			return err
		}
		for _, child := range f.sort(dir, entries) {
			if !group.TryGo(func() error { return visit(child) }) {
				if err := visit(child); err != nil {
					return err
				}
			}
		}
		return nil
	}
	group.Go(func() error { return visit(".") })
	return group.Wait()
}

// sort notes a directory's files and what is skipped, and returns its subdirectories.
func (f *tree) sort(dir string, entries []fs.DirEntry) (children []string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(entries) == 0 && dir != "." {
		f.skipped = append(f.skipped, Skipped{dir, "an empty directory"})
	}
	var files []fs.DirEntry
	for _, entry := range entries {
		switch name := path.Join(dir, entry.Name()); {
		case entry.Name() == ".git":
			f.skipped = append(f.skipped, Skipped{name, "git's own data"})
		case isOwnName(name) && !entry.IsDir():
		case f.options.Ignored[name]:
			f.skipped = append(f.skipped, Skipped{name, "git ignores it"})
		case entry.IsDir():
			children = append(children, name)
		case entry.Type().IsRegular() || entry.Type() == fs.ModeSymlink:
			files, f.paths[path.Join(f.options.Prefix, name)] = append(files, entry), true
		default:
			f.skipped = append(f.skipped, Skipped{name, "a socket, pipe or device"})
		}
	}
	f.dirs = append(f.dirs, children...)
	for chunk := range slices.Chunk(files, groupFiles) {
		f.groups = append(f.groups, fileGroup{dir, chunk})
	}
	return children
}

// changes yields the deletions, and then the files that differ from the workspace's.
func (f *tree) changes(yield func(File, error) bool) {
	for _, name := range f.missing() {
		if !yield(File{Path: name, Delete: true}, nil) {
			return
		}
	}
	f.unchanged.Store(0)
	type loading struct {
		files []File
		err   error
	}
	ahead, stop := make(chan chan loading, groupsAhead), make(chan struct{})
	defer func() {
		close(stop)
		for pending := range ahead {
			<-pending
		}
	}()
	go func() {
		defer close(ahead)
		for _, group := range f.groups {
			result := make(chan loading, 1)
			select {
			case ahead <- result:
			case <-stop:
				return
			}
			go func() {
				files, err := f.load(group)
				result <- loading{files, err}
			}()
		}
	}()
	done := 0
	for _, group := range f.groups {
		loaded := <-<-ahead
		if loaded.err != nil {
			yield(File{}, fmt.Errorf("in %q: %w", path.Join(f.root.Name(), group.dir), loaded.err))
			return
		}
		for _, file := range loaded.files {
			if !yield(file, nil) {
				return
			}
		}
		if done += len(group.entries); f.options.Progress != nil {
			f.options.Progress(done, len(f.paths))
		}
	}
}

// overtaken returns the paths that the import would set, and that differ in a later listing of the workspace.
func (f *tree) overtaken(now map[string]fingerprint) []string {
	names := slices.DeleteFunc(slices.AppendSeq(slices.Collect(maps.Keys(now)), maps.Keys(f.present)), func(name string) bool {
		return now[name] == f.present[name] || f.left[name] || !f.paths[name] && (!f.options.Delete || f.isIgnored(name))
	})
	slices.Sort(names)
	return slices.Compact(names)
}

func (f *tree) missing() (names []string) {
	if !f.options.Delete {
		return nil
	}
	for name := range f.present {
		if !f.paths[name] && !f.left[name] && !f.isIgnored(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// inFolder returns the folder's name for a workspace path.
func (f *tree) inFolder(name string) string {
	return strings.TrimPrefix(strings.TrimPrefix(name, f.options.Prefix), "/")
}

// isIgnored reports whether a workspace path stands for something that the folder has, but does not import.
func (f *tree) isIgnored(name string) bool {
	for local := f.inFolder(name); local != "" && local != "."; local = path.Dir(local) {
		if f.options.Ignored[local] {
			return true
		}
	}
	return isOwnName(name)
}

// isOwnName reports whether a file has a name that is kept for a folder's mark, and for parts of an export.
func isOwnName(name string) bool { return strings.HasPrefix(path.Base(name), exported.OwnPrefix) }

func (f *tree) load(group fileGroup) (files []File, err error) {
	dir, err := f.root.OpenRoot(group.dir)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	room := int64(groupBytes)
	for _, entry := range group.entries {
		local := path.Join(group.dir, entry.Name())
		file := File{Path: path.Join(f.options.Prefix, local)}
		if f.left[file.Path] {
			continue
		}
		if entry.Type() == fs.ModeSymlink {
			var target string
			target, err = dir.Readlink(entry.Name())
			file.Mode, file.Data = syscall.S_IFLNK|0o777, []byte(target)
		} else if err = readSmall(dir, entry.Name(), &file, room); file.Size > int64(len(file.Data)) {
			file.Open = func() (io.ReadCloser, error) { return f.root.Open(local) }
		}
		if err != nil {
			return nil, err
		}
		same, err := f.weigh(&file)
		if err != nil {
			return nil, err
		}
		if same {
			f.unchanged.Add(1)
			files = append(files, File{Path: file.Path, unchanged: true})
		} else {
			files, room = append(files, file), room-int64(len(file.Data))
		}
	}
	return files, nil
}

// readSmall sets a file's mode and size, and its data if that fits in room.
func readSmall(dir *os.Root, name string, file *File, room int64) error {
	// Without the flag, package os would set it and clear it again, in four system calls.
	handle, err := dir.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer handle.Close()
	info, err := handle.Stat()
	if err != nil {
		return err
	}
	file.Mode, file.Size = syscall.S_IFREG|uint32(info.Mode().Perm()), info.Size()
	if file.Size > max(room, 0) {
		return limits.Check("the size of "+name, file.Size, limits.FileSize)
	}
	file.Data = make([]byte, file.Size)
	if _, err := io.ReadFull(handle, file.Data); err != nil {
		return fmt.Errorf("reading %q: %s", name, err.Error())
	}
	return nil
}

// weigh reports whether the workspace has a file already, and sees that its content is noted as it is sent.
func (f *tree) weigh(file *File) (same bool, err error) {
	name, mode, open := file.Path, file.Mode, file.Open
	note := func(sum []byte) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.sent[name] = exported.FileOf(mode, sum)
	}
	known := f.present[name]
	var sum [sha256.Size]byte
	if open == nil {
		sum = sha256.Sum256(file.Data)
	} else if known.mode == mode {
		sum, err = hashOf(open)
	}
	if same = known.mode == mode && known.hash == sum; same || open == nil {
		note(sum[:])
	} else {
		file.Open = func() (io.ReadCloser, error) {
			content, err := open()
			return &hashingReader{content, sha256.New(), note}, err
		}
	}
	return same, err
}

// A hashingReader gives done the sum of what was read, when it is closed.
type hashingReader struct {
	io.ReadCloser
	hash hash.Hash
	done func(sum []byte)
}

func (r *hashingReader) Read(data []byte) (int, error) {
	count, err := r.ReadCloser.Read(data)
	r.hash.Write(data[:count])
	return count, err
}

func (r *hashingReader) Close() error {
	r.done(r.hash.Sum(nil))
	return r.ReadCloser.Close()
}

func hashOf(open func() (io.ReadCloser, error)) ([sha256.Size]byte, error) {
	content, err := open()
	if err != nil {
		return [sha256.Size]byte{}, err
	}
	defer content.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, content)
	return [sha256.Size]byte(hash.Sum(nil)), err
}
