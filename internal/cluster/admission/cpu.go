package admission

import (
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

type cpuAccount struct {
	tag  float64
	used time.Duration
}

func (c *Controller) ShareCPU(use []*pb.TenantUse, setWeight func(tenant string, weight float64)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.fifo {
		return
	}
	for _, total := range use {
		l, used := c.line(total.Tenant), time.Duration(total.CpuUs)*time.Microsecond
		if used > l.cpu.used {
			l.work.Add(int64(used - l.cpu.used))
			l.cpu.tag += float64(used-l.cpu.used) / l.weight
			l.cpu.used, c.cpuTime = used, max(c.cpuTime, l.cpu.tag)
		}
	}
	tick := float64(c.cores) * float64(TickInterval) / max(c.weight, 1)
	for _, l := range c.lines {
		l.cpu.tag = max(l.cpu.tag, c.cpuTime-(1+kCredit)*tick)
		weight := l.weight
		if l.cpu.tag < c.cpuTime-tick {
			weight *= kBoost
		}
		setWeight(l.tenant, weight)
	}
}
