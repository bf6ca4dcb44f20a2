package checker

import (
	"runtime"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/internal/bench/trace"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

// neighbourhood is how many successive records are compared for files in common.
const neighbourhood = 4096

// markContended gives each run the unmergeable file that it and most of its neighbours rewrite, if they have any in common.
func markContended(source trace.Source, records []*Record) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for neighbours := range slices.Chunk(records, neighbourhood) {
		group.Go(func() error {
			files, writers := make([][]uint64, len(neighbours)), make(map[uint64]int, 2*len(neighbours))
			for i, r := range neighbours {
				run, err := source.Fetch(r.Ref)
				if err != nil {
					return err
				}
				files[i] = rewritten(source.Header(), run.Steps)
				for _, file := range files[i] {
					writers[file]++
				}
			}
			for i, r := range neighbours {
				most := 1
				for _, file := range files[i] {
					if writers[file] > most {
						r.File, most = file, writers[file]
					}
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// rewritten returns the hashes of the paths that steps change in a way that depends on their content, and that no rule merges.
func rewritten(header *trace.Header, steps []script.Step) (files []uint64) {
	for i, step := range steps {
		wasRead := func(earlier script.Step) bool { return earlier.Op == script.Read && earlier.Path == step.Path }
		rewrites := step.Op == script.Add || step.Op == script.Write && slices.ContainsFunc(steps[:i], wasRead) ||
			isTypedEdit(step.Op) && header.RuleOf(step.Path) == ""
		if rewrites && !strings.Contains(step.Path, "{") {
			files = append(files, xxhash.Sum64String(step.Path)|1)
		}
	}
	slices.Sort(files)
	return slices.Compact(files)
}
