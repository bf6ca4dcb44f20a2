package cgroup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// The controllers in use. Version 2 has one hierarchy for them all.
const (
	cpu     = "cpu"
	cpuacct = "cpuacct"
	memory  = "memory"
	pids    = "pids"
)

var controllers = []string{cpu, cpuacct, memory, pids}

const (
	subtreeControl = "cgroup.subtree_control"
	pidsLimit      = "pids.max"
	// memoryStall is version 2's limit past which programs are slowed, and not killed.
	memoryStall = "memory.high"
	// mostTasks is the largest limit that the kernel takes there.
	mostTasks = 1 << 22
)

// version names the files of one version of cgroups.
type version struct {
	join          string
	threads       string
	weight        string
	defaultWeight float64
	quota         string
	noQuota       string
	usage         string
	usageKey      string
	usageUnit     time.Duration
	memoryLimit   string
	swapLimit     string
	memoryUsed    string
	memoryEvents  string
	// droppable names the caches in memory.stat. The cache of names is not one: on a tmpfs it is the only copy.
	droppable []string
	// nameCache is a file, and a key in it, for the closest measure of that cache.
	nameCache, nameCacheKey string
}

var version1 = version{
	join: "tasks", threads: "tasks",
	weight: "cpu.shares", defaultWeight: 1024,
	quota: "cpu.cfs_quota_us", noQuota: "-1",
	usage: "cpuacct.usage", usageUnit: time.Nanosecond,
	memoryLimit: "memory.limit_in_bytes", swapLimit: "memory.memsw.limit_in_bytes",
	memoryUsed: "memory.usage_in_bytes", memoryEvents: "memory.oom_control",
	droppable: []string{"total_active_file", "total_inactive_file"},
	nameCache: "memory.kmem.usage_in_bytes",
}

var version2 = version{
	join: "cgroup.procs", threads: "cgroup.threads",
	weight: "cpu.weight", defaultWeight: 100,
	quota: "cpu.max", noQuota: "max",
	usage: "cpu.stat", usageKey: "usage_usec", usageUnit: time.Microsecond,
	memoryLimit: "memory.max", swapLimit: "memory.swap.max",
	memoryUsed: "memory.current", memoryEvents: "memory.events",
	droppable: []string{"active_file", "inactive_file"},
	nameCache: "memory.stat", nameCacheKey: "slab_reclaimable",
}

func write(path, value string) error {
	file, err := openToWrite(path)
	if err != nil {
		return err
	}
	_, err = file.WriteString(value)
	return errors.Join(err, file.Close())
}

// openToWrite avoids os.OpenFile, which makes a group's file non-blocking. Newer kernels then drop no caches for a lower memory limit.
func openToWrite(path string) (*os.File, error) {
	fd, err := syscall.Open(path, syscall.O_WRONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(fd), path), nil
}

func writeNumber(path string, value uint64) error { return write(path, strconv.FormatUint(value, 10)) }

// readNumber returns the number after key in a file, or the file's first if key is empty.
func readNumber(path, key string) (uint64, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	number, err := findNumber(content, key)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", path, err)
	}
	return number, nil
}

func findNumber(content []byte, key string) (uint64, error) {
	fields := strings.Fields(string(content))
	at := slices.Index(fields, key) + 1
	if at == len(fields) || at == 0 && key != "" {
		return 0, fmt.Errorf("there is no number %q", key)
	}
	return strconv.ParseUint(fields[at], 10, 64)
}

// removeGroups removes a group and those beneath it, if they exist.
func removeGroups(path string) error {
	if syscall.Rmdir(path) == nil { // most have none beneath them
		return nil
	}
	entries, err := os.ReadDir(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if entry.IsDir() {
			err = errors.Join(err, removeGroups(filepath.Join(path, entry.Name())))
		}
	}
	return errors.Join(err, os.Remove(path))
}
