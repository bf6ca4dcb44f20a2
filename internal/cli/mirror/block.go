package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/cli/gitbridge"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// A Block is what keeps the host's commits out of the workspace, and so the workspace's off the branch.
type Block struct {
	// Reason is one of those below, or that of the import's receipt, such as "conflict" or "check_failed".
	Reason string `json:"reason"`
	Detail string `json:"detail"`
	// Commits has the id and subject of the newest that the workspace lacks.
	Commits []string `json:"commits"`
	Paths   []string `json:"paths"`
	// Run is the import, whose log has a check's output.
	Run string `json:"run,omitempty"`
	// Offer is the branch that has the workspace's side, if that has anything to add.
	Offer string `json:"offer,omitempty"`
}

// The reasons for which no import lands, or is tried.
const (
	ReasonRewritten = "rewritten" // the branch has lost a person's commit
	ReasonUnrelated = "unrelated" // the directory holds another repository
	ReasonRefused   = "refused"   // the workspace cannot hold the commit, or cannot tell how much of it has landed
	ReasonLostRuns  = "lost_runs" // the branch has commits of runs that a restore has lost
)

const namedCommits = 20

func (m *Mirror) rewritten(dropped string) *Block {
	return &Block{Reason: ReasonRewritten, Detail: fmt.Sprintf(
		"The branch no longer has commit %.12s, which the workspace has. To keep it, merge it back there. "+
			"To drop it, run `branchyard import %s --prefix '%s' --rev %s --merge-lines --drop %[1]s`.",
		dropped, m.host.dir, cmp.Or(m.options.Prefix, "."), fetched(m.options.Branch))}
}

func (m *Mirror) lostRuns(cause *gitbridge.LostRunsError) *Block {
	return &Block{Reason: ReasonLostRuns, Detail: fmt.Sprintf(
		"The branch cannot be imported: %v: run `branchyard import %s --prefix '%s' --rev %s --tenant %s --merge-lines --accept-lost-runs`.",
		cause, m.host.dir, cmp.Or(m.options.Prefix, "."), fetched(m.options.Branch), m.pairing.Tenant)}
}

func unrelated() *Block {
	return &Block{Reason: ReasonUnrelated, Detail: "The directory holds a repository that has no commit in common with the branch. " +
		"Check the URL and --prefix. To join the two, import a clone of the branch by hand."}
}

// blockOf tells an import that would fail again from one that is worth another try.
func (m *Mirror) blockOf(imported *client.ImportReport, err error) (*Block, error) {
	switch lost, isLost := errors.AsType[*gitbridge.LostRunsError](err); {
	case isLost:
		return m.lostRuns(lost), nil
	case errors.Is(err, client.ErrInvalid) || errors.Is(err, limits.ErrExceeded) || errors.Is(err, gitbridge.ErrInDoubt):
		return &Block{Reason: ReasonRefused, Detail: err.Error()}, nil
	case err != nil || imported == nil || imported.Receipt.GetOutcome() == api.Committed:
		return nil, err
	}
	receipt := imported.Receipt
	block := &Block{Reason: receipt.Reason, Detail: receipt.Detail, Run: receipt.Id}
	switch {
	case imported.Outdated:
		block.Detail = "Both sides have changed these paths."
		for _, conflict := range receipt.Conflicts {
			block.Paths = append(block.Paths, conflict.Path)
		}
	case receipt.Reason == api.ReasonConflict:
		return nil, fmt.Errorf("import %s: %w", receipt.Id, errOvertaken)
	case slices.Contains([]string{api.ReasonWorkerLost, api.ReasonKill, api.ReasonFairness}, receipt.Reason):
		return nil, fmt.Errorf("import %s was killed: %s", receipt.Id, receipt.Detail)
	}
	return block, nil
}

// A refusal spares the cluster the same import in every round. It lapses, since a run may have mended the workspace,
// and a check may fail by chance.
type refusal struct {
	tip   string
	block *Block
	since time.Time
	lasts time.Duration
}

const shortestRefusal, longestRefusal = 10 * time.Second, 10 * time.Minute

func (r *refusal) stands(tip string) bool {
	return r != nil && r.tip == tip && time.Since(r.since) < r.lasts
}

func (r *refusal) renew(tip string, block *Block) *refusal {
	lasts := shortestRefusal
	if r != nil && r.tip == tip {
		lasts = min(2*r.lasts, longestRefusal)
	}
	return &refusal{tip, block, time.Now(), lasts}
}

// stop completes the report of a round that is blocked.
func (m *Mirror) stop(ctx context.Context, comparison *gitbridge.Comparison, cause *Block, report *Report) (err error) {
	// The workspace may only look wrong because another mirror has seen a later tip.
	if tip, err := m.host.tip(ctx, m.options.Branch); err != nil || tip != report.Tip {
		return cmp.Or(err, errOvertaken)
	}
	block := *cause
	block.Commits, block.Paths = []string{}, append([]string{}, cause.Paths...)
	// An offer would show the wrong host the directory, or put back a secret that a person has just taken out.
	// Merged with lost runs, it would have the work of those that were sent again twice.
	if block.Reason != ReasonRewritten && block.Reason != ReasonUnrelated && block.Reason != ReasonLostRuns {
		if block.Commits, err = comparison.Lacking(namedCommits); err != nil {
			return err
		}
		if block.Offer, err = m.offer(ctx, comparison); errors.Is(err, errOvertaken) {
			return err
		}
	}
	report.Blocked = &block
	return err
}

// offer brings a branch of the mirror's own up to date with the workspace, and returns its name.
// That comes from the last commit that both sides share, so each block has a new branch, which only moves forward.
func (m *Mirror) offer(ctx context.Context, comparison *gitbridge.Comparison) (string, error) {
	branch := "branchyard-" + m.options.Branch
	if len(comparison.Shared) > 0 {
		branch += fmt.Sprintf("-%.8s", slices.Min(comparison.Shared))
	}
	tip, err := m.host.tip(ctx, branch)
	if err == nil {
		tip, err = m.host.fetch(ctx, branch, tip)
	}
	var out *gitbridge.Outgoing
	switch {
	case err != nil:
	case tip == "":
		out, err = comparison.Write(m.options.SquashAbove)
	default:
		out, err = comparison.WriteOnto(tip, m.options.SquashAbove)
	}
	switch {
	case errors.Is(err, gitbridge.ErrNotOurs): // a person is at work there
		return branch, nil
	case err != nil || tip == "" && out.Tip == "":
		return "", err
	case out.Tip == "":
		return branch, nil
	}
	if err := m.host.push(ctx, branch, tip, out.Tip); err != nil {
		return "", err
	}
	return branch, nil
}
