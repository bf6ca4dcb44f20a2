package schedule

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A batch is closed at either of these. With one more run of the largest size, it still fits a context value.
const (
	batchRuns  = 1024
	batchBytes = 256 << 10
)

// A Batch is some runs, as they are stored.
type Batch struct {
	Index *pb.QueueIndex
	Specs *pb.QueueSpecs
}

// A Plan is the runs that a file would add to a campaign.
type Plan struct {
	// Lines are the new ones.
	Lines []Line
	first int32
	after [][]int32
}

// Number returns the number of the run whose first try has an id.
func (c *Campaign) Number(id string) (int32, bool) {
	number, found := c.numbers[id]
	return number, found
}

// MayBeDry returns the run whose first try has an id, unless it is known to be no dry run. Release 0.4 marked none so.
func (c *Campaign) MayBeDry(id string) (Run, bool) {
	number, found := c.numbers[id]
	if !found {
		return Run{}, false
	}
	run := c.run(number)
	return run, !c.batches[run.Batch].mustCommit
}

// NewPlan checks some lines against each other, and against a campaign that has count runs, whose numbers known gives.
// It takes over lines. An error is a LineError.
func NewPlan(lines []Line, count int, known func(id string) (int32, bool)) (*Plan, error) {
	type place struct{ line, number int32 }
	p := &Plan{first: int32(count), Lines: lines[:0]}
	places := make(map[string]place, len(lines))
	for _, line := range lines {
		if earlier, twice := places[line.ID]; twice {
			return nil, LineError{line.Number, fmt.Errorf("line %d has the id %q too", earlier.line, line.ID)}
		}
		number, old := known(line.ID)
		if !old {
			number, p.Lines = p.first+int32(len(p.Lines)), append(p.Lines, line)
		}
		places[line.ID] = place{int32(line.Number), number}
	}
	p.after = make([][]int32, len(p.Lines))
	for i, line := range p.Lines {
		for _, id := range line.After {
			at, found := places[id]
			if !found {
				at.number, found = known(id)
			}
			if !found {
				return nil, LineError{line.Number, fmt.Errorf("it waits for %q, which is not in the campaign", id)}
			}
			p.after[i] = append(p.after[i], at.number)
		}
	}
	return p, p.findCycle()
}

// findCycle searches depth first. Only new runs can be in a cycle, since no old one waits for them.
func (p *Plan) findCycle() error {
	const unseen, onPath, finished = 0, 1, 2
	states, followed := make([]uint8, len(p.Lines)), make([]int32, len(p.Lines))
	var path []int32
	for root := range int32(len(p.Lines)) {
		if states[root] == unseen {
			path, states[root] = append(path, root), onPath
		}
		for len(path) > 0 {
			at := path[len(path)-1]
			if int(followed[at]) == len(p.after[at]) {
				path, states[at] = path[:len(path)-1], finished
				continue
			}
			next := p.after[at][followed[at]] - p.first
			followed[at]++
			switch {
			case next < 0:
			case states[next] == onPath:
				return p.cycleError(path[slices.Index(path, next):])
			case states[next] == unseen:
				path, states[next] = append(path, next), onPath
			}
		}
	}
	return nil
}

func (p *Plan) cycleError(cycle []int32) error {
	const shown = 8
	var steps []string
	for _, at := range cycle[:min(len(cycle), shown)] {
		steps = append(steps, fmt.Sprintf("%q (line %d)", p.Lines[at].ID, p.Lines[at].Number))
	}
	if len(cycle) > shown {
		steps = append(steps, fmt.Sprintf("%d more", len(cycle)-shown))
	}
	first := p.Lines[cycle[0]]
	return LineError{
		first.Number,
		fmt.Errorf("runs wait in a cycle: %s after %q", strings.Join(steps, " after "), first.ID),
	}
}

// Batches returns the plan's runs, with the defaults that they share.
func (p *Plan) Batches(defaults *api.RunSpec, now time.Time) (batches []Batch) {
	var last Batch
	size := 0
	for i, line := range p.Lines {
		if i == 0 || len(last.Index.Ids) == batchRuns || size >= batchBytes {
			index := &pb.QueueIndex{UnixNs: now.UnixNano(), MustCommit: defaults != nil && !defaults.DryRun}
			last, size = Batch{index, &pb.QueueSpecs{Defaults: defaults}}, 0
			batches = append(batches, last)
		}
		last.Index.Ids = append(last.Index.Ids, line.ID)
		last.Index.AfterCounts = append(last.Index.AfterCounts, uint32(len(p.after[i])))
		for _, number := range p.after[i] {
			last.Index.After = append(last.Index.After, uint32(number))
		}
		last.Specs.Runs = append(last.Specs.Runs, line.Spec)
		size += len(line.ID) + len(line.Spec) + 4*len(line.After)
	}
	return batches
}

// Spec returns what a run asks for. It is the same each time, as a restart needs.
func Spec(specs *pb.QueueSpecs, run Run) (*api.RunSpec, error) {
	if run.Offset >= len(specs.Runs) {
		return nil, fmt.Errorf("the campaign of run %s has been removed", run.ID)
	}
	spec := specs.Defaults.CloneVT()
	if spec == nil {
		spec = &api.RunSpec{}
	}
	shared := len(spec.Env)
	if err := spec.UnmarshalVT(specs.Runs[run.Offset]); err != nil {
		return nil, err
	}
	if own := spec.Env[shared:]; shared > 0 && len(own) > 0 {
		names := map[string]bool{}
		for _, pair := range own {
			names[variableName(pair)] = true
		}
		kept := slices.DeleteFunc(
			slices.Clone(spec.Env[:shared]),
			func(pair string) bool { return names[variableName(pair)] },
		)
		spec.Env = slices.Concat(kept, own)
	}
	spec.Id = run.ID
	return spec, nil
}

func variableName(pair string) string {
	name, _, _ := strings.Cut(pair, "=")
	return name
}
