package branch

import (
	"errors"
	"syscall"

	"github.com/branchyard/branchyard/agent"
)

// A FIFO or socket is an empty file of that type, which the kernel serves by itself. It is always scratch.

func (f *file) isSpecial() bool {
	kind := f.mode & agent.ModeType
	return kind == syscall.S_IFIFO || kind == syscall.S_IFSOCK
}

var errSpecialOverFile = withErrno(errors.New("a FIFO or socket cannot replace a file of the workspace"), syscall.EPERM)

// Mknod makes a FIFO or a socket. The mode has its type and permission bits.
func (f FS) Mknod(path string, mode uint32) (agent.Info, error) {
	return f.add("mknod", path, func(place *entry) (*entry, error) {
		special := &file{mode: mode & (agent.ModeType | 0o777)}
		switch {
		case !special.isSpecial():
			return nil, syscall.EPERM
		case place.wasFile():
			return nil, errSpecialOverFile
		}
		return f.Branch.set(place, special, false), nil
	})
}

// Copy makes a file with another's content, mode and time. It fetches no committed content.
func (f FS) Copy(from, to string) (agent.Info, error) {
	if err := f.noteTaken(from); err != nil {
		return agent.Info{}, err
	}
	b := f.Branch
	return f.add("link", to, func(place *entry) (*entry, error) {
		source, err := b.findFile(from)
		if err != nil {
			return nil, err
		}
		if source.isSpecial() && place.wasFile() {
			return nil, errSpecialOverFile
		}
		b.noteContentRead(source.entry)
		copied := &file{mode: source.mode, ownMode: source.ownMode}
		if source.draft == nil {
			copied.origin = source.origin
		}
		if err := b.appendFrom(copied, source, copied.size()); err != nil {
			b.empty(copied)
			return nil, err
		}
		b.shareTime(source, copied)
		b.entryAt(to).inherit(source.entry, true)
		return b.set(place, copied, false), nil
	})
}
