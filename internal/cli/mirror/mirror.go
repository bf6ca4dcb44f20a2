// Package mirror keeps a workspace's directory and a git host's branch equal, in both directions.
//
// A round fetches the branch, imports its tip if the workspace lacks it, and pushes the workspace's side. It holds to
// one rule: the branch only moves forward, to the files of a head of the workspace that has imported all of it.
//
// A mirror has no state of its own. An import lands with its note, a push names its version, and either happens whole
// or not at all. So a round may be cut off anywhere, and any number of mirrors may share a branch. The local
// repository is only a cache. See journal/a-mirror-has-no-state.md.
package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cli/gitbridge"
)

// DefaultBranch is the host's branch, unless another is named.
const DefaultBranch = "main"

// Options says what to mirror.
type Options struct {
	URL string
	// Branch defaults to DefaultBranch. One that is named is created if need be, and the default only in an empty repository.
	Branch         string
	Prefix, Tenant string
	// Dir holds the local repository. It defaults to one in the user's cache.
	Dir string
	// SquashAbove is the most versions that one round pushes as commits of their own.
	SquashAbove int
	// NoHistory keeps the repository's commits from runs, as in an import.
	NoHistory bool
}

// A Report says what a round did.
type Report struct {
	// Tip is that of the host's branch, and Version the workspace's head. Unless Blocked is set, they have the same files.
	Tip     string `json:"tip"`
	Version uint64 `json:"version"`
	// Imported has the receipts' ids.
	Imported []string `json:"imported"`
	// Pushed counts the commits that went to the branch.
	Pushed   int  `json:"pushed"`
	Squashed bool `json:"squashed"`
	// Skipped lists the paths that git cannot hold.
	Skipped []string `json:"skipped"`
	Blocked *Block   `json:"blocked,omitempty"`
}

// A Mirror is not for concurrent use.
type Mirror struct {
	options Options
	pairing gitbridge.Pairing
	host    *host
	// named says that the branch is not just the default.
	named bool

	// history is the id of the cluster's history, for which alone the rest holds.
	history string
	// equal is the last round's report, if that left both sides equal.
	equal   *Report
	refusal *refusal
}

// New checks the options.
func New(ctx context.Context, cluster *client.Client, options Options) (*Mirror, error) {
	named := options.Branch != ""
	options.Branch = cmp.Or(options.Branch, DefaultBranch)
	host, err := newHost(ctx, options)
	if err != nil {
		return nil, err
	}
	pairing, err := gitbridge.Pairing{
		Cluster: cluster, Dir: host.dir, Prefix: options.Prefix, Tenant: options.Tenant, NoHistory: options.NoHistory,
	}.Admit(ctx)
	return &Mirror{options: options, named: named, pairing: pairing, host: host}, err
}

// longestPause bounds the wait after a round that failed.
const longestPause = time.Minute

// Run makes a round every interval until ctx ends, and tells visit of each. It gives up only if the first cannot
// reach the host, if the host has only other branches, or if the cluster refuses the token.
func (m *Mirror) Run(ctx context.Context, interval time.Duration, visit func(*Report, error)) error {
	for pause := interval; ; {
		report, err := m.Round(ctx)
		switch {
		case ctx.Err() != nil:
			return nil //nolint:nilerr // an interruption is how it ends
		case err != nil && !m.host.reached, errors.Is(err, errNoBranch), errors.Is(err, client.ErrUnknownToken):
			return err
		case err != nil && !errors.Is(err, errOvertaken): // a longer pause would only hold back people's commits too
			pause = max(interval, min(2*pause, longestPause))
		default:
			pause = interval
		}
		if visit(report, err); !sleep.For(ctx, pause) {
			return nil
		}
	}
}

// errOvertaken says that someone else's push or commit came first.
var errOvertaken = errors.New("other pushes or commits kept coming first")

// triesPerRound bounds a round that is overtaken again and again.
const triesPerRound = 10

