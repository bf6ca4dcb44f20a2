// Package upgrade tells which releases may serve together.
package upgrade

import "github.com/branchyard/branchyard/api"

// NeededBy reports whether a worker of release 0.3 would ignore some part of a run.
func NeededBy(spec *api.RunSpec) bool {
	return spec.FromSnapshot != "" || spec.Resume || spec.AutoApply != nil || spec.Image != "" ||
		spec.MemoryBytes > 0 || spec.ScratchBytes > 0 || spec.MaxProcesses > 0 ||
		spec.Apply != nil && (len(spec.RepairCommand) > 0 || len(spec.Apply.Imported) > 0)
}
