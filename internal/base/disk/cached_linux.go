package disk

import (
	"os"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// ReadCached fills p from a file, if all of that is in the kernel's cache. The file must stay open meanwhile.
//
// It cannot block, so it is hidden from Go's scheduler. An ordinary read wakes the runtime's monitor thread,
// which costs a store that is not busy more than the read does.
func ReadCached(file vfs.File, p []byte, offset int64) bool {
	descriptor := file.Fd()
	if descriptor == vfs.InvalidFd {
		return false
	}
	vector := syscall.Iovec{Base: unsafe.SliceData(p)}
	vector.SetLen(len(p))
	read, _, errno := syscall.RawSyscall6(unix.SYS_PREADV2, descriptor, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	return errno == 0 && int(read) == len(p)
}

// Uncache has a file that was just synced read from the disk from now on. After a sync has failed, in this process
// or an earlier one, Linux keeps pages readable that the disk never got.
func Uncache(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return os.NewSyscallError("fadvise", unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}
