// Package confine is the code of the launcher and of each sandbox's init, and their protocol with the worker.
//
// The worker starts one launcher. The launcher builds the sandboxes' root once, and forks an init into new
// namespaces for each sandbox. Init is process 1 there. It is one thread with no Go runtime (init.go says how),
// and runs commands one at a time:
//
//	worker                                   launcher or init
//	Setup, with init's socket           ->   (launcher)
//	                                    <-   Launched, with a pidfd of init
//	Proceed                             ->
//	                                    <-   Built, with the FUSE device
//	                                    <-   Opened, with the FUSE file system's top folder
//	                                    <-   Ready, with the listeners
//	Start, with the standard streams    ->
//	                                    <-   Holding, with the filter's listener, at the sandbox's first fallocate
//	Stop, if it is to be killed         ->
//	                                    <-   Exited, once every process is gone
//	Proceed, if the scratch was used    ->
//	                                    <-   Ready again
//
// So a command that leaves nothing behind costs one message each way, and no mount or namespace.
//
// Nothing outlives the worker: the launcher exits when the worker dies, and it is process 1 of a namespace
// that holds every sandbox. Mounts exist only in those namespaces.
//
// Keep the imports few and early in the alphabet (path/filepath is too late): see package reexec.
package confine

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
)

// launcherName is the argv[0] under which the binary is the launcher.
const launcherName = "branchyard-launcher"

// Where things are in a sandbox.
const (
	Workspace    = "/workspace"
	Home         = "/home/agent"
	Cache        = "/cache"
	SocketPath   = "/run/branchyard.sock"
	BinaryDir    = "/.branchyard/bin"
	TrustDir     = "/.branchyard/trust"
	ProxyAddress = "127.0.0.1:3128"
	proxyPort    = 3128
)

// BranchName is what the branch's root is called in the top folder of its sandbox's FUSE file system.
const BranchName = "branch"

// MissingName is one that init looks for in that folder in vain, so that the worker can try to make the kernel forget it.
const MissingName = "missing"

// AgentID is the user and group id of programs in a sandbox.
const AgentID = 1000

// NobodyID is the host's user and group id that AgentID stands for when the worker is root.
const NobodyID = 65534

// The launcher inherits its socket, and the folder of the kernel's FUSE connections if the worker could open it.
const controlFD, connectionsFD = 3, 4

// Main does the launcher's job and exits, if the process was started for it. Otherwise it returns.
func Main() {
	if os.Args[0] == launcherName {
		runtime.LockOSThread() // one thread moves between mount namespaces
		exit(launch(channelAt(controlFD)))
	}
}

func exit(err error) {
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", os.Args[0], err)
		os.Exit(1)
	}
	syscall.Exit(0)
}
