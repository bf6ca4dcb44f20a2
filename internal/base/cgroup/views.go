package cgroup

import (
	"os"
	"path/filepath"
	"strings"
)

// Views returns what a container would have under /sys/fs/cgroup: for each path there, the host's path to show.
// Runtimes size themselves by it. Nothing in it belongs to another tenant.
func (s *Sandbox) Views() map[string]string {
	tree := s.tenant.tree
	if !tree.Enabled() {
		return nil
	}
	if tree.version == &version2 {
		return map[string]string{"": s.Folder()}
	}
	views := map[string]string{}
	for _, controller := range controllers {
		views[controller] = s.path(controller, "")
	}
	if tree.tops[cpu] != tree.tops[cpuacct] {
		views[cpu] = s.tenant.path(cpu)
	}
	// The JVM ignores every limit unless this controller is mounted too. Its folder would show the machine's groups.
	if tree.cpuList != "" {
		views[cpuset+"/"+cpuListFile] = tree.cpuList
	}
	return views
}

const cpuset, cpuListFile = "cpuset", "cpuset.cpus"

// ownCPUList returns the file in which version 1 lists this process's CPUs, or nothing.
func ownCPUList() string {
	// A file that cannot be read leads to no folder.
	membership, _ := os.ReadFile("/proc/self/cgroup")
	mounts, _ := os.ReadFile("/proc/self/mountinfo")
	_, rest, _ := strings.Cut(string(membership), ":"+cpuset+":")
	group, _, _ := strings.Cut(rest, "\n")
	file := filepath.Join(findMounted(string(mounts), "cgroup", cpuset, group), cpuListFile)
	if _, err := os.Stat(file); err != nil || !filepath.IsAbs(file) {
		return ""
	}
	return file
}
