// Package builtin holds the agents that need no program: typed calls made from outside a run, apply and revert.
// Each works on a branch like any other agent, so what it does is validated, merged and retried in the same way.
package builtin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// History is the record of ended runs. snapshot.Client and snapshot.Snapshot document each call.
type History interface {
	At(tenant string, version uint64) branch.Snapshot
	Receipt(ctx context.Context, tenant, run string, index uint64) (end *pb.End, at uint64, err error)
	RunBody(ctx context.Context, tenant, run string, body *pb.Body) ([]byte, error)
	// Commits yields the ends of the commits from version first to version last.
	Commits(ctx context.Context, tenant string, first, last uint64) iter.Seq2[*pb.End, error]
	Mutations(ctx context.Context, tenant string, end *pb.End) iter.Seq2[*pb.Mutation, error]
}

// Job is one attempt of a built-in agent.
type Job struct {
	Branch  *branch.Branch
	History History
	// Fork returns another branch of the same tenant, at any version. The caller closes it.
	Fork func(version uint64) *branch.Branch
	// Pin keeps a version for as long as the run lives, and fails if it is gone.
	Pin func(version uint64) error
	// Hold reserves keys, and returns a version, no older than since, after which they will not change.
	// It is nil if all the changes must be on the branch.
	Hold func(wanted *pb.Footprint, since uint64) (uint64, error)
	// LogBulk is set if there are more changes than the branch has. It hands them over in chunks.
	LogBulk func(logChunk func(*branch.Effects) error) error
	// Run is the run's id.
	Run      string
	Tenant   *api.Tenant
	Operator bool
	// Index is a log position at which every run that the caller can know of has its receipt.
	Index  uint64
	Stdout io.Writer
	// Borrow takes from the worker's memory until the attempt's agent is done.
	Borrow func(bytes int64) error
	// Repairs says that a program will deal with what does not fit, so that an apply leaves it owed.
	Repairs bool
	// Message and Author are set to those that the changes came with.
	Message, Author string
	// ReadAt is set to the snapshot that their agent read.
	ReadAt uint64
	// Undone is set to pb.Kept.Undone.
	Undone []string
}

// Diverged is the error for changes that no longer fit the workspace.
type Diverged struct {
	// Names holds paths, and keys with their kind.
	Names []string
	// Stale describes each, if Job.Repairs is set.
	Stale []agent.Stale
}

func (d *Diverged) Error() string {
	if len(d.Names) == 1 {
		return fmt.Sprintf("%q has changed since", d.Names[0])
	}
	return fmt.Sprintf("%q and %d more have changed since", d.Names[0], len(d.Names)-1)
}

// note adds name if err says that it diverged, and returns any other error.
func (d *Diverged) note(name string, err error) error {
	if errors.Is(err, branch.ErrDiverged) {
		if !slices.Contains(d.Names[:min(len(d.Names), lookupGroup)], name) { // a project's files may be among the first
			d.Names = append(d.Names, name)
		}
		return nil
	}
	return err
}

func (d *Diverged) orNil() error {
	if len(d.Names) == 0 {
		return nil
	}
	return d
}

// Effects makes typed calls.
func (j *Job) Effects(effects []*api.Effect) error {
	for _, effect := range effects {
		if err := j.effect(effect); err != nil {
			return err
		}
	}
	return nil
}

func (j *Job) effect(effect *api.Effect) error {
	key, err := api.UnquotePath(effect.Key)
	if err != nil {
		return err
	}
	switch effect.Kind {
	case api.Effect_KIND_APPEND:
		add := j.Branch.Append
		if effect.NewLine {
			add = j.Branch.AppendLines
		}
		if err := add(key, effect.Value); err != nil {
			return err
		}
		return j.Branch.Track(key) // no program is there to use scratch
	case api.Effect_KIND_COUNTER_ADD:
		return j.Branch.CounterAdd(key, effect.Amount)
	case api.Effect_KIND_CONTEXT_PUT:
		return j.Branch.ContextPut(key, effect.Value)
	case api.Effect_KIND_CONTEXT_DELETE:
		return j.Branch.ContextDelete(key)
	case api.Effect_KIND_MESSAGE_SEND:
		return j.Branch.Send(key, effect.Value)
	case api.Effect_KIND_MESSAGE_RECEIVE:
		message, found, err := j.Branch.Receive(key)
		if err != nil {
			return err
		}
		if !found {
			return fmt.Errorf("the mailbox %q is empty", key)
		}
		_, err = j.Stdout.Write(message)
		return err
	}
	return fmt.Errorf("%v is not a kind of effect", effect.Kind)
}

// ended returns the end of a run that the tenant may see. Another tenant's run looks like no run.
func (j *Job) ended(ctx context.Context, run string) (*pb.End, error) {
	end, _, err := j.History.Receipt(ctx, j.Tenant.Name, run, j.Index)
	if err == nil && (end == nil || end.Receipt.Bookkeeping || (ownerOf(end) != j.Tenant.Name && !j.Operator)) {
		return nil, fmt.Errorf("tenant %s has no ended run %q", j.Tenant.Name, run)
	}
	return end, err
}

// ownerOf counts a commit as the operator's if it may be: an import, a revert or a policy that release 0.4 stored.
func ownerOf(end *pb.End) string {
	r := end.Receipt
	operatorsKind := r.Summary == "import" || r.Summary == "policy set" || strings.HasPrefix(r.Summary, "revert ")
	inDoubt := r.Tenant == api.DefaultTenant && r.Outcome == api.Committed && !end.DefaultsOwn
	return api.OwnerOf(r.Tenant, r.Operators || operatorsKind && inDoubt)
}

// lookupGroup is how many files are fetched in one round trip.
const lookupGroup = 128

func changesFile(m *pb.Mutation) bool { return m.Op <= pb.Mutation_DELETE_FILE }
