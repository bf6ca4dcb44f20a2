package cgroup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

const topPrefix = "branchyard-"

// leaf is where the worker moves itself under version 2, in which a group that has processes cannot
// give controllers to its children.
const leaf = "branchyard.worker"

// New makes a tree beneath the calling process's own cgroup, and removes the trees that dead workers left there.
func New() (*Tree, error) {
	t := &Tree{tops: map[string]string{}, openTops: map[string]*os.File{}, meminfo: "/proc/meminfo"}
	if err := t.open(); err != nil {
		advice := "run the worker as root"
		if t.version != &version1 {
			advice = "run the worker alone in a cgroup that is delegated to it (systemd's Delegate=yes) with the cpu, memory and pids controllers"
		}
		return nil, fmt.Errorf("cannot create cgroups: %w: %s", errors.Join(err, t.Close()), advice)
	}
	return t, nil
}

func (t *Tree) open() (err error) {
	var own map[string]string
	if t.version, own, err = locateSelf(); err != nil {
		return err
	}
	if t.version == &version2 {
		if err := vacate(own[cpu]); err != nil {
			return err
		}
	} else {
		t.census, _ = openCensus() // without one, Runnable does as under version 2
		t.cpuList = ownCPUList()
	}
	made := map[string]*os.File{}
	for _, controller := range controllers {
		parent := own[controller]
		if made[parent] == nil {
			lock, err := makeTop(parent)
			if err != nil {
				return err
			}
			t.locks, made[parent] = append(t.locks, lock), lock
		}
		t.tops[controller], t.openTops[controller] = made[parent].Name(), made[parent]
	}
	if t.version == &version2 {
		if err := write(filepath.Join(t.tops[cpu], subtreeControl), "+cpu +memory +pids"); err != nil {
			return err
		}
	}
	return t.limitAll()
}

// limitAll keeps room for the worker, however many sandboxes there are: together they get seven eighths
// of the memory and half of the process ids that it may use, and one tenant gets half of those ids.
func (t *Tree) limitAll() error {
	ids, idsErr := readNumber("/proc/sys/kernel/pid_max", "")
	threads, threadsErr := readNumber("/proc/sys/kernel/threads-max", "")
	if err := errors.Join(idsErr, threadsErr); err != nil {
		return err
	}
	_, tasks := boundsAbove(t.tops[pids], pidsLimit, min(ids, threads))
	t.tenantTasks = tasks / 4
	err := errors.Join(writeNumber(filepath.Join(t.tops[pids], pidsLimit), tasks/2), t.followMemory())
	// Programs that reach the limit on memory wait for ShareMemory to choose who is killed. Under version 1 that is
	// oom_kill_disable. Version 2 has no such setting, but stalls the programs of a group that is past memory.high.
	if t.version == &version1 {
		err = errors.Join(err, writeNumber(filepath.Join(t.tops[memory], version1.memoryEvents), 1))
	}
	return err
}

// Shortages counts the times that all sandboxes together have met their limit on memory under version 1. A system call then
// fails, unless cached files can make room (memcg1_oom_prepare in mm/memcontrol-v1.c).
func (t *Tenant) Shortages() (count uint64) {
	if t.tree.version != &version1 {
		return 0
	}
	for _, file := range []string{"memory.failcnt", "memory.memsw.failcnt"} {
		failures, _ := readNumber(filepath.Join(t.tree.tops[memory], file), "") // a kernel may not account for swap
		count += failures
	}
	return count
}

func locateSelf() (*version, map[string]string, error) {
	membership, membershipErr := os.ReadFile("/proc/self/cgroup")
	mounts, mountsErr := os.ReadFile("/proc/self/mountinfo")
	if err := errors.Join(membershipErr, mountsErr); err != nil {
		return nil, nil, err
	}
	return locate(string(membership), string(mounts))
}