// Round makes both sides equal, or reports why a person must. Even with an error, the report has what was done.
func (m *Mirror) Round(ctx context.Context) (*Report, error) {
	report := &Report{Imported: []string{}, Skipped: []string{}}
	unlock, err := m.host.lock(ctx)
	if err != nil {
		return report, err
	}
	defer unlock()
	for range triesPerRound {
		if err = m.try(ctx, report); !errors.Is(err, errOvertaken) {
			break
		}
	}
	if m.equal = nil; err == nil && report.Blocked == nil {
		m.equal, m.refusal = report, nil
	}
	return report, err
}

func (m *Mirror) try(ctx context.Context, report *Report) (err error) {
	ctx, release := context.WithCancel(ctx)
	defer release()
	if report.Tip, err = m.host.tip(ctx, m.options.Branch); err != nil {
		return err
	}
	history, err := m.pairing.Cluster.History(ctx)
	if err != nil {
		return err
	} else if history.Id != m.history {
		m.history, m.equal, m.refusal = history.Id, nil, nil
	}
	ctx = client.InHistory(ctx, history.Id)
	if report.Version = history.Version; m.stillEqual(ctx, report) {
		return nil
	}
	if report.Tip, err = m.host.fetch(ctx, m.options.Branch, report.Tip); err != nil {
		return err
	}
	comparison, block, err := m.takeIn(ctx, report)
	if err != nil {
		return err
	}
	if report.Version = comparison.Version; block != nil {
		return m.stop(ctx, comparison, block, report)
	}
	out, err := comparison.Write(m.options.SquashAbove)
	if err == nil && report.Tip == "" && (!m.named || out.Tip == "") {
		err = m.host.checkEmpty(ctx, m.options.Branch)
	}
	if err != nil || out.Tip == "" {
		return err
	}
	if err := m.host.push(ctx, m.options.Branch, report.Tip, out.Tip); err != nil {
		return err
	}
	report.Tip, report.Pushed, report.Squashed = out.Tip, out.Commits, out.Squashed
	report.Skipped = append(report.Skipped, out.Skipped...)
	return nil
}

// stillEqual reports whether neither side is known to have changed since the last round. In doubt it says no.
func (m *Mirror) stillEqual(ctx context.Context, now *Report) bool {
	if m.equal == nil || m.equal.Tip != now.Tip {
		return false
	} else if m.equal.Version == now.Version {
		return true
	}
	request := &api.LogRequest{Path: api.QuotePath(m.options.Prefix), At: &now.Version, After: m.equal.Version}
	commits, err := m.pairing.Cluster.LogWith(ctx, request, 1)
	return err == nil && len(commits) == 0
}

// noteTip returns errOvertaken if it had to record the tip as the branch's, since the workspace has then moved.
// If the tenant's check fails on the workspace as it is, a later round records it.
func noteTip(comparison *gitbridge.Comparison) error {
	receipt, err := comparison.NoteTip()
	if receipt.GetOutcome() == api.Committed || receipt.GetReason() == api.ReasonConflict {
		return errOvertaken
	}
	return err
}

// takeIn returns a comparison in which the workspace has the host's tip, or else why it cannot.
func (m *Mirror) takeIn(ctx context.Context, report *Report) (*gitbridge.Comparison, *Block, error) {
	comparison, err := m.pairing.Compare(ctx, report.Tip)
	switch {
	case err != nil:
		return nil, nil, err
	case comparison.Dropped != "":
		return comparison, m.rewritten(comparison.Dropped), nil
	case comparison.HasTip():
		return comparison, nil, noteTip(comparison)
	case comparison.Unrelated:
		return comparison, unrelated(), nil
	case m.refusal.stands(report.Tip):
		return comparison, m.refusal.block, nil
	}
	imported, err := m.pairing.Import(ctx, report.Tip)
	block, err := m.blockOf(imported, err)
	if err != nil {
		return nil, nil, err
	} else if block == nil && imported != nil {
		report.Imported = append(report.Imported, imported.Receipt.Id)
	}
	switch comparison, err = m.pairing.Compare(ctx, report.Tip); {
	case err != nil:
		return nil, nil, err
	case comparison.HasTip():
		return comparison, nil, nil
	case block == nil:
		return nil, nil, fmt.Errorf("the workspace lacks commit %.12s even after its import", report.Tip)
	}
	m.refusal = m.refusal.renew(report.Tip, block)
	return comparison, block, nil
}
