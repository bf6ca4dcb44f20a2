package gateway

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/merge/policy"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// partsAhead is how many parts of one import are compared and staged at once.
	partsAhead = 6
	// namedConflicts is how many conflicts a receipt names.
	namedConflicts = 100
)

// An importer executes one import.
//
// The stream is cut into parts. Each is compared with the snapshot at the fork and staged, several at a
// time, and then logged as a chunk, in order. Chunks stay invisible until the commit that carries the last
// part publishes them all, so an import that fails at any point leaves nothing.
type importer struct {
	*ownRun
	rules   access.Rules
	hasBase bool
	base    storeclient.Snapshot
	// seen is the client's base, if that is before the fork. The ledger forgets what changed before every live fork.
	seen     *storeclient.Snapshot
	ordinals atomic.Uint32
	chunks   uint32
	staged   storeclient.Parts
	// beganNs is the time that files are given, whichever part they are in.
	beganNs int64
	// held is the part that goes in the commit itself.
	held part
	// reads are the keys that the commit depends on, besides those that its mutations imply.
	reads []keys.Key
	// policy is the merge policy at the fork.
	policy func() (*policy.Policy, error)

	editBytes atomic.Int64

	mutex   sync.Mutex
	result  *api.ImportResult
	dirs    map[string]pb.Entry_Kind // what each ancestor of an imported path is at the fork
	deleted map[keys.Key]bool
	readDir *string // see read
	// How many files there have been, and the size of the paths of their new directories.
	files, dirBytes int
	needed          map[string]string // files at the fork that must be deleted, and a path that needs each to be a directory
}

