// Package confine is the code of the launcher and of each sandbox's init, and their protocol with the worker.
//
// The worker starts one launcher. The launcher clones an init into new namespaces for each sandbox, because
// cloning into a user namespace copies the caller's page tables, and a worker's are large. Init is process 1
// of its sandbox. It builds the root once and then runs commands one at a time:
//
//	worker                                   launcher or init
//	an empty message with init's socket ->   (launcher)
//	                                    <-   Launched, with a pidfd of init
//	Setup                               ->
//	                                    <-   Ready, with the listeners and the FUSE device
//	Start, with the standard streams    ->
//	                                    <-   Started, with a pidfd of the program
//	                                    <-   Exited, once every process is gone
//	an empty message, with the mount closed ->
//	                                    <-   Ready again, or the end of the stream
//
// Nothing outlives the worker: the launcher exits when the worker dies, the kernel then kills each init,
// and the end of process 1 kills its namespace. Mounts exist only in those namespaces.
//
// Keep the imports few and early in the alphabet (path/filepath is too late): see package early.
package confine

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// The names, as argv[0], under which the binary does this package's jobs.
const (
	LauncherName = "branchyard-launcher"
	initName     = "branchyard-init"
)

// Where things are in a sandbox.
const (
	Workspace    = "/workspace"
	Home         = "/run/home"
	Cache        = "/cache"
	SocketPath   = "/run/branchyard.sock"
	BinaryDir    = "/.branchyard/bin"
	ProxyAddress = "127.0.0.1:3128"
	proxyPort    = 3128
)

// AgentID is the user and group id of programs in a sandbox.
const AgentID = 1000

// NobodyID is the host's user and group id that AgentID stands for when the worker is root.
const NobodyID = 65534

// controlFD is the socket that the launcher and init inherit.
const controlFD = 3

// Main does the launcher's or init's job and exits, if the process was started for one. Otherwise it returns.
func Main() {
	var job func(Channel) error
	switch os.Args[0] {
	case LauncherName:
		job = launch
	case initName:
		job = supervise
	default:
		return
	}
	// A child's parent-death signal follows the thread that started it.
	runtime.LockOSThread()
	// No descriptor that the worker was itself started with may reach a program.
	err := os.NewSyscallError("close_range (this needs Linux 5.14 or later)", unix.CloseRange(controlFD, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC))
	if err == nil {
		err = job(channelAt(controlFD))
	}
	exit(err)
}

func exit(err error) {
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", os.Args[0], err)
		os.Exit(1)
	}
	syscall.Exit(0)
}

// Environment is that of the launcher and of init. Each is one small thread of control.
var Environment = []string{"GOMAXPROCS=1", "GODEBUG=containermaxprocs=0,updatemaxprocs=0"}
