package lifecycle

import (
	"cmp"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/api"
)

// sandboxSpec returns the request for the run's own sandboxes: its own, completed by that of its snapshot.
func (r *Run) sandboxSpec() *api.RunSpec { return cmp.Or(r.inheritedSpec.Load(), r.spec) }

// inheritSandbox returns a copy of own that takes from saved the image, limits and variables that it does not set.
func inheritSandbox(own, saved *api.RunSpec) *api.RunSpec {
	spec := own.CloneVT()
	spec.Image = cmp.Or(own.Image, saved.GetImage())
	spec.MemoryBytes = cmp.Or(own.MemoryBytes, saved.GetMemoryBytes())
	spec.ScratchBytes = cmp.Or(own.ScratchBytes, saved.GetScratchBytes())
	spec.MaxProcesses = cmp.Or(own.MaxProcesses, saved.GetMaxProcesses())
	isSet := map[string]bool{}
	for _, pair := range own.Env {
		isSet[variableName(pair)] = true
	}
	overridden := func(pair string) bool { return isSet[variableName(pair)] }
	spec.Env = append(slices.DeleteFunc(slices.Clone(saved.GetEnv()), overridden), own.Env...)
	return spec
}

func variableName(pair string) string {
	name, _, _ := strings.Cut(pair, "=")
	return name
}
