package summary

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/api"
)

// A Kind is as much of a request as every repeat of it has too. An id stands only for requests of its run's kind.
//
// It is read from the summary, which every release has stored. Two commands are of one kind however they differ, since
// a caller may ask again by the id alone. An apply or a revert includes what it is of.
type Kind struct {
	does string
	// dry is nil if that was not recorded.
	dry *bool
	// tenant is empty for a request that names none.
	tenant string
}

const command = "run"

// The summaries of the runs that a gateway executes itself.
const (
	Import    = "import"
	PolicySet = "policy set"
)

var dryness = map[bool]*bool{false: new(false), true: new(true)}

// KindOf returns the kind of a run that is not dry, by its summary.
func KindOf(summary string) Kind { return Kind{does: does(summary), dry: dryness[false]} }

// KindOfCommand returns the kind of a run that has a command.
func KindOfCommand(dry bool) Kind { return Kind{does: command, dry: dryness[dry]} }

// KindOfSpec returns a request's kind.
func KindOfSpec(spec *api.RunSpec) Kind {
	if !spec.Open && len(spec.Command)+len(spec.InlineScript) > 0 { // a worker gives an open branch a command
		return KindOfCommand(spec.DryRun)
	}
	return Kind{does: does(Of(spec, nil)), dry: dryness[spec.DryRun]}
}

// For returns the kind of a request that names a tenant. The operator sees every tenant's runs, but asked for that one's.
func (k Kind) For(tenant string) Kind {
	k.tenant = tenant
	return k
}

// KindOfRun returns the kind of a run that has a receipt, or else is live.
func KindOfRun(receipt *api.Receipt, live *api.LiveRun) Kind {
	if receipt == nil {
		return Kind{does(live.Summary), live.DryRun, live.Tenant}
	}
	kind := Kind{does(receipt.Summary), receipt.DryRun, receipt.Tenant}
	switch {
	case receipt.Outcome == api.Committed:
		kind.dry = dryness[false]
	case kind.dry == nil && receipt.Reason == api.ReasonDryRun:
		kind.dry = dryness[true]
	}
	return kind
}

func does(summary string) string {
	switch {
	case summary == OpenBranch, summary == Import, summary == PolicySet, strings.HasPrefix(summary, "("), strings.HasPrefix(summary, "apply "):
		return summary
	case strings.HasPrefix(summary, "revert "):
		whose, _, _ := strings.Cut(summary, " since version ") // an age stands for a later version each time
		return whose
	}
	for _, verb := range effectVerbs {
		if rest, found := strings.CutPrefix(summary, verb); found && strings.HasPrefix(rest, " ") {
			return verb
		}
	}
	return command
}

// Abridge returns as much of a summary as gives its kind.
func Abridge(summary string) string {
	switch verb := does(summary); {
	case verb == command:
		return "…"
	case slices.Contains(slices.Collect(maps.Values(effectVerbs)), verb):
		return verb + " …"
	}
	return summary
}

var effectVerbs = func() map[api.Effect_Kind]string {
	verbs := map[api.Effect_Kind]string{}
	for kind, name := range api.Effect_Kind_name {
		verbs[api.Effect_Kind(kind)] = strings.ToLower(strings.ReplaceAll(strings.TrimPrefix(name, "KIND_"), "_", " "))
	}
	return verbs
}()

func (k Kind) String() string {
	switch {
	case k.dry == nil || !*k.dry:
		return k.does
	case k.does == command:
		return "dry run"
	}
	return k.does + " as a dry run"
}

// A UsedError is an id that a request of another kind has used.
type UsedError struct {
	ID             string
	Earlier, Asked Kind
}

func (e UsedError) Error() string {
	if e.Asked.tenant != "" && e.Asked.tenant != e.Earlier.tenant {
		return fmt.Sprintf("the id %q belongs to another tenant's run", e.ID)
	}
	return fmt.Sprintf("the id %q was used for another kind of request (%v), so this one (%v) was not made: give it a new id", e.ID, e.Earlier, e.Asked)
}

// Repeats returns a UsedError unless a request of this kind may repeat the one that first had its id.
func (k Kind) Repeats(id string, earlier Kind) error {
	if k.does != earlier.does || earlier.dry != nil && *k.dry != *earlier.dry || k.tenant != "" && k.tenant != earlier.tenant {
		return UsedError{id, earlier, k}
	}
	return nil
}