// locate finds the process's own group for each controller, given its cgroup and mountinfo files in /proc.
func locate(membership, mounts string) (*version, map[string]string, error) {
	groups := map[string]string{} // by controller; version 2's is under ""
	for line := range strings.Lines(membership) {
		if fields := strings.SplitN(strings.TrimSuffix(line, "\n"), ":", 3); len(fields) == 3 {
			for controller := range strings.SplitSeq(fields[1], ",") {
				groups[controller] = fields[2]
			}
		}
	}
	found, own := &version1, map[string]string{}
	if groups[cpu] == "" {
		found = &version2
	}
	for _, controller := range controllers {
		kind, option, group := "cgroup", controller, groups[controller]
		if found == &version2 {
			kind, option, group = "cgroup2", "rw", strings.TrimSuffix(groups[""], leaf)
		}
		if own[controller] = findMounted(mounts, kind, option, group); own[controller] == "" {
			return nil, nil, fmt.Errorf("this process's group for the %s controller is not mounted", controller)
		}
	}
	return found, own, nil
}

// findMounted returns a group's folder in a mount of the given kind that has the given option.
func findMounted(mounts, kind, option, group string) string {
	for line := range strings.Lines(mounts) {
		before, after, _ := strings.Cut(line, " - ")
		mount, system := strings.Fields(before), strings.Fields(after)
		if len(mount) < 5 || len(system) < 3 || system[0] != kind || !slices.Contains(strings.Split(system[2], ","), option) {
			continue
		}
		if below, err := filepath.Rel(mount[3], group); err == nil && filepath.IsLocal(below) {
			return filepath.Join(mount[4], below)
		}
	}
	return ""
}

// vacate moves this process into a leaf of its group, and lets the group's children have controllers.
func vacate(own string) error {
	if err := os.MkdirAll(filepath.Join(own, leaf), 0o755); err != nil {
		return err
	}
	if err := write(filepath.Join(own, leaf, version2.join), "0"); err != nil {
		return err
	}
	err := write(filepath.Join(own, subtreeControl), "+cpu +memory +pids")
	// A process that forks while it is being moved can leave a child behind.
	for tries := 0; errors.Is(err, syscall.EBUSY) && tries < 10 && isContainerRoot(); tries++ {
		moveAllToLeaf(own)
		err = write(filepath.Join(own, subtreeControl), "+cpu +memory +pids")
	}
	if err != nil {
		// Other processes share the group. Go back to it; the leaf stays if another worker is in it.
		err = errors.Join(err, write(filepath.Join(own, version2.join), "0"))
		_ = os.Remove(filepath.Join(own, leaf))
	}
	return err
}

// isContainerRoot reports whether this process's leaf is right under the root of its cgroup namespace. The other
// processes there are the container's own, such as a shell or an init, and no manager looks for them in that group.
func isContainerRoot() bool {
	membership, _ := os.ReadFile("/proc/self/cgroup") // locateSelf has read it
	return slices.Contains(strings.Fields(string(membership)), "0::/"+leaf)
}

// moveAllToLeaf moves a group's processes into its leaf, where the same limits apply to them.
func moveAllToLeaf(group string) {
	// Whatever fails here leaves the group busy, which the caller reports.
	processes, _ := os.ReadFile(filepath.Join(group, version2.join))
	for process := range strings.FieldsSeq(string(processes)) {
		_ = write(filepath.Join(group, leaf, version2.join), process)
	}
}

// makeTop makes a tree's top group and returns it locked. A top that nobody has locked is a dead worker's.
func makeTop(parent string) (*os.File, error) {
	guard, err := lock(parent, 0)
	if err != nil {
		return nil, err
	}
	defer guard.Close()
	siblings, err := guard.Readdirnames(0)
	if err != nil {
		return nil, err
	}
	for _, name := range siblings {
		if !strings.HasPrefix(name, topPrefix) {
			continue
		}
		if dead, err := lock(filepath.Join(parent, name), syscall.LOCK_NB); err == nil {
			_ = removeGroups(dead.Name()) // its processes may still be dying; the next worker tries again
			dead.Close()
		}
	}
	top, err := os.MkdirTemp(parent, topPrefix)
	if err != nil {
		return nil, err
	}
	return lock(top, 0)
}

func lock(folder string, flags int) (*os.File, error) {
	file, err := os.Open(folder)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|flags); err != nil {
		file.Close()
		return nil, fmt.Errorf("lock %s: %w", folder, err)
	}
	return file, nil
}
