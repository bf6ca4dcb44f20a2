package freeze

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// The states of a thread, as /proc has them.
const traced, zombie, gone = 't', 'Z', 'X'

// processes returns the namespace's processes but init, by their ids outside it.
func (n *Namespace) processes() (members []int, err error) {
	inside, err := numbersIn(fmt.Sprintf("/proc/%d/root/proc", n.init))
	if err != nil {
		return nil, err
	}
	inside = slices.DeleteFunc(inside, func(pid int) bool { return pid == 1 })
	if !n.mustSearch {
		members, err = n.translate(inside)
		n.mustSearch = errors.Is(err, unix.ENOTTY)
	}
	if n.mustSearch {
		return n.search(len(inside))
	}
	return members, err
}

// translate needs Linux 6.11.
func (n *Namespace) translate(inside []int) (members []int, err error) {
	namespace, err := os.Open(namespaceLink(n.init))
	if err != nil {
		return nil, err
	}
	defer namespace.Close()
	for _, pid := range inside {
		outside, _, errno := unix.Syscall(unix.SYS_IOCTL, namespace.Fd(), unix.NS_GET_PID_FROM_PIDNS, uintptr(pid))
		if errno == 0 {
			members = append(members, int(outside))
		} else if errno != unix.ESRCH {
			return nil, errno
		}
	}
	return members, nil
}

// search looks through the machine's processes, unless those that it found last time are all that there are.
func (n *Namespace) search(count int) ([]int, error) {
	namespace, err := os.Readlink(namespaceLink(n.init))
	if err != nil {
		return nil, err
	}
	foreign := func(pid int) bool {
		link, _ := os.Readlink(namespaceLink(pid)) // it is unreadable once the process is gone, or if it is another user's
		return link != namespace || pid == n.init
	}
	if n.found = slices.DeleteFunc(n.found, foreign); len(n.found) >= count {
		return n.found, nil
	}
	candidates, err := numbersIn("/proc")
	n.found = nil
	for _, pid := range slices.Backward(candidates) { // they tend to be among the newest
		if len(n.found) < count && !foreign(pid) {
			n.found = append(n.found, pid)
		}
	}
	slices.Reverse(n.found)
	return n.found, err
}

func namespaceLink(pid int) string { return fmt.Sprintf("/proc/%d/ns/pid", pid) }

func threadsOf(pid int) ([]int, error) {
	threads, err := numbersIn(fmt.Sprintf("/proc/%d/task", pid))
	return threads, unlessGone(err)
}

func unlessGone(err error) error {
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ESRCH) {
		return nil
	}
	return err
}

// stateOf returns a thread's state and its process's parent, which is 0 once it is gone.
func stateOf(tid int) (state byte, parent int, err error) {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/stat", tid))
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) < 2 {
		return gone, 0, unlessGone(err)
	}
	parent, err = strconv.Atoi(string(fields[1]))
	return fields[0][0], parent, err
}

// numbersIn returns the names in a folder that are numbers.
func numbersIn(folder string) (numbers []int, err error) {
	file, err := os.Open(folder)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	names, err := file.Readdirnames(0)
	for _, name := range names {
		if number, err := strconv.Atoi(name); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}
