package cgroup

// leastQuota is the fewest microseconds that the kernel lets a group be limited to in each period of 100 ms.
const leastQuota = "1000"

// Throttle limits a tenant to a hundredth of a core, or lifts that limit. Unlike frozen processes, its own can still be killed.
func (t *Tree) Throttle(name string, throttled bool) error {
	tenant, err := t.Tenant(name)
	if err != nil || !t.Enabled() {
		return err
	}
	quota := t.version.noQuota
	if throttled {
		quota = leastQuota
	}
	return write(tenant.path(cpu, t.version.quota), quota)
}
