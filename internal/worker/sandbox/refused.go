package sandbox

import (
	"fmt"
	"os"
	"path"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// refused passes an error on to the running command's Refused.
func (s *sandbox) refused(err error) {
	if command := s.running.Load(); err != nil && command != nil && command.Refused != nil {
		command.Refused(err)
	}
}

// noteLastFile hears that a thread is about to use one of the last descriptors that it may have. The kernel keeps no
// trace of EMFILE, but gives out the lowest free number. So it has met the limit, unless it chose that number itself.
func (s *sandbox) noteLastFile(thread, fd uint32) {
	if s.outOfFiles.Load() {
		return
	}
	table := fmt.Sprintf("/proc/%d/fd", thread)
	if _, err := os.Lstat(fmt.Sprint(table, "/", fd)); err != nil { // some programs close every number
		return
	}
	open, _ := os.ReadDir(table) // the thread may have been killed
	s.outOfFiles.Store(len(open) > int(fd/2))
}

// kernelLimit returns a limit that the kernel has held the sandbox to, if there is a trace of one.
// It counts the processes that it refuses, but not the writes, so scratch space tells only while it is full.
func (s *sandbox) kernelLimit() error {
	if s.group.RefusedProcess() {
		return fmt.Errorf("%w: it could not start another process or thread", limits.ErrExceeded)
	}
	if s.outOfFiles.Load() {
		return fmt.Errorf("%w: one of its processes used up its open files", limits.ErrExceeded)
	}
	folders := []string{path.Dir(confine.SocketPath)}
	if s.temporary != nil {
		folders = append(folders, confine.TemporaryFolders[0])
	}
	for _, folder := range folders {
		var room unix.Statfs_t
		if unix.Statfs(s.root()+folder, &room) == nil && (room.Ffree == 0 || room.Bavail <= room.Blocks/100) {
			return fmt.Errorf("%w: its scratch space is full", limits.ErrExceeded)
		}
	}
	return nil
}
