package bench

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/bench/fairness"
	"github.com/branchyard/branchyard/internal/bench/trace"
	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/merge/policy"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

const (
	// deletionsPerRun is how many context keys one commit of a load removes.
	deletionsPerRun = 5000
	// filesPerImport is the size of the pieces in which trees are loaded.
	filesPerImport = 20_000
)

// Load gives the cluster the trace's tenants, rules and files, and an empty context store. All parts of a team call it.
// It fails with ErrForeignData rather than touch anything that an earlier benchmark did not leave.
func (b *Bench) Load(ctx context.Context) error {
	started := time.Now()
	var last session
	for _, step := range []struct {
		everyPart bool
		do        func() error
	}{
		{false, func() (err error) {
			if last, err = lastSession(ctx, b.Client); err != nil {
				return err
			}
			return b.prepare(ctx, last)
		}},
		{true, func() error { return b.importTrees(ctx) }},
		{false, func() error {
			return b.importFiles(ctx, b.Client, loadID(last.number+1), slices.Values(b.Source.Header().Files))
		}},
	} {
		if step.everyPart || b.Leads() {
			if err := step.do(); err != nil {
				return err
			}
		}
		if err := b.assemble(ctx); err != nil {
			return err
		}
	}
	b.say("loaded %d files in %.1f s", b.Source.Header().FileCount(), time.Since(started).Seconds())
	return nil
}

// prepare does all of a load but write its files.
func (b *Bench) prepare(ctx context.Context, last session) error {
	header := b.Source.Header()
	if err := checkOwnership(ctx, b.Client, last.base); err != nil {
		return err
	}
	for _, tenant := range header.Tenants {
		if _, err := b.Client.SetTenant(ctx, &api.Tenant{Name: tenant.ID, Weight: uint32(tenant.Weight)}); err != nil {
			return fmt.Errorf("set tenant %q: %w", tenant.ID, err)
		}
	}
	if err := landed(b.Client.SetPolicy(ctx, policyText(header.Merge))); err != nil {
		return fmt.Errorf("set the merge policy: %w", err)
	}
	if b.Scenario != nil && b.Scenario.Scenario == trace.NoisyTenant && b.Capacity == (fairness.Capacity{}) {
		var err error
		if b.Capacity, err = measureCapacity(ctx, b.Client); err != nil {
			return fmt.Errorf("measure the capacity: %w", err)
		}
		b.say("the cluster has %.0f cores, and lands %.0f commits a second", b.Capacity.Cores, b.Capacity.Commits)
	}
	if err := b.clearContext(ctx); err != nil {
		return fmt.Errorf("clear the context store: %w", err)
	}
	if err := b.deleteStrays(ctx); err != nil {
		return fmt.Errorf("delete earlier files: %w", err)
	}
	b.say("loading %d files", header.FileCount())
	return nil
}

func landed(receipt *api.Receipt, err error) error {
	if err == nil && receipt.GetOutcome() != api.Committed {
		return fmt.Errorf("it was %s: %s", receipt.GetOutcome(), receipt.GetDetail())
	}
	return err
}

func policyText(merges []trace.Merge) string {
	var declarations []policy.Declaration
	for _, m := range merges {
		declaration := policy.Declaration{Path: policy.Literal(m.Path), Rule: m.Rule}
		if m.Rule == "keys" {
			declaration.Format = merge.KeyValue
		}
		declarations = append(declarations, declaration)
	}
	return policyMark + policy.Render(declarations)
}

func (b *Bench) clearContext(ctx context.Context) error {
	entries, err := b.Client.ListContext(ctx, "", nil)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(entries, deletionsPerRun) {
		spec := &api.RunSpec{Message: commitMessage}
		for _, entry := range batch {
			spec.Effects = append(spec.Effects, &api.Effect{Kind: api.Effect_KIND_CONTEXT_DELETE, Key: entry.Key})
		}
		result, err := b.Client.Run(ctx, spec)
		if err := landed(result.GetReceipt(), err); err != nil {
			return err
		}
	}
	return nil
}

// deleteStrays deletes the files that an earlier benchmark left, and that this one does not begin with.
func (b *Bench) deleteStrays(ctx context.Context) error {
	header, listed := b.Source.Header(), map[string]bool{}
	for _, file := range header.Files {
		listed[file.Path] = true
	}
	head, err := b.Client.Head(ctx)
	if err != nil {
		return err
	}
	roots, err := b.subtrees(ctx, head)
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	var strays []string
	if err := b.transfer(ctx, len(roots), 0, 1, func(ctx context.Context, c *client.Client, i int) error {
		_, err := c.Walk(ctx, &api.ExportRequest{Path: roots[i], At: &head, EntriesOnly: true}, func(path string, _ *api.File) error {
			if !listed[path] && !slices.ContainsFunc(header.Trees, func(tree trace.Tree) bool { return tree.Holds(path) }) {
				mutex.Lock()
				defer mutex.Unlock()
				strays = append(strays, strings.Clone(path))
			}
			return nil
		})
		return err
	}); err != nil || len(strays) == 0 {
		return err
	}
	result, err := b.Client.Import(ctx, &api.ImportHeader{Message: commitMessage}, func(yield func(client.File, error) bool) {
		for _, path := range strays {
			if !yield(client.File{Path: path, Delete: true}, nil) {
				return
			}
		}
	})
	return landed(result.GetReceipt(), err)
}

// importTrees imports this part's share of the generated files. A piece is whole directories, unless they are very large.
func (b *Bench) importTrees(ctx context.Context) error {
	var pieces []iter.Seq[trace.File]
	for _, tree := range b.Source.Header().Trees {
		size := cmp.Or(filesPerImport/tree.PerDir*tree.PerDir, filesPerImport)
		for first := int64(0); first < tree.Count; first += size {
			pieces = append(pieces, func(yield func(trace.File) bool) {
				for i := first; i < min(first+size, tree.Count); i++ {
					if !yield(tree.File(i)) {
						return
					}
				}
			})
		}
	}
	part, parts := b.share()
	return b.transfer(ctx, len(pieces), part, parts, func(ctx context.Context, c *client.Client, i int) error {
		return b.importFiles(ctx, c, "", pieces[i])
	})
}

func (b *Bench) importFiles(ctx context.Context, c *client.Client, id string, files iter.Seq[trace.File]) error {
	result, err := c.Import(ctx, &api.ImportHeader{Id: id, Message: commitMessage}, func(yield func(client.File, error) bool) {
		for file := range files {
			if !yield(client.File{Path: file.Path, Data: script.AppendFiller([]byte(file.Text), b.Source.Header().Seed, file.Path, file.Pad)}, nil) {
				return
			}
		}
	})
	if err := landed(result.GetReceipt(), err); err != nil {
		return fmt.Errorf("import the initial files: %w", err)
	}
	return nil
}
