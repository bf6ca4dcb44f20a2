package ledger

import (
	"errors"
	"math"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Making a tenant takes no mailbox from those that use its name for their own. The gateway finds them in a snapshot.
// The leader adds those whose first message commits after that, be it before the tenant is made or later, and those
// whose programs have told it that they use the name. A new leader has forgotten those, so the gateway asks the workers too.

// rememberedNames bounds ownNames.
const rememberedNames = 1 << 16

// ownNames has the last version, after since, at which each tenant sent to a short name of its own.
type ownNames struct {
	since uint64
	last  map[ownName]uint64
}

type ownName struct{ tenant, name string }

var errScanAgain = errors.New("mailboxes were used while the tenant was being made: try again")

// inUse is the version of a use that no snapshot shows.
const inUse = math.MaxUint64

// keepMailboxes hears that a tenant uses some short names for its own mailboxes, from a version on.
func (l *Leader) keepMailboxes(sender string, names []string, version uint64) {
	for _, name := range names {
		switch namesake := l.state.tenants[name]; {
		case namesake == nil:
			if len(l.ownNames.last) == rememberedNames {
				l.ownNames = ownNames{l.state.head, map[ownName]uint64{}}
			}
			key := ownName{sender, name}
			l.ownNames.last[key] = max(l.ownNames.last[key], version)
		case name != sender && !slices.Contains(namesake.ShadowedFor, sender):
			next := namesake.CloneVT()
			next.ShadowedFor = append(next.ShadowedFor, sender)
			l.reconfigure(&pb.Reconfigured{SetTenant: next})
		}
	}
}

// addShadows completes a new tenant's ShadowedFor, which is as of the version scanned.
func (l *Leader) addShadows(made *api.Tenant, scanned uint64) error {
	if scanned < l.ownNames.since {
		return errScanAgain
	}
	for _, other := range l.state.config.Tenants {
		if l.ownNames.last[ownName{other.Name, made.Name}] > scanned && !slices.Contains(made.ShadowedFor, other.Name) {
			made.ShadowedFor = append(made.ShadowedFor, other.Name)
		}
	}
	return nil
}
