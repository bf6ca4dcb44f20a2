// Package mount serves a branch as a FUSE file system.
//
// Each command gets a mount of its own, so the kernel's caches start empty and the first lookup of every
// name, a miss included, reaches the branch and is recorded there. A lookup reads the whole file, content
// and all. After it the kernel may therefore cache the entry, the attributes and the pages for good, and
// need not tell of opens, closes or syncs. Listings carry only names and types, never attributes
// that nobody recorded. Writes go straight through to the branch, except those to mapped pages, and
// locks stay in the kernel.
// Changes that do not come through the mount are pushed to the kernel as invalidations.
package mount

import (
	"fmt"
	"io"
	"log"
	"log/slog"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/branchyard/branchyard/internal/branch"
	"github.com/branchyard/branchyard/internal/keys"
)

const (
	// forever is how long the kernel may cache, in seconds.
	forever = 1 << 30
	// backgroundRequests is how many reads ahead and mapped pages the kernel may queue.
	backgroundRequests = 16
	// requestCost is about what one request costs the worker in CPU.
	requestCost = 20 * time.Microsecond
)

// Options describes the sandbox that a mount serves.
type Options struct {
	// Owner is the user and group id of every file.
	Owner uint32
	// Program names a process, given its id in the sandbox.
	Program func(pid uint32) string
	// Charge hears of the CPU that serving costs.
	Charge func(time.Duration)
}

// Mount is one branch's file system.
type Mount struct {
	fuse.RawFileSystem // answers ENOSYS, after which the kernel stops asking

	branch  *branch.Branch
	options Options
	kernel  *connection
	nodes   *tree

	appetite appetite
	primer   primer
	scouts   *scouts
	// changes counts the invalidations begun.
	changes atomic.Uint64
}

// Serve answers the kernel on a mounted FUSE device, which it takes over.
func Serve(device int, b *branch.Branch, options Options) (*Mount, error) {
	m := &Mount{RawFileSystem: fuse.NewDefaultRawFileSystem(), branch: b, options: options, nodes: newTree(), scouts: newScouts()}
	protocol := fuse.NewProtocolServer(m, &fuse.MountOptions{
		Name:                     "branchyard",
		MaxWrite:                 transferBytes,
		MaxBackground:            backgroundRequests,
		DisableXAttrs:            true,
		EnableSymlinkCaching:     true,
		ExplicitDataCacheControl: true,
		Logger:                   log.New(io.Discard, "", 0), // an agent could fill the log with odd requests
		PanicHandler: func(cause any) fuse.Status {
			slog.Error("a request to the workspace's mount panicked", "cause", cause, "stack", string(debug.Stack()))
			return fuse.EIO
		},
	})
	var err error
	if m.kernel, err = newConnection(device, protocol, options.Charge); err != nil {
		return nil, fmt.Errorf("serve the workspace: %w", err)
	}
	b.OnChange(m.invalidate)
	go m.kernel.serve()
	return m, nil
}

// Close takes the last writes, and then never touches the branch again. Call it once the processes are gone,
// and before unmounting.
//
// Mapped pages are written when a process's memory is freed, which the kernel may put off until after the
// process has been waited for. It does not say which files are mapped, but writes a page before it drops it.
func (m *Mount) Close() {
	m.branch.OnChange(nil)
	for _, n := range m.nodes.files() {
		m.kernel.dropContent(n)
	}
	m.kernel.close()
	m.scouts.stop()
	m.nodes.closeHandles()
}

// request is one call from the kernel, about one node.
type request struct {
	fs   branch.FS
	node *node
	// path is the node's. It means nothing if the node is removed.
	path    string
	removed bool
}

// dispatch finds a request's node, and turns the outcome of serving it into a status.
func (m *Mount) dispatch(header *fuse.InHeader, serve func(request) error) fuse.Status {
	pid := header.Pid
	r := request{fs: branch.FS{Branch: m.branch, Program: func() string { return m.options.Program(pid) }}}
	if r.node, r.path, r.removed = m.nodes.resolve(header.NodeId); r.node == nil {
		return fuse.Status(syscall.ESTALE)
	}
	return fuse.Status(branch.Errno(serve(r)))
}

// child returns the path of a name in the request's directory.
func (r request) child(name string) (string, error) {
	if r.removed {
		return "", syscall.ENOENT
	}
	return keys.Child(r.path, name), nil
}
