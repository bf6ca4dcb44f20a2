package sandbox

import (
	"sync"
	"syscall"
)

// An idle sandbox takes these of the worker's descriptors: init's socket and pidfd, the FUSE device and its top folder, and a
// listener. One in use has two pipes and a connection too.
const filesIdle, filesInUse = 5, 8

// files is how many descriptors sandboxes may take. The rest are for connections, spills, and sandboxes that use more than most.
var files = sync.OnceValue(func() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it cannot fail
	return int(min(limit.Cur, 1<<30) / 16 * 15)
})

// Capacity is how many commands the limit on open files lets this process run at once, with an idle sandbox for every five.
func Capacity() int { return max(1, 5*files()/(5*filesInUse+filesIdle)) }
