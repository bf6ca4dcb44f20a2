package checker

import (
	"flag"
	"math/big"
	"runtime/debug"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/goruntime"
	"github.com/branchyard/branchyard/internal/bench/trace"
)

var scale = flag.Float64("scale", 1, "the scale of BenchmarkCheckTidewater")

// echo is a cluster that holds what a model did.
type echo struct {
	Cluster
	files    []FileHash
	context  map[string]string
	counters map[string]*big.Int
	messages map[string][]string
}

func (e *echo) Files(uint64) ([][]FileHash, error)        { return [][]FileHash{e.files}, nil }
func (e *echo) Context(uint64) (map[string]string, error) { return e.context, nil }
func (e *echo) Receipts(ids []string) ([]uint64, error)   { return make([]uint64, len(ids)), nil }

func (e *echo) Counters(version uint64) (map[string]*big.Int, error) {
	if version == 0 {
		return map[string]*big.Int{}, nil
	}
	return e.counters, nil
}

func (e *echo) Messages(version uint64, mailbox string) ([]string, error) {
	if version == 0 {
		return nil, nil
	}
	return e.messages[mailbox], nil
}

// ownAnswers makes the history of a cluster that lands each run as it arrives. They are the model's own answers,
// so only the cost of checking them means anything.
func ownAnswers(source trace.Source) (*History, *echo) {
	history := &History{DurationUs: source.Header().Duration().Microseconds()}
	for run, err := range source.Runs() {
		if err == nil && run.Label != "crash" && run.Label != "hang" {
			at := 1000 * run.AtMs
			history.Records = append(history.Records, &Record{
				ID: run.ID, Ref: run.Ref, Tenant: run.Tenant, Outcome: api.Committed, ArrivalUs: at, SentUs: at, EndedUs: at + 5000,
				Attempts: 1, Fork: history.Head, Version: history.Head + 1, CPUUs: 2000, Witnessed: true,
			})
			history.Head++
		}
	}
	m := newModel(source.Header())
	for b := range fetchBatches(source, history, history.Records) {
		<-b.fetched
		m.warm(b.runs)
		for i := range b.runs {
			b.runs[i].record.Witness = m.execute(&b.runs[i]).witness
		}
	}
	paths := m.under(nil, "")
	cluster := &echo{files: make([]FileHash, len(paths)), context: m.context, counters: m.counters, messages: m.messages}
	inParallel(len(paths), func(i int, scratch *[]byte) {
		cluster.files[i].Path = paths[i]
		cluster.files[i].Hash, _ = m.find(paths[i]).summary(m.seed, scratch)
	})
	return history, cluster
}

// BenchmarkCheckTidewater checks ten minutes of tidewater: at scale 1, 2.4M runs on 2M files.
func BenchmarkCheckTidewater(b *testing.B) {
	source, err := trace.Generate(&trace.Options{Scenario: "tidewater", Scale: *scale, Duration: 10 * time.Minute})
	if err != nil {
		b.Fatal(err)
	}
	history, cluster := ownAnswers(source)
	debug.FreeOSMemory()
	before := goruntime.CPU()
	defer func() { b.ReportMetric((goruntime.CPU()-before).Seconds()/float64(b.N), "CPU-s/op") }()
	for b.Loop() {
		if verdict, err := Check(source, history, cluster); err != nil || len(verdict.Violations) > 0 {
			b.Fatal(err, verdict.Violations)
		}
	}
}
