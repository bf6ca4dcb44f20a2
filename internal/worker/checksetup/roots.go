package checksetup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// A step also depends on the programs in its sandbox, and nothing records which it used. An image has a digest. The
// machine's folders, or a tenant's root folder, have a number instead, which rises whenever anything in them changes.

// watchAgainAfter is how long a root that could not be watched is left alone.
const watchAgainAfter = time.Minute

var rootNumbers atomic.Uint64

// A root is such a set of folders. The kernel queues an event before the call that makes a change returns.
type root struct {
	mu   sync.Mutex
	path string
	// events is an inotify instance that has each folder, or -1.
	events int
	number uint64
	// tops are what sandboxes mount, and mounted says which files those were. After one has been replaced, new sandboxes
	// may have the old one until a time.
	tops    []string
	mounted string
	until   time.Time
	// failure is why it was not watched, at a time.
	failure  error
	failedAt time.Time
}

// RootState returns a number that is the same for as long as a root folder is, or the machine's if the path is empty.
// With an error, the number is never given again.
func (k *Keeper) RootState(path string) (uint64, error) {
	found, isKnown := k.roots.LoadOrStore(path, &root{path: path, events: -1})
	r := found.(*root)
	if !isKnown {
		r.closeDaily()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.failure != nil && time.Since(r.failedAt) < watchAgainAfter {
		return rootNumbers.Add(1), r.failure
	}
	if r.hasChanged() {
		r.close()
		if r.number, r.failure = rootNumbers.Add(1), r.watch(); r.failure != nil {
			r.failedAt = time.Now()
			r.close()
		}
	}
	if time.Now().Before(r.until) {
		return rootNumbers.Add(1), r.failure
	}
	return r.number, r.failure
}

// closeDaily gives back the watches of a root that is no longer used. No result is older.
func (r *root) closeDaily() {
	time.AfterFunc(mostAge, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.close()
		r.closeDaily()
	})
}

func (r *root) close() {
	if r.events >= 0 {
		unix.Close(r.events)
	}
	r.events = -1
}

func (r *root) hasChanged() bool {
	if r.events < 0 {
		return true
	}
	var event [unix.SizeofInotifyEvent + unix.NAME_MAX + 1]byte
	_, err := unix.Read(r.events, event[:])
	return !errors.Is(err, unix.EAGAIN) || identities(r.tops) != r.mounted
}

func identities(paths []string) (all string) {
	for _, path := range paths {
		var stat syscall.Stat_t
		_ = syscall.Lstat(path, &stat) // one that is missing has zeros
		all += fmt.Sprintln(stat.Dev, stat.Ino)
	}
	return all
}

func (r *root) watch() (err error) {
	if r.events, err = unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC); err != nil {
		return os.NewSyscallError("inotify_init1", err)
	}
	var itself []string
	if r.path != "" {
		itself = []string{r.path + "/"} // a link is followed
		err = r.add(itself[0])
	}
	shown, listErr := confine.ShownPaths(r.path)
	former := r.mounted
	r.tops, err = slices.Concat(itself, shown), errors.Join(err, listErr)
	if r.mounted = identities(r.tops); former != "" && former != r.mounted {
		r.until = time.Now().Add(confine.RootLifetime)
	}
	for i := 0; err == nil && i < len(shown); i++ {
		err = filepath.WalkDir(shown[i], func(path string, entry fs.DirEntry, err error) error {
			if err == nil && (entry.IsDir() || path == shown[i] || hasOtherNames(entry)) {
				err = r.add(path)
			}
			if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) { // nor can a sandbox list it
				return nil
			}
			return err
		})
	}
	return err
}

// hasOtherNames reports whether a file may be written by a name that no watched folder has.
func hasOtherNames(entry fs.DirEntry) bool {
	info, err := entry.Info()
	return err == nil && info.Sys().(*syscall.Stat_t).Nlink > 1
}

func (r *root) add(path string) error {
	const changes = unix.IN_MODIFY | unix.IN_CLOSE_WRITE | unix.IN_ATTRIB | unix.IN_CREATE | unix.IN_DELETE | unix.IN_MOVE
	_, err := unix.InotifyAddWatch(r.events, path, changes|unix.IN_DONT_FOLLOW)
	if errors.Is(err, unix.ENOSPC) {
		return errors.New("fs.inotify.max_user_watches is too low")
	}
	return os.NewSyscallError("inotify_add_watch", err)
}
