package bench

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/merge"
	"github.com/branchyard/branchyard/internal/policy"
	"github.com/branchyard/branchyard/internal/script"
	"github.com/branchyard/branchyard/internal/trace"
)

// deletionsPerRun is how many context keys one commit of a load removes.
const deletionsPerRun = 5000

// Load gives the cluster the trace's tenants, rules and files, and an empty context store.
// It fails with ErrForeignData rather than touch anything that an earlier benchmark did not leave.
func (b *Bench) Load(ctx context.Context) error {
	started, header := time.Now(), b.Source.Header()
	last, err := lastSession(ctx, b.Client)
	if err != nil {
		return err
	}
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
	if err := b.clearContext(ctx); err != nil {
		return fmt.Errorf("clear the context store: %w", err)
	}
	present, err := b.presentFiles(ctx)
	if err != nil {
		return fmt.Errorf("list the workspace: %w", err)
	}
	b.say("loading %d files", header.FileCount())
	result, err := b.Client.Import(ctx, &api.ImportHeader{Id: loadID(last.number + 1), Message: commitMessage}, changes(header, present))
	if err := landed(result.GetReceipt(), err); err != nil {
		return fmt.Errorf("import the initial files: %w", err)
	}
	b.say("loaded in %.1f s: %d files written, %d deleted", time.Since(started).Seconds(), result.Written, result.Deleted)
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

// presentFiles returns the SHA-256 of each file that an earlier benchmark left.
func (b *Bench) presentFiles(ctx context.Context) (map[string]string, error) {
	present := map[string]string{}
	_, err := b.Client.Walk(ctx, &api.ExportRequest{EntriesOnly: true}, func(path string, file *api.File) error {
		present[path] = string(file.Entry.Sha256)
		return nil
	})
	return present, err
}

// changes yields what turns the present files into a header's.
func changes(header *trace.Header, present map[string]string) iter.Seq2[client.File, error] {
	wanted := make(map[string]bool, len(present))
	for file := range header.InitialFiles() {
		if _, ok := present[file.Path]; ok {
			wanted[file.Path] = true
		}
	}
	return func(yield func(client.File, error) bool) {
		for path := range present {
			if !wanted[path] && !yield(client.File{Path: path, Delete: true}, nil) {
				return
			}
		}
		for file := range header.InitialFiles() {
			content := script.AppendFiller([]byte(file.Text), header.Seed, file.Path, file.Pad)
			if hash, ok := present[file.Path]; ok {
				if sum := sha256.Sum256(content); hash == string(sum[:]) {
					continue
				}
			}
			if !yield(client.File{Path: file.Path, Data: content}, nil) {
				return
			}
		}
	}
}
