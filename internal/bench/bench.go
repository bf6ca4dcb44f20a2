package bench

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/bench/checker"
	"github.com/branchyard/branchyard/internal/bench/fairness"
	"github.com/branchyard/branchyard/internal/bench/trace"
)

// Settings say how runs are made.
type Settings struct {
	// Name is the scenario's or the trace file's, and Scenario is nil for a file.
	Name     string         `json:"name"`
	Scenario *trace.Options `json:"scenario,omitempty"`
	// Agents is Process, Mount or Inline.
	Agents string `json:"agents"`
	// AgentProgram, unless empty, is a build of cmd/scripted-agent that sandboxes run in place of the large binary.
	AgentProgram string `json:"agent_program,omitempty"`
	// SocketOnly gives process agents no mount.
	SocketOnly bool `json:"socket_only,omitempty"`
	// Repair, unless nil, makes agents repair in that fraction of their think time.
	Repair *float64 `json:"repair,omitempty"`
	// Refresh makes agents refresh after each think, and repair if a commit is turned back.
	Refresh    bool `json:"refresh,omitempty"`
	PlainRetry bool `json:"plain_retry,omitempty"`
	// Concurrency is the number of agents in a closed loop.
	Concurrency int `json:"concurrency,omitempty"`
}

// The kinds of agent.
const (
	Process = "process"
	Mount   = "mount"
	Inline  = "inline"
)

// Bench is one trace on one cluster.
type Bench struct {
	Settings
	// Client has the operator's token. What it does with a refusal is part of what is measured.
	Client *client.Client
	// Dial, unless nil, returns another client for an import or an export. It should wait when it is refused.
	Dial   func() (*client.Client, error)
	Source trace.Source
	// Progress gets a line now and then.
	Progress io.Writer

	// Part, counted from 0, is this machine's among Parts. Zero Parts means one.
	Part, Parts int
	// Team is set by Meet. Without one, a part only offers, and one process loads and judges.
	Team *Team
	// StartAt is the trace's time 0. The zero time means at once.
	StartAt time.Time
	// Enough, unless nil, is closed to end the arrivals before the trace does.
	Enough <-chan struct{}
	// Committed, unless nil, hears of each commit as it is acknowledged. It must not block.
	Committed func(*checker.Record)
	// Drain, unless zero, is how long to wait for receipts once arrivals have stopped.
	Drain time.Duration
	// PlainP99, unless zero, is the p99 of added wait that plain retry had on this trace.
	PlainP99 time.Duration
	// Capacity, if known, tells the judge of shares which resource is full.
	Capacity fairness.Capacity

	// initial has the counters and mailboxes from before the runs.
	initial *snapshots
}

// Judge checks a recording of the whole trace against the cluster, which must have done nothing since.
func (b *Bench) Judge(ctx context.Context, recording *Recording) (*Report, error) {
	b.say("checking %d runs", len(recording.Records))
	started := time.Now()
	var err error
	if recording.Head, err = b.Client.Head(ctx); err != nil {
		return nil, err
	}
	if recording.Bookkeeping, err = findBookkeeping(ctx, b.Client, &recording.History); err != nil {
		return nil, fmt.Errorf("read the log: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cluster, err := b.readFinalState(ctx, &recording.History)
	if err != nil {
		return nil, err
	}
	if err := b.sampleHistory(ctx, &recording.History); err != nil {
		return nil, fmt.Errorf("read past snapshots: %w", err)
	}
	verdict, err := checker.Check(b.Source, &recording.History, cluster)
	if err != nil {
		return nil, err
	}
	report := newReport(recording, verdict, b.PlainP99)
	b.say("checked in %.1f s", time.Since(started).Seconds())
	return report, nil
}

func (b *Bench) say(format string, args ...any) { fmt.Fprintf(b.Progress, format+"\n", args...) }
