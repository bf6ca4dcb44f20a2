package sandbox

import (
	"sync"
	"syscall"
)

// An idle sandbox takes these of the worker's descriptors: init's socket and pidfd, the FUSE device and its top folder,
// its temporary folders' image, and a listener. One in use has two pipes and a connection too.
const filesIdle, filesInUse = 6, 9

// files is how many descriptors sandboxes may take. The rest are for connections, spills, and sandboxes that use more than most.
var files = sync.OnceValue(func() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it cannot fail
	return int(min(limit.Cur, 1<<30) / 16 * 15)
})

// spareVolumes is how many volumes are kept for new sandboxes. Their descriptors are not among files.
func spareVolumes() int { return min(2*maxMakers, files()/128) }

// Capacity is how many commands the limit on open files lets this process run at once, with an idle sandbox for every five.
func Capacity() int { return max(1, 5*files()/(5*filesInUse+filesIdle)) }

// borrow takes descriptors for one more connection than a sandbox is budgeted. A tenant may have as many as are then still free.
func (p *pool) borrow(tenant string, count int) bool {
	p.mu.Lock()
	granted := p.borrowed[tenant]+count <= files()-p.leased*filesInUse-p.allBorrowed-count
	if granted {
		p.borrowed[tenant], p.allBorrowed = p.borrowed[tenant]+count, p.allBorrowed+count
	}
	p.mu.Unlock()
	if granted {
		p.trim()
	}
	return granted
}

func (p *pool) repay(tenant string, count int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.borrowed[tenant], p.allBorrowed = p.borrowed[tenant]-count, p.allBorrowed-count
}
