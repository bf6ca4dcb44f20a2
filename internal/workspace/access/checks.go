package access

import (
	"cmp"

	"github.com/branchyard/branchyard/api"
)

// Checks returns the commands that must pass in a run's branch before it lands.
func (r Rules) Checks(spec *api.RunSpec) (own, required []string) {
	if spec.GetDryRun() {
		return nil, nil
	}
	if !r.Operator || AppliesKept(spec) || spec.GetApply().GetRun() != "" { // an import names the run whose review it has
		required = WithLineFeeds(r.Tenant.GetRequiredCheck()) // release 0.6 stored any
	}
	return cmp.Or(spec.GetApply(), spec.GetAutoApply()).GetCheck(), required
}

// AppliesKept reports whether a run lands an agent's kept changes. Those are its tenant's, whoever applies them.
func AppliesKept(spec *api.RunSpec) bool {
	apply := cmp.Or(spec.GetApply(), spec.GetAutoApply())
	return apply != nil && len(apply.Imported) == 0
}

// NeedsSandbox reports whether a run starts any program.
func (r Rules) NeedsSandbox(spec *api.RunSpec) bool {
	own, required := r.Checks(spec)
	return spec.GetOpen() || len(spec.GetApply().GetImported()) > 0 ||
		len(spec.GetCommand())+len(spec.GetRepairCommand())+len(own)+len(required) > 0
}

// MustDryRun reports whether the tenant is barred from landing its own work.
func (r Rules) MustDryRun() bool { return r.Tenant.GetDryRunsOnly() && !r.Operator }
