package sandbox

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
)

// clockTick is the unit of times in /proc, which Linux fixes for every architecture that Go supports.
const clockTick = 10 * time.Millisecond

// meter returns cpuSoFar for the present command. It may still be called when the next one has begun.
func (s *sandbox) meter() func() time.Duration {
	before := s.cpuBefore
	return func() time.Duration { return s.cpuSoFar(before) }
}

// startCPU begins a command's count. It goes on from the last one's end, unless init has made scratch space since.
func (s *sandbox) startCPU() {
	s.tenant.Ran()
	s.cpuBefore = s.cpuAtExit
	if s.cpuAtExit == 0 || s.exited.UsedScratch {
		s.cpuBefore = s.group.Used()
	}
}

// finishCPU returns an ended command's CPU time as its cgroup has counted it, or zero. Only that includes children that nobody waited for.
func (s *sandbox) finishCPU() time.Duration {
	s.tenant.Ran()
	s.cpuAtExit = s.group.Used()
	return max(s.cpuAtExit-s.cpuBefore, 0)
}

// cpuSoFar returns the CPU time of the command. Without cgroups, that is of its live processes and of those that they have waited for.
func (s *sandbox) cpuSoFar(before time.Duration) (used time.Duration) {
	if used = max(s.group.Used()-before, 0); used > 0 {
		return used
	}
	proc := fmt.Sprintf("/proc/%d/root/proc/", s.initPID)
	entries, _ := os.ReadDir(proc) // whatever is gone has no time to add
	for _, entry := range entries {
		if pid, _ := strconv.Atoi(entry.Name()); pid <= 1 {
			continue
		}
		// Fields 14 to 17 are its own and its children's times. Field 2 is a name that may hold any byte.
		stat, _ := os.ReadFile(proc + entry.Name() + "/stat")
		if fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:])); len(fields) >= 15 {
			for _, field := range fields[11:15] {
				ticks, _ := strconv.Atoi(field)
				used += time.Duration(ticks) * clockTick
			}
		}
	}
	return used
}