func (g *gateway) Import(ctx context.Context, stream *connect.ClientStream[api.ImportRequest]) (*api.ImportResult, error) {
	who := callerOf(ctx)
	receive := func() (*api.ImportRequest, error) {
		if !stream.Receive() {
			return nil, cmp.Or(stream.Err(), io.EOF)
		}
		return stream.Msg(), nil
	}
	first, err := receive()
	if err != nil {
		return nil, unavailable("the import's stream ended before its first message: %v", err)
	}
	var reserved *ownRun
	if ticket := first.Header.GetTicket(); ticket != 0 {
		reserved, first, err = g.resumeImport(ctx, ticket, receive)
		defer reserved.abandon()
		if err != nil {
			return nil, err
		}
	}
	header := cmp.Or(first.Header, &api.ImportHeader{})
	tenant, err := who.actAs(header.Tenant)
	if err != nil {
		return nil, err
	}
	rules := access.Rules{Tenant: tenant, Operator: who.operator && header.Tenant == ""}
	if header.Restore && !rules.Operator {
		return nil, denied("only the operator may restore a backup")
	}
	id, badID := runID(header.Id)
	_, badBase := g.viewAt(ctx, header.Base)
	values, badValues := contextMutations(header.Context, rules)
	if err := cmp.Or(badID, badBase, badValues, checkMessage(header.Message)); err != nil {
		return nil, err
	}
	if values, err = g.admitHistory(ctx, header, values); err != nil {
		return nil, err
	}
	if refusal := checkLanding(who, &api.RunSpec{}, rules); refusal != nil {
		receipt, err := g.receiptDespite(ctx, refusal, who, tenant.Name, id)
		return &api.ImportResult{Receipt: receipt}, err
	}
	if reserved != nil && (reserved.tenant != tenant.Name || header.Restore) {
		return nil, denied("the ticket is for another import")
	}
	transfers := &g.quotas.of(api.OwnerOf(tenant.Name, rules.Operator)).transfers
	if refusal := transfers.enter(); refusal != nil {
		receipt, err := g.receiptDespite(ctx, refusal, who, tenant.Name, id)
		return &api.ImportResult{Receipt: receipt}, err
	}
	defer transfers.leave()
	if header.Reserve != nil {
		return g.reserveImport(ctx, id, header.Reserve, rules)
	}

	defer g.pin(who, *cmp.Or(header.Base, &who.position.Head), 0)() // the run holds only its fork, which may be later
	source := &upload{receive: receive, message: first, rules: rules, dir: g.node.Dir, restore: header.Restore, given: map[keys.Key]bool{}}
	reviews, err := g.reviewedIn(ctx, who, header, rules)
	if err != nil {
		return nil, err
	}
	early, err := g.readAhead(ctx, who, header, source, reviews)
	defer early.discard()
	if err != nil {
		return nil, err
	}
	if early.needsCheck {
		if reserved != nil { // its holds would park the worker's run, which needs an id of its own
			if reserved.abandon(); id == reserved.attempt.Run {
				id, _ = runID("")
			}
		}
		return g.importOnWorker(ctx, who, id, header, append(values, reviews.mutations(id)...), early, reviews)
	}
	values = append(values, reviews.mutations(id)...)

	result, repeated := &api.ImportResult{Unchanged: early.unchanged}, true
	work := func(ctx context.Context, run *ownRun) error {
		if repeated = false; !rules.Operator {
			run.permit = &pb.Permit{WritePrefixes: tenant.WritePrefixes}
		}
		i := &importer{
			ownRun: run, rules: rules, hasBase: header.Base != nil, base: g.stores.At(tenant.Name, run.fork), result: result, policy: sync.OnceValues(run.policy),
			dirs: map[string]pb.Entry_Kind{"": pb.Entry_DIRECTORY}, deleted: map[keys.Key]bool{}, needed: map[string]string{},
			beganNs: time.Now().UnixNano(),
		}
		if early.base != nil && *early.base < run.fork {
			i.seen = new(g.stores.At(tenant.Name, *early.base))
		}
		if err := i.holdUnclaimed(ctx, reviews); err != nil {
			return err
		}
		if len(header.Conflicts) > 0 {
			return i.nameGivenConflicts(ctx, header.Conflicts, rules)
		}
		if len(early.unexpected) > 0 {
			return i.nameLastWriters(ctx, early.unexpected)
		}
		if err := i.holdContext(ctx, values, header, rules); err != nil {
			return err
		}
		if err := i.holdFiles(ctx, early.fileReads, rules); err != nil {
			return err
		}
		if slices.Contains(header.ContextReads, access.GitImports) { // a repository's, which its client has merged
			if err := i.checkSamePolicy(); err != nil {
				return err
			}
		}
		if err := i.holdProjects(ctx, header.ProjectDirs); err != nil {
			return err
		}
		source.hold = func(quoted []string) error { return i.holdFiles(ctx, quoted, rules) }
		source.ahead, early.parts = early.parts, nil
		defer func() { discard(slices.Concat(source.ahead...)) }()
		return i.run(ctx, source)
	}
	if reserved == nil {
		request := ownRequest{tenant.Name, id, "import", header.Message, header.Restore || rules.Operator, resendOf(header, rules)}
		result.Receipt, err = g.execute(ctx, who, request, func(run *ownRun) error { return run.attend(ctx, work) })
	} else {
		reserved.describe(header.Message)
		result.Receipt, err = reserved.finish(reserved.attend(ctx, work))
	}
	switch {
	case err != nil || result.Receipt.GetOutcome() != api.Committed:
	case repeated:
		err = afterAcceptance(g.recount(ctx, result))
	default:
		g.metrics.importedFiles.Add(float64(result.Written + result.Deleted))
	}
	return result, err
}

// recount fills in what an import that committed earlier wrote and deleted, if the history still says.
func (g *gateway) recount(ctx context.Context, result *api.ImportResult) error {
	end, err := patiently(ctx, g.stores.At(result.Receipt.Tenant, result.Receipt.Version).Commit)
	if err != nil {
		return unlessCollected(err)
	}
	for m, err := range g.stores.Mutations(ctx, result.Receipt.Tenant, end) {
		switch {
		case err != nil:
			return unlessCollected(err)
		case m.Op == pb.Mutation_DELETE_FILE:
			result.Deleted++
		case m.Op < pb.Mutation_DELETE_FILE:
			result.Written, result.Bytes = result.Written+1, result.Bytes+m.Body.GetSize()
		}
	}
	return nil
}

