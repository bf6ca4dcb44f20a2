package tempdisk

import (
	"bufio"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// searchPatience bounds the search of one sandbox's processes, which may have millions of descriptors.
const searchPatience = 5 * time.Second

var (
	errInFlight = errors.New("a socket's queue holds descriptors")
	errTooMany  = errors.New("there is too much to search")
)

// A search adds up the files that one command keeps without a name.
type search struct {
	device   uint64
	deadline time.Time
	seen     map[uint64]bool // inodes
	bytes    int64
}

// search returns the room taken by the files in its cache that a command keeps without a name, and by those with one
// that have changed since it began, up to what it has written. It fails if the command may keep others.
func (u *User) search(written int64) (int64, error) {
	cache, err := os.OpenRoot(u.Root + confine.Cache)
	if err != nil {
		return 0, err
	}
	defer cache.Close()
	top, err := cache.Stat(".")
	if err != nil {
		return 0, err
	}
	s := search{device: top.Sys().(*syscall.Stat_t).Dev, seen: map[uint64]bool{}}
	if pauseErr := u.Pause(func() { err = s.processes(u.Root + "/proc") }); pauseErr != nil || err != nil {
		return 0, errors.Join(pauseErr, err)
	}
	var changed int64
	if written > 0 {
		changed, err = changedSince(cache, u.began)
	}
	return s.bytes + min(changed, written), errors.Join(err, collectSockets())
}

func changedSince(cache *os.Root, began time.Time) (bytes int64, err error) {
	err = fs.WalkDir(cache.FS(), ".", func(_ string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		if err != nil {
			return unlessGone(err)
		}
		// Some disks keep only whole seconds.
		if file := info.Sys().(*syscall.Stat_t); file.Ctim.Sec >= began.Unix()-1 {
			bytes += file.Blocks * 512
		}
		return nil
	})
	return bytes, err
}

// processes looks at each thread of a sandbox but its init, since threads need not share their descriptors.
func (s *search) processes(proc string) error {
	s.deadline = time.Now().Add(searchPatience)
	threads, _ := filepath.Glob(proc + "/[1-9]*/task/*") // the pattern is valid
	mapped := map[string]bool{}
	for _, thread := range threads {
		process, id := filepath.Split(thread)
		if id == "1" {
			continue
		}
		thread = proc + "/" + id // only this path has map_files
		err := s.descriptors(thread)
		if err == nil && !mapped[process] {
			mapped[process], err = s.mappings(thread)
		}
		if err = errors.Join(unlessGone(err), s.follow(thread+"/cwd"), s.follow(thread+"/exe")); err != nil {
			return err
		}
	}
	return nil
}

func (s *search) descriptors(thread string) error {
	open, err := os.ReadDir(thread + "/fd")
	if err != nil {
		return err
	}
	for _, fd := range open {
		if err := s.follow(thread + "/fd/" + fd.Name()); err != nil {
			return err
		}
		if numberIn(thread+"/fdinfo/"+fd.Name(), "\nscm_fds:") > 0 {
			return errInFlight
		}
	}
	return nil
}

// mappings reports whether there are any. A first thread that has ended before its process has none.
func (s *search) mappings(thread string) (some bool, err error) {
	list, err := os.Open(thread + "/maps")
	if err != nil {
		return false, err
	}
	defer list.Close()
	lines := bufio.NewScanner(list)
	for ; err == nil && lines.Scan(); some = true {
		if line := lines.Text(); strings.HasSuffix(line, " (deleted)") {
			var from, to uint64
			if _, err = fmt.Sscanf(line, "%x-%x", &from, &to); err == nil {
				err = s.follow(fmt.Sprintf("%s/map_files/%x-%x", thread, from, to))
			}
		}
	}
	return some, errors.Join(err, lines.Err())
}

// follow counts the file behind one of /proc's links, if it is on the cache's disk and has no name.
func (s *search) follow(link string) error {
	if time.Now().After(s.deadline) {
		return errTooMany
	}
	var file unix.Statx_t
	// The workspace's mount must not be asked, since that could wait, or count as a read.
	if err := unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &file); err != nil {
		if errors.Is(err, unix.EACCES) && unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, 0, &file) == nil {
			return nil // FUSE answers strangers only if they ask for nothing
		}
		return unlessGone(err)
	}
	if file.Nlink == 0 && unix.Mkdev(file.Dev_major, file.Dev_minor) == s.device && !s.seen[file.Ino] {
		s.seen[file.Ino], s.bytes = true, s.bytes+int64(file.Blocks)*512
	}
	return nil
}

func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) {
		return nil
	}
	return err
}

// collectSockets has the kernel free the sockets that only their own queues keep, with the files in those. It does so
// when any local socket is closed.
func collectSockets() error {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return unix.Close(fd)
}
