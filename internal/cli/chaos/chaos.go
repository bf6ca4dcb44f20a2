package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/bench"
	"github.com/branchyard/branchyard/internal/bench/checker"
	"github.com/branchyard/branchyard/internal/bench/trace"
	"github.com/branchyard/branchyard/internal/cli/chaos/inject"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/local"
)

// ErrNoSuchFault marks a name in Options.Only that matches nothing.
var ErrNoSuchFault = errors.New("no fault is named")

// Options describe one trial.
type Options struct {
	// Dir is an empty folder for the cluster.
	Dir string
	// Program is the branchyard binary. Empty means the running one.
	Program string
	// Size needs at least three sequencers and stores, and two gateways and workers.
	Size local.Size
	Seed int64
	// Only and Count select the faults: kinds, actions or targets, and how many to inject. Zero means each once.
	Only  []string
	Count int
	// Overlap strikes one node of each role at once.
	Overlap bool
	// Scale is tidewater's, and Pace multiplies its think times.
	Scale, Pace float64
	// Agents is bench.Process or bench.Inline.
	Agents   string
	Progress io.Writer
}

// Run starts a cluster, loads it, injects the faults, checks the answers and stops the cluster.
// A broken promise is in the report, and is not an error.
func Run(ctx context.Context, options Options) (report *Report, err error) {
	faults, err := plan(options.Seed, options.Only, options.Count)
	if err != nil {
		return nil, err
	}
	source, err := trace.FaultLoad(options.Seed, options.Scale, options.Pace)
	if err != nil {
		return nil, err
	}
	err = withTrial(ctx, options, faults, func(t *trial) (err error) {
		report, err = t.bench(ctx, options, source, faults)
		return err
	})
	return report, err
}

// withTrial starts a cluster, and stops it once run has returned.
func withTrial(ctx context.Context, options Options, faults []*Fault, run func(*trial) error) (err error) {
	t := &trial{progress: options.Progress, gates: syncGates{}}
	if t.cluster, err = local.Create(options.Dir, options.Size, zones, identity.Options{Shards: local.DefaultShards, AllowInline: options.Agents == bench.Inline}); err != nil {
		return err
	}
	t.cluster.Attached, t.cluster.Program = true, cmp.Or(options.Program, t.cluster.Program)
	if t.network, t.cluster.Routes, err = newNetwork(t.cluster.Members); err != nil {
		return err
	}
	defer t.network.close()
	defer t.gates.close()
	if slices.ContainsFunc(faults, func(f *Fault) bool { return f.action.name == hungDisk }) {
		t.cluster.StartProcess = t.gates.start
		syncing := slices.Concat(t.cluster.WithRole(identity.Sequencer), t.cluster.WithRole(identity.Store))
		if err := t.gates.add(syncing); err != nil {
			return err
		}
	}
	defer func() { err = errors.Join(err, t.cluster.Down()) }()
	if err := t.connect(ctx); err != nil {
		return err
	}
	defer t.client.Close()
	t.injector = &inject.Injector{Bed: bed{t}, Client: t.client}
	return run(t)
}

func (t *trial) bench(ctx context.Context, options Options, source trace.Source, faults []*Fault) (report *Report, err error) {
	load := &bench.Bench{Settings: bench.Settings{Name: "chaos", Agents: options.Agents}, Client: t.client, Source: source, Progress: io.Discard}
	if err := load.Load(ctx); err != nil {
		return nil, err
	}
	report = &Report{Seed: options.Seed, Faults: []*Fault{}}
	recording, stuck, err := t.offer(ctx, load, together(faults, options.Overlap), report)
	if err != nil {
		return nil, err
	}
	if err := t.save(recording); err != nil {
		return nil, err
	}
	fmt.Fprintf(t.progress, "checking %d runs, and verifying every replica\n", len(recording.Records))
	if report.Report, err = load.Judge(ctx, recording); err != nil {
		return nil, errors.Join(stuck, err)
	}
	if stuck != nil {
		report.Add(kindRecovery, "", "%v", stuck)
	}
	report.judge(recording.Records)
	return report, t.verify(ctx, report)
}

// connect starts the cluster.
func (t *trial) connect(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, inject.Patience)
	defer cancel()
	routed := slices.Clone(t.cluster.Members)
	if err := t.cluster.Up(ctx); err != nil {
		return err
	}
	if !slices.Equal(routed, t.cluster.Members) {
		return errors.New("another program took a node's port, so its traffic could not be cut; try again")
	}
	options, err := client.FromFolder(t.cluster.Dir)
	if err != nil {
		return err
	}
	options.NoRetryOnRefusal = true
	t.client, err = client.New(options)
	return err
}

// offer keeps up the load until the faults are over, or until the cluster is stuck.
func (t *trial) offer(ctx context.Context, load *bench.Bench, groups [][]*Fault, report *Report) (recording *bench.Recording, stuck, err error) {
	var cancel context.CancelFunc
	t.ctx, cancel = context.WithCancel(ctx)
	defer cancel()
	t.start = time.Now().Add(2 * time.Second)
	enough := make(chan struct{})
	load.StartAt, load.Enough = t.start, enough
	load.Committed = func(record *checker.Record) {
		for newest := t.newestSentUs.Load(); record.SentUs > newest && !t.newestSentUs.CompareAndSwap(newest, record.SentUs); {
			newest = t.newestSentUs.Load()
		}
	}
	var faultErr error
	go func() {
		defer close(enough)
		faultErr = t.inflict(groups, &report.Faults)
	}()
	recording, err = load.Offer(ctx)
	cancel()
	<-enough
	if err != nil {
		return nil, nil, err
	}
	if recording.Faults = t.allowances(report.Faults, recording.Records); errors.Is(faultErr, inject.ErrStuck) {
		return recording, faultErr, nil
	}
	return recording, nil, faultErr
}

// inflict strikes with one group after another, and adds each to struck as it begins.
func (t *trial) inflict(groups [][]*Fault, struck *[]*Fault) error {
	defer fmt.Fprintln(t.progress, "waiting for the last runs")
	if err := t.sleep(time.Until(t.start) + calm); err != nil {
		return err
	}
	if err := t.settle(); err != nil {
		return err
	}
	for _, group := range groups {
		first, number := group[0], len(*struck)+1
		*struck = append(*struck, group...)
		if err := t.strike(group); err != nil {
			return fmt.Errorf("fault %d, %s of %s: %w", number, first.Kind, first.Nodes, err)
		}
	}
	return nil
}

func (t *trial) save(recording *bench.Recording) error {
	file, err := os.Create(filepath.Join(t.cluster.Dir, "history.jsonl"))
	if err != nil {
		return err
	}
	return errors.Join(recording.Write(file), file.Close())
}

func (t *trial) verify(ctx context.Context, report *Report) error {
	verified, err := t.verifyAfter(ctx, report.Faults)
	if err != nil {
		return fmt.Errorf("verify: %w", err)
	}
	report.VerifiedReplicas, report.VerifyNotes = verified.Replicas, verified.Notes
	if !verified.Ok {
		report.Add(kindVerify, "", "%s", verified.Problem)
	}
	return nil
}
