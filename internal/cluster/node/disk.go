package node

import (
	"errors"
	"time"

	"github.com/branchyard/branchyard/internal/base/disk"
	"github.com/branchyard/branchyard/internal/base/sleep"
)

// diskTimeout is how long a change to the disk may take before the disk is said to hang.
const diskTimeout = 10 * time.Second

// ErrDiskHangs is the DiskError of a disk that has not finished a change in time.
var ErrDiskHangs = errors.New("its disk does not answer")

// DiskError says why the node's folder took no change when that was last tried, or returns nil. It never blocks.
func (n *Node) DiskError() error {
	if err := n.diskError.Load(); err != nil {
		return *err
	}
	return nil
}

// watchDisk is apart from the heartbeats, which a slow disk must not delay.
func (n *Node) watchDisk() {
	for more := true; more; more = sleep.For(n.closing, time.Second) {
		hanging := time.AfterFunc(diskTimeout, func() { n.diskError.Store(&ErrDiskHangs) })
		err := disk.TakesFiles(n.Dir)
		hanging.Stop()
		n.diskError.Store(&err)
	}
}
