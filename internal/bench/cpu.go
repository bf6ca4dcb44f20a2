package bench

import (
	"context"
	"time"

	"github.com/branchyard/branchyard/internal/base/goruntime"
)

// toolRole is the name under which the benchmark's own CPU time is reported.
const toolRole = "bench"

// CPU is the time that each role's processes used while runs were offered, and what they committed meanwhile.
type CPU struct {
	Commits uint64           `json:"commits"`
	RoleUs  map[string]int64 `json:"role_us"`
}

// measureCPU compares the cluster's status at the start and at the end of the trace.
// It returns nothing if the cluster did not answer then. A node that restarted counts from its restart.
func (o *offering) measureCPU() CPU {
	o.sleepUntil(o.ctx, 0)
	before, err := o.Client.Status(o.ctx)
	toolBefore := goruntime.CPU()
	if err != nil {
		return CPU{}
	}
	<-o.arriving.Done()
	tool := goruntime.CPU() - toolBefore
	ctx, cancel := context.WithTimeout(context.WithoutCancel(o.ctx), 2*time.Second)
	defer cancel()
	after, err := o.Client.Status(ctx)
	if err != nil || after.Head <= before.Head {
		return CPU{}
	}
	earlier := map[string]uint64{}
	for _, node := range before.Nodes {
		earlier[node.Name] = node.CpuUs
	}
	cpu := CPU{Commits: after.Head - before.Head, RoleUs: map[string]int64{toolRole: tool.Microseconds()}}
	for _, node := range after.Nodes {
		if cpu.RoleUs[node.Role] += int64(node.CpuUs); node.CpuUs >= earlier[node.Name] {
			cpu.RoleUs[node.Role] -= int64(earlier[node.Name])
		}
	}
	return cpu
}
