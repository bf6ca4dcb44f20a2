package confine

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// One tmpfs holds everything that a command may write outside its workspace and cache.
const (
	scratch      = "/run"
	temporary    = scratch + "/tmp"
	sharedMemory = scratch + "/shm"
)

const workspaceType = "fuse.branchyard"

// furnish makes what belongs to a single command. It returns the socket's listener, then the proxy's
// listener and the FUSE device if the sandbox has them. After an error init exits, which frees everything.
func (s *sandbox) furnish() ([]int, error) {
	if err := s.mountScratch(); err != nil {
		return nil, err
	}
	socket, err := listen(unix.AF_UNIX, &unix.SockaddrUnix{Name: SocketPath})
	if err == nil {
		err = os.Chown(SocketPath, AgentID, AgentID)
	}
	if err != nil {
		return nil, err
	}
	fds := []int{socket}
	if s.Proxy {
		proxy, err := listen(unix.AF_INET, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: proxyPort})
		if err != nil {
			return nil, err
		}
		fds = append(fds, proxy)
	}
	if s.Mount {
		device, err := s.mountWorkspace()
		if err != nil {
			return nil, explainFUSE(err)
		}
		fds = append(fds, device)
	}
	return fds, nil
}

// clear undoes furnish. Unmounting the workspace ends the worker's FUSE connection.
func (s *sandbox) clear() error {
	mounts := []string{"/tmp", scratch}
	if s.Mount {
		mounts = append(mounts, Workspace)
	}
	for _, path := range mounts {
		if err := unix.Unmount(path, unix.MNT_DETACH); err != nil {
			return fmt.Errorf("unmount %s: %w", path, err)
		}
	}
	return nil
}

func (s *sandbox) mountScratch() error {
	const bytesPerInode, spareInodes = 4096, 16
	options := fmt.Sprintf("mode=755,size=%d,nr_inodes=%d", s.ScratchBytes, s.ScratchBytes/bytesPerInode+spareInodes)
	if err := mount("scratch", scratch, "tmpfs", inert, options); err != nil {
		return err
	}
	for _, folder := range []string{Home, temporary, sharedMemory} {
		if err := errors.Join(os.Mkdir(folder, 0o700), os.Chown(folder, AgentID, AgentID)); err != nil {
			return err
		}
	}
	return mount(temporary, "/tmp", "", unix.MS_BIND, "")
}

// mountWorkspace opens the device here because the kernel wants it opened in the user namespace that mounts it.
func (s *sandbox) mountWorkspace() (int, error) {
	device, err := unix.Open(s.fuseDevice, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	options := fmt.Sprintf("fd=%d,rootmode=40000,user_id=%d,group_id=%[2]d,allow_other,default_permissions", device, AgentID)
	return device, unix.Mount("branch", Workspace, workspaceType, inert|unix.MS_NOATIME, options)
}

func explainFUSE(err error) error {
	return fmt.Errorf("mount %s through /dev/fuse: %w: load the fuse module and let the worker's user open the "+
		"device (chmod 666 /dev/fuse, or --device /dev/fuse for a container), or run the agent socket-only", Workspace, err)
}

func listen(family int, address unix.Sockaddr) (int, error) {
	const backlog = 128
	fd, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err == nil {
		err = unix.Bind(fd, address)
	}
	if err == nil {
		err = unix.Listen(fd, backlog)
	}
	return fd, os.NewSyscallError("listen", err)
}

// raiseLoopback brings up the only interface that a sandbox has.
func raiseLoopback() error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	defer CloseAll(fd)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP | unix.IFF_LOOPBACK | unix.IFF_RUNNING)
	return os.NewSyscallError("raise the loopback interface", unix.IoctlIfreq(fd, unix.SIOCSIFFLAGS, request))
}

// networkUsed reports whether the loopback interface has ever carried a byte.
func networkUsed() (bool, error) {
	table, err := os.ReadFile("/proc/net/dev")
	_, counters, _ := strings.Cut(string(table), " lo:")
	return !strings.HasPrefix(strings.TrimLeft(counters, " "), "0 "), err
}
