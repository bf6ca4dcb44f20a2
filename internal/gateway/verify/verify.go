// Package verify proves that a cluster holds what its history says, while the cluster serves.
//
// It replays the history into a model of its own, checking the hash chain and that each commit's reads were
// current. Then it has every replica read all that it holds from its disk, old versions too, and compares.
// It shares no code with the validator or with the stores' way of applying the log.
//
// It names the earliest version at which one of these fails:
//
//   - Versions are dense, each commit's hash follows from the one before, and no run has two receipts.
//   - No key that a commit read changed between its fork and its commit, nor any path of an import after its chunk.
//   - Each search gives, at the version before its commit, the result that the agent was given.
//   - Each mutation fits: an edit applies to the file's previous version and a delta to its base, a received message
//     exists, and a directory exists exactly while something lies in it.
//   - Every replica holds exactly the rows that the replay gives, for every version. One that is down is named in a
//     note.
//
// With a horizon, the replay starts from one replica's state there. Its versions are held against retain, and the last
// for 10 s more. It does not judge again whether two merged edits collided, nor the entries in which an equal change by
// another run would have merged.
package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// tenant is charged for the reads, so that they take their fair turn. No real tenant can have this name.
	tenant = "(verify)"
	// patience is how long a replica may stand still short of the version before it is left out.
	patience = 10 * time.Second
	// callLimit is how long a replica may take over one answer. One whose disk hangs still answers probes.
	callLimit = 45 * time.Second
	// parallel is how many copies of shards are read at once.
	parallel = 6
)

// A difference is something that is not as the history says, and the version at which it starts.
type difference struct {
	version uint64
	text    string
	vague   bool // version is only the start of its span
}

func (d *difference) Error() string { return fmt.Sprintf("version %d: %s", d.version, d.text) }

func differs(version uint64, format string, args ...any) *difference {
	return &difference{version: version, text: fmt.Sprintf(format, args...)}
}

// first returns the earlier of two differences, either of which may be nil. At one version, it prefers the one that says more.
func first(a, b *difference) *difference {
	if a != nil && b != nil && a.version == b.version && a.vague != b.vague {
		if a.vague {
			return b
		}
		return a
	}
	if a == nil || b != nil && cmp.Or(cmp.Compare(b.version, a.version), cmp.Compare(b.text, a.text)) < 0 {
		return b
	}
	return a
}

// A holder is one replica of one shard.
type holder struct {
	shard uint32
	name  string
	wire  *rpc.Client
	limit time.Duration // on one call
}

// ask calls a replica, and takes one that gives no answer in time for unreachable.
func ask[Request, Reply any](ctx context.Context, h holder, method rpc.Method[Request, Reply], request *Request) (*Reply, error) {
	bounded, cancel := context.WithTimeout(ctx, h.limit)
	defer cancel()
	reply, err := method.Call(bounded, h.wire, request)
	if err != nil && bounded.Err() != nil && ctx.Err() == nil {
		return nil, fmt.Errorf("%w: it gave no answer for %v, as when its disk hangs", rpc.ErrUnreachable, h.limit)
	}
	return reply, err
}

func holdersOf(peers *rpc.Pool, config *pb.Config) (holders []holder) {
	for number, shard := range config.Shards {
		for _, node := range config.Nodes {
			if slices.Contains(shard.Replicas, node.Name) {
				holders = append(holders, holder{uint32(number), node.Name, peers.To(node.Address), callLimit})
			}
		}
	}
	return holders
}

// Run verifies the history up to version head. A difference is in the report. An error means that it could not tell.
func Run(ctx context.Context, stores *storeclient.Client, peers *rpc.Pool, config *pb.Config, head uint64) (*api.VerifyReport, error) {
	holders := holdersOf(peers, config)
	for base, tries := uint64(0), 0; ; tries++ {
		v := &verifier{stores: stores, holders: holders, shards: len(config.Shards), base: base, head: head, suspect: -1}
		report, err := v.run(ctx)
		if !errors.Is(err, storeapi.ErrCollected) {
			return report, err
		}
		// The horizon moves while commits flow, so each try leaves it more room.
		if base = max(base, horizon(ctx, holders)); base > head || tries == 8 {
			return nil, fmt.Errorf("the history is collected faster than it can be verified; keep more versions: %w", err)
		} else if tries > 0 {
			base += (head - base) / 2
		}
	}
}

