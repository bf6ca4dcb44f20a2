package checker

import (
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/trace"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

// Runs execute one at a time, but most of the work is not in that. So they come in batches: later batches are fetched
// from the trace meanwhile, and before a batch executes, all cores look up and hash what it will read.
const (
	batchRuns     = 1024
	batchesAhead  = 4
	touchedAtOnce = 16
)

// prepared is a run that is ready to execute.
type prepared struct {
	record *Record
	run    *trace.Run
	// usesDigest and usesSum say whether any step names the variable.
	usesDigest, usesSum bool
	// mayPassQuota says that what it reads has to be counted.
	mayPassQuota bool
	// found has, for each step, the file that was at its path before the batch, or nil.
	found []*file
}

type batch struct {
	runs    []prepared
	err     error
	fetched chan struct{}
}

// fetchBatches delivers records' runs in order. The caller drains the channel.
func fetchBatches(source trace.Source, history *History, records []*Record) <-chan *batch {
	batches := make(chan *batch, batchesAhead)
	go func() {
		defer close(batches)
		for some := range slices.Chunk(records, batchRuns) {
			b := &batch{runs: make([]prepared, len(some)), fetched: make(chan struct{})}
			batches <- b
			go func() {
				defer close(b.fetched)
				for i := 0; i < len(some) && b.err == nil; i++ {
					b.err = b.runs[i].fetch(source, history, some[i])
				}
			}()
		}
	}()
	return batches
}

func (p *prepared) fetch(source trace.Source, history *History, record *Record) (err error) {
	if p.run, err = source.Fetch(record.Ref); err != nil {
		return err
	}
	quota, limited := history.ReadQuota[record.Tenant]
	p.record, p.found = record, make([]*file, len(p.run.Steps))
	p.mayPassQuota = len(p.run.Steps) > quota || record.Reason == api.ReasonReadQuota
	for i := range p.run.Steps {
		step := &p.run.Steps[i]
		if paths := step.RetryPaths(); paths != nil && record.Attempts > 1 && !record.KeepsWork {
			step.Path = paths[min(int(record.Attempts)-1, len(paths))-1]
		}
		p.mayPassQuota = p.mayPassQuota || step.Op == script.Scan
		for _, field := range [...]string{step.Path, step.Name, step.Text} {
			if strings.IndexByte(field, '{') >= 0 {
				p.usesDigest, p.usesSum = p.usesDigest || strings.Contains(field, "{digest}"), p.usesSum || strings.Contains(field, "{sum}")
			}
		}
	}
	p.mayPassQuota = p.mayPassQuota && limited
	return nil
}

// warm changes nothing in the model but its caches, so what the runs then see does not depend on it.
func (m *model) warm(runs []prepared) {
	inParallel(len(runs), func(i int, scratch *[]byte) {
		p := &runs[i]
		for j := range p.run.Steps {
			switch step := &p.run.Steps[j]; step.Op {
			case script.Read, script.Add:
				if p.found[j] = m.find(step.Path); p.found[j] != nil && p.found[j].pad > 0 {
					p.found[j].summary(m.seed, scratch)
				}
			case script.List:
				m.dirs[asDirectory(step.Path)].summary()
			}
		}
	})
}

// touch brings what some runs will use into this core's cache. Here the misses overlap, and while executing they would not.
func touch(runs []prepared) {
	var sum int64
	for i := range runs {
		p := &runs[i]
		sum += p.record.OwnUs + int64(p.record.Version+p.record.Witness)
		for j, f := range p.found {
			if sum += p.run.Steps[j].Number; f != nil {
				sum += int64(f.pad) + int64(len(f.head))
			}
		}
	}
	runtime.KeepAlive(sum)
}

// inParallel calls visit for each index below count, on all cores. Each core has its own scratch space.
func inParallel(count int, visit func(i int, scratch *[]byte)) {
	const stride = 8
	var next atomic.Int64
	var cores sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), (count+stride-1)/stride) {
		cores.Go(func() {
			scratch := scratches.Get().(*[]byte)
			defer scratches.Put(scratch)
			for end := int(next.Add(stride)); end-stride < count; end = int(next.Add(stride)) {
				for i := end - stride; i < min(end, count); i++ {
					visit(i, scratch)
				}
			}
		})
	}
	cores.Wait()
}

var scratches = sync.Pool{New: func() any { return new([]byte) }}
