package access

import (
	"cmp"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// SandboxLimits returns the limits that a run asks for, lowered to its tenant's. With a nil spec they are the tenant's.
func SandboxLimits(tenant *api.Tenant, spec *api.RunSpec) limits.Sandbox {
	most := limits.Sandbox{
		MemoryBytes:  tenant.GetMemoryBytes(),
		Processes:    tenant.GetMaxProcesses(),
		ScratchBytes: tenant.GetScratchBytes(),
	}.OrDefaults()
	return limits.Sandbox{
		MemoryBytes:  cmp.Or(min(spec.GetMemoryBytes(), most.MemoryBytes), most.MemoryBytes),
		Processes:    cmp.Or(min(spec.GetMaxProcesses(), most.Processes), most.Processes),
		ScratchBytes: cmp.Or(min(spec.GetScratchBytes(), most.ScratchBytes), most.ScratchBytes),
	}
}
