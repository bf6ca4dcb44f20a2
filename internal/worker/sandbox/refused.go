package sandbox

import (
	"fmt"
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

// kernelLimit returns a limit that the kernel has held the sandbox to, if there is a trace of one.
// It counts the processes that it refuses, but not the writes, so scratch space tells only while it is full.
func (s *sandbox) kernelLimit() error {
	if s.group.RefusedProcess() {
		return fmt.Errorf("%w: it could not start another process or thread", limits.ErrExceeded)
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
