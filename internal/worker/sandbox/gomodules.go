package sandbox

import (
	"os"
	"path"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/sandbox/buildcache"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// mostSumBytes bounds the worker's effort on one go.sum. That is about 20,000 lines.
const mostSumBytes = 2 << 20

// offerGoModules hears of each path that a program looks up. Any go command looks up go.sum before it needs a module that
// go.sum names, so that is when the run is given the shared ones.
func (s *sandbox) offerGoModules(fs branch.FS, file string) {
	if name := path.Base(file); name != "go.sum" && name != "go.work.sum" || s.shape.ownCache != "" {
		return
	}
	shared, err := os.OpenRoot(s.root() + confine.Cache)
	if err != nil {
		return
	}
	defer shared.Close()
	if !buildcache.HasGoModules(shared) {
		return
	}
	s.provideVolume()
	home, err := os.OpenRoot(s.root() + confine.Home)
	if err != nil {
		return
	}
	defer home.Close()
	sums, _ := fs.Peek(file, mostSumBytes) // the program meets any error when it reads
	asAgent(func() { buildcache.OfferGoModules(string(sums), shared, home) })
}

// asAgent has the files that a function makes belong to the sandbox's programs.
func asAgent(do func()) {
	if os.Geteuid() == 0 {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		// A change of ids makes the thread forget the signal that it is to get when the worker's parent dies.
		var signal int32
		_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0)
		defer unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(signal), 0, 0, 0) //nolint:errcheck // it fails only for no signal's number
		group, _ := unix.SetfsgidRetGid(confine.NobodyID)                 // neither call reports errors
		user, _ := unix.SetfsuidRetUid(confine.NobodyID)
		defer unix.Setfsgid(group) //nolint:errcheck // as above
		defer unix.Setfsuid(user)  //nolint:errcheck // as above
	}
	do()
}
