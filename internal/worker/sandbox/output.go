package sandbox

import (
	"io"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/base/goruntime"
	"github.com/branchyard/branchyard/internal/base/poller"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// An output copies a pipe to a writer.
type output struct {
	pipe poller.Source
	// ended, unless nil, is called once no process can write any more, and perhaps again.
	ended func()
	// drained counts the bytes that drain has copied. The first expected of them are no part of a flood.
	drained, expected int
	tenant            string

	// mutex is held from each read to its write, so that whoever takes it finds every byte in the pipe or passed on.
	mutex sync.Mutex
	to    io.Writer // nil discards
}

// The buffers are shared, since most agents say little.
var outputBuffers = sync.Pool{New: func() any { return new(outputBuffer) }}

type outputBuffer [64 << 10]byte

// A pipe that has carried more than a run keeps is a flood. The worker's time has no tenant's weight, so a rest follows
// each read. A tenant may have one flood at the full pace for each coresPerFlood, and any more share that.
const coresPerFlood, shortestFloodRest = 4, 2 * time.Millisecond

var (
	floodsAtOnce = max(goruntime.Cores/coresPerFlood, 1)
	floodRest    = shortestFloodRest * time.Duration(max(coresPerFlood/goruntime.Cores, 1))
)

var restingFloods sync.Map // of chan struct{}, by tenant

func restInFlood(tenant string) {
	known, _ := restingFloods.LoadOrStore(tenant, make(chan struct{}, floodsAtOnce))
	resting := known.(chan struct{})
	resting <- struct{}{}
	time.Sleep(floodRest)
	<-resting
}

// start takes over the pipe, which must not block.
func (o *output) start(pipe int) error {
	o.pipe.HandlesEnd = o.ended != nil
	return o.pipe.Watch(pipe, o.drain)
}

// drain copies until the pipe is empty.
func (o *output) drain() {
	for {
		o.mutex.Lock()
		count := o.copyOnce()
		o.mutex.Unlock()
		if count == 0 && o.ended != nil {
			o.ended()
		}
		if count <= 0 {
			return
		}
		if o.drained += count; o.drained > o.expected+limits.OutputSize {
			restInFlood(o.tenant)
		}
	}
}

// catchUp passes on what the pipe holds now, without waiting for more.
func (o *output) catchUp() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	var left int
	o.pipe.Use(func(fd int) { left, _ = unix.IoctlGetInt(fd, unix.TIOCINQ) }) // any pipe can say
	for count := 1; left > 0 && count > 0; left -= count {
		count = o.copyOnce()
	}
}

// copyOnce returns 0 if the pipe has ended or is closed, and less if it is only empty.
func (o *output) copyOnce() (count int) {
	buffer := outputBuffers.Get().(*outputBuffer)
	defer outputBuffers.Put(buffer)
	o.pipe.Use(func(fd int) { count, _ = syscall.Read(fd, buffer[:]) }) // the only error is EAGAIN
	if count > 0 && o.to != nil {
		if _, err := o.to.Write(buffer[:count]); err != nil {
			o.to = nil
		}
	}
	return count
}

// close waits for the writer to return.
func (o *output) close() {
	o.pipe.Close()
	if o.ended != nil {
		o.ended()
	}
}
