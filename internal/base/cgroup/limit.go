package cgroup

import "path/filepath"

// MemoryLimit returns how much memory this process may use: the machine's, or less in a container or a unit that limits it.
func MemoryLimit() int64 {
	limit := machineMemory()
	if version, own, err := locateSelf(); err == nil {
		_, limit = version.memoryAbove(filepath.Join(own[memory], leaf))
	}
	return int64(limit)
}
