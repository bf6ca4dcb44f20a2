package worker

import (
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func init() {
	d, _ := time.ParseDuration(os.Getenv("NAP"))
	for _, a := range os.Args {
		if d > 0 && len(a) > 8 && a[len(a)-8:len(a)-1] == "worker-" {
			go nap(d)
			return
		}
	}
}

func nap(d time.Duration) {
	fd, _ := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	raw, _ := os.NewFile(uintptr(fd), "").SyscallConn()
	one := uint64(1)
	for {
		for range 2 {
			first := true
			raw.Read(func(fd uintptr) bool {
				if first {
					first = false
					syscall.RawSyscall(syscall.SYS_WRITE, fd, uintptr(unsafe.Pointer(&one)), 8)
					return false
				}
				return true
			})
			for range 6 {
				runtime.Gosched()
			}
		}
		ts := syscall.NsecToTimespec(int64(d))
		syscall.RawSyscall(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&ts)), 0, 0)
	}
}