func horizon(ctx context.Context, holders []holder) (highest uint64) {
	gone := map[string]bool{}
	for _, h := range holders {
		if !gone[h.name] && h.wire.Silence() < time.Second {
			state, err := ask(ctx, h, storeapi.State, &pb.StateRequest{Shard: h.shard})
			highest, gone[h.name] = max(highest, state.GetHorizon()), errors.Is(err, rpc.ErrUnreachable)
		}
	}
	return highest
}

type verifier struct {
	stores     *storeclient.Client
	holders    []holder
	shards     int
	base, head uint64
	suspect    int // the span whose rows are remembered, or -1
	// proved says that the state at base was proved before, and unfinished that another verifier will go on from head.
	proved, unfinished bool
}

func (v *verifier) run(ctx context.Context) (*api.VerifyReport, error) {
	report := &api.VerifyReport{Version: v.head}
	m := newModel(v)
	err := m.loadBase(ctx)
	if err == nil {
		err = m.replay(ctx)
	}
	report.Commits = m.version - v.base
	if m.note != "" {
		report.Notes = append(report.Notes, m.note)
	} else if v.base > 0 && !v.proved {
		report.Notes = append(report.Notes, fmt.Sprintf("the history before version %d is not kept, so replicas were only compared with each other there", v.base))
	}
	if err == nil {
		err = v.compareAll(ctx, m, report)
	}
	var found *difference
	if errors.As(err, &found) {
		report.Problem = found.Error()
		if found.vague && v.suspect < 0 {
			v.suspect = v.spanOf(found.version)
			// A replica that has healed meanwhile was still wrong.
			if closer, err := v.run(ctx); err == nil && !closer.Ok {
				return closer, nil
			}
		}
	} else if err != nil {
		return nil, err
	}
	report.Ok = found == nil
	return report, nil
}

// compareAll compares every replica that answers. Each shard needs at least one.
func (v *verifier) compareAll(ctx context.Context, m *model, report *api.VerifyReport) error {
	var (
		mutex    sync.Mutex
		found    *difference
		compared = make([]int, v.shards)
		skipped  = map[string][]uint32{}
		reasons  = map[string]error{}
	)
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(parallel)
	for _, h := range v.holders {
		all.Go(func() error {
			mutex.Lock()
			d, err := (*difference)(nil), reasons[h.name]
			mutex.Unlock()
			if !errors.Is(err, rpc.ErrUnreachable) {
				d, err = v.compare(ctx, m, h)
			}
			if errors.Is(err, storeapi.ErrCollected) {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			if found = first(found, d); err != nil {
				skipped[h.name], reasons[h.name] = append(skipped[h.name], h.shard), err
			} else {
				compared[h.shard]++
				report.Replicas++
			}
			return ctx.Err()
		})
	}
	if err := all.Wait(); err != nil {
		return err
	}
	for name, shards := range skipped {
		slices.Sort(shards)
		report.Notes = append(report.Notes, fmt.Sprintf("%s was not compared for shards %v: %v", name, shards, reasons[name]))
	}
	slices.Sort(report.Notes)
	if found != nil {
		return found
	} else if shard := slices.Index(compared, 0); shard >= 0 {
		return fmt.Errorf("no replica of shard %d could be compared: %v", shard, report.Notes)
	}
	return nil
}

// audit yields the rows that a request asks a replica for. It waits for one that is catching up.
func audit(ctx context.Context, h holder, request *pb.AuditRequest, yield func(*pb.AuditRow)) error {
	for moved, index := time.Now(), uint64(0); ; {
		reply, err := ask(ctx, h, storeapi.Audit, request)
		if err == nil {
			for _, row := range reply.Rows {
				yield(row)
			}
			if request.Page, moved = reply.NextPage, time.Now(); len(request.Page) == 0 {
				return nil
			}
			continue
		} else if final := storeapi.Final(err); final != nil || errors.Is(err, rpc.ErrUnreachable) {
			return cmp.Or(final, err)
		}
		if state, _ := ask(ctx, h, storeapi.State, &pb.StateRequest{Shard: h.shard}); state.GetIndex() > index && state.GetVersion() < request.Version {
			moved, index = time.Now(), state.Index
		} else if time.Since(moved) > patience {
			return err
		}
		select {
		case <-time.After(50 * time.Millisecond):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