func (i *importer) run(ctx context.Context, source *upload) error {
	defer func() { discard(i.held.files) }()
	group, parts := errgroup.WithContext(ctx)
	group.SetLimit(partsAhead)
	turn := make(chan struct{})
	close(turn)
	for last := false; !last && parts.Err() == nil; {
		files, isLast, err := source.part()
		mine, next := turn, make(chan struct{})
		turn, last = next, isLast || err != nil
		group.Go(func() error {
			p := &part{files: files}
			defer func() { discard(p.files) }()
			if err == nil {
				err = i.prepare(parts, p)
			}
			if err != nil {
				return err
			}
			select {
			case <-mine:
			case <-parts.Done():
				return parts.Err()
			}
			if err := i.log(parts, p, isLast); err != nil {
				return err
			}
			close(next)
			return nil
		})
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	for file, path := range i.needed {
		if !i.deleted[keys.File(file)] {
			return cmp.Or(i.checkUnchanged(ctx, []string{file}), invalid("%q cannot be imported, since %q is a file: delete that too", path, file))
		}
	}
	// A removal comes before what takes its place.
	slices.SortStableFunc(i.held.mutations, func(a, b *pb.Mutation) int { return int(b.Op - a.Op) })
	for _, m := range i.held.mutations {
		if m.Op == pb.Mutation_EDIT_FILE {
			i.merged, i.reads = append(i.merged, api.QuotePath(m.Key)), append(i.reads, keys.Policy(), keys.Base(m.Key))
		}
	}
	slices.Sort(i.reads)
	i.reads = slices.Compact(i.reads)
	return i.send(ctx, &i.held, func() (*pb.Response, error) {
		return i.submit(&pb.Commit{Mutations: i.held.mutations, Chunks: i.chunks, Reads: i.reads}, i.held.proofs)
	})
}

// log logs a part as a chunk, except for what must wait for the commit.
func (i *importer) log(ctx context.Context, p *part, last bool) error {
	if last {
		p.late, p.mutations = append(p.late, p.mutations...), nil
	}
	if len(p.late) > 0 {
		i.held.take(p)
	}
	if len(p.mutations) == 0 {
		return nil
	}
	defer func() { i.chunks++ }()
	return i.send(ctx, p, func() (*pb.Response, error) {
		return i.call(&pb.Request{Call: &pb.Request_AddChunk{AddChunk: &pb.AddChunk{
			Number: i.chunks, Fork: i.fork, Mutations: p.mutations, Proofs: p.proofs,
		}}})
	})
}

// send makes a call that carries a part, and stages the part again if stores have changed since.
func (i *importer) send(ctx context.Context, p *part, call func() (*pb.Response, error)) error {
	for {
		response, err := call()
		switch {
		case err != nil:
			return err
		case response.Status == pb.Response_CONFLICT:
			return i.nameConflicts(ctx, response.Stale)
		case response.Status != pb.Response_STAGE_AGAIN:
			return nil
		}
		if err := i.gateway.awaitConfig(response.ConfigEpoch); err != nil {
			return err
		}
		sleep.For(ctx, retryDelay)
		if err := i.stage(ctx, p); err != nil {
			return err
		}
	}
}

// nameConflicts finds each stale key among the changes of the commit that made it so.
func (i *importer) nameConflicts(ctx context.Context, stale []*pb.Stale) error {
	ctx, cancel := context.WithTimeout(ctx, patienceOf(ctx))
	defer cancel()
	var lost conflicted
	for _, key := range stale[:min(len(stale), namedConflicts)] {
		if key.Version == 0 {
			return invalid("version %d is too old to import against", i.fork)
		}
		winner, err := i.gateway.stores.At(i.tenant, key.Version).Commit(ctx)
		if err != nil {
			return err
		}
		conflict := &api.Conflict{Version: key.Version, Run: winner.Receipt.Id, Attempt: 1}
		for m, err := range i.gateway.stores.Mutations(ctx, i.tenant, winner) {
			if err != nil {
				return err
			}
			keys.Changed(m, func(changed keys.Key, _ bool) {
				switch isContext := m.Op == pb.Mutation_PUT_CONTEXT || m.Op == pb.Mutation_DELETE_CONTEXT; {
				case changed != key.Key:
				case isContext && i.rules.CanUseContext(m.Key):
					conflict.Path = api.QuotePath(contextKind + m.Key)
				case isContext:
					conflict.Path = contextKind + "*"
				case i.rules.CanSee(m.Key):
					conflict.Path = api.QuotePath(m.Key)
				default:
					conflict.Path = "/"
				}
			})
			if conflict.Path != "" {
				break
			}
		}
		if key.Key == keys.Policy() {
			conflict.Path = policyName
		}
		lost.conflicts = append(lost.conflicts, conflict)
	}
	return lost
}
