package gateway

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/node"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Imports that reserve
//
// An import that has lost must hold its paths before its client compares them again. That takes two calls. The first has
// the run accepted, waits for its holds and returns a ticket. The second opens with the ticket, and goes on as any import
// does. The run ends with that call, or soon after the first if no second comes.

// ticketLife is how long a client has to open its second call.
const ticketLife = 10 * time.Second

var (
	errLetGo   = errors.New("the import has let its reservation go")
	errNotSent = errors.New("the import reserved its paths, and was not sent")
)

// whyUnsent returns how a caller's unused reservation ends. A client of 0.6 whose stream breaks looks for its import
// under another id only if this run was lost, so it must still be told that.
func whyUnsent(who *caller) error {
	if who.release < upgrade.This {
		return errNotSent
	}
	return errLetGo
}

// reservedImports has the runs that wait for their second call.
type reservedImports struct {
	byTicket sync.Map // of uint64 to *ownRun
}

func (r *reservedImports) add(run *ownRun) (ticket uint64) {
	ticket = node.NewIncarnation()
	r.byTicket.Store(ticket, run)
	time.AfterFunc(ticketLife, func() { r.take(ticket).abandon() })
	return ticket
}

// take returns a ticket's run once, and otherwise nil.
func (r *reservedImports) take(ticket uint64) *ownRun {
	found, _ := r.byTicket.LoadAndDelete(ticket)
	run, _ := found.(*ownRun)
	return run
}

// abandon ends a run, unless it is nil or has ended.
func (r *ownRun) abandon() {
	if r != nil && !r.over {
		_, _ = r.finish(r.unsent) // if that fails, the run ends with the gateway's lease
	}
}

// reserveImport is the first call.
func (g *gateway) reserveImport(ctx context.Context, id string, wanted *api.ImportReservation, rules access.Rules) (*api.ImportResult, error) {
	footprint, err := importFootprint(wanted, rules)
	if err != nil {
		return nil, err
	}
	run, receipt, err := g.begin(ctx, callerOf(ctx), ownRequest{tenant: rules.Tenant.Name, id: id, summary: "import", operators: rules.Operator})
	if run == nil {
		return &api.ImportResult{Receipt: receipt}, err
	}
	run.unsent = whyUnsent(callerOf(ctx))
	waiting, stop := context.WithCancel(run.lease)
	defer stop()
	defer context.AfterFunc(ctx, stop)()
	if _, err := run.callWithin(waiting, &pb.Request{Call: &pb.Request_Retry{Retry: &pb.Retry{Footprint: footprint}}}); err != nil {
		receipt, err := run.finish(err)
		return &api.ImportResult{Receipt: receipt}, err
	}
	return &api.ImportResult{Ticket: g.reserved.add(run)}, nil
}

// resumeImport is the start of the second call. It returns the run, and the message that has the import's header.
// The caller abandons the run.
func (g *gateway) resumeImport(ctx context.Context, ticket uint64, receive func() (*api.ImportRequest, error)) (*ownRun, *api.ImportRequest, error) {
	run := g.reserved.take(ticket)
	if run == nil {
		return nil, nil, unavailable("the import's reservation has ended")
	}
	first, err := receive()
	if err != nil {
		return run, nil, unavailable("the import's stream ended before its header: %v", err)
	}
	// The client has compared at some version since this call began, which the fork must not be older than.
	position, err := g.head(ctx)
	if err != nil {
		return run, nil, err
	}
	callerOf(ctx).position = position
	run.fork, run.configEpoch = max(run.fork, position.Head), max(run.configEpoch, position.ConfigEpoch)
	return run, first, nil
}

// importFootprint returns the keys of as much of a reservation as the tenant may read.
func importFootprint(wanted *api.ImportReservation, rules access.Rules) (*pb.Footprint, error) {
	count := len(wanted.Paths) + len(wanted.ContextPrefixes)
	if err := limits.Check("the number of paths that an import reserves", int64(count), limits.CommitPaths); err != nil {
		return nil, err
	}
	footprint := &pb.Footprint{}
	hold := func(name string, held ...keys.Key) {
		footprint.Writes, footprint.Names = append(footprint.Writes, held...), append(footprint.Names, api.QuotePath(name))
	}
	for _, quoted := range wanted.Paths {
		path, err := parsePath(quoted)
		if err != nil {
			return nil, err
		}
		for _, readable := range readablePartsOf(path, rules) {
			hold(readable, keys.File(readable), keys.Tree(readable))
		}
	}
	for _, quoted := range wanted.ContextPrefixes {
		prefix, err := contextPrefix(quoted, rules)
		if err != nil {
			return nil, err
		}
		hold(contextKind+prefix+"*", keys.ContextRange(prefix))
	}
	return footprint, nil
}

// readablePartsOf returns a path if the tenant may read all of it, and otherwise the tenant's prefixes that lie under it.
func readablePartsOf(path string, rules access.Rules) (parts []string) {
	if rules.CanRead(path) {
		return []string{path}
	}
	for _, prefixes := range [][]string{rules.Tenant.ReadPrefixes, rules.Tenant.WritePrefixes} {
		for _, prefix := range prefixes {
			if prefix = strings.Trim(prefix, "/"); access.Within(prefix, path) {
				parts = append(parts, prefix)
			}
		}
	}
	return parts
}
