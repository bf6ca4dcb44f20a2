package storeapi

import (
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// AppendTraits appends the traits of a run's end.
func AppendTraits(traits []pb.Selection_Trait, receipt *api.Receipt) []pb.Selection_Trait {
	switch {
	case receipt.Outcome == api.Committed:
		traits = append(traits, pb.Selection_COMMITTED)
	case receipt.Outcome == api.Killed:
		traits = append(traits, pb.Selection_KILLED)
	case !receipt.DryRunSucceeded():
		traits = append(traits, pb.Selection_FAILED)
	}
	if receipt.DryRunSucceeded() {
		traits = append(traits, pb.Selection_DRY_RUN)
	}
	if len(receipt.Conflicts) > 0 {
		traits = append(traits, pb.Selection_CONFLICTED)
	}
	return traits
}

// Selects reports whether a selection has a run's end.
func Selects(only *pb.Selection, receipt *api.Receipt) bool {
	if only.BeforeUnixNs != nil && receipt.EndedUnixNs < *only.BeforeUnixNs {
		return true
	}
	wanted := func(trait pb.Selection_Trait) bool { return slices.Contains(only.Traits, trait) }
	return (only.Tenant == "" || only.Tenant == receipt.Tenant) && slices.ContainsFunc(AppendTraits(nil, receipt), wanted)
}
