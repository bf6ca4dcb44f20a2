package gateway

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/merge/policy"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

// Imports that need a check
//
// A check must pass on what lands, and a gateway has no sandbox. So if the policy or the tenant has a check, it reads an
// import before it has the run accepted. One that needs a check goes to a worker, as an apply that carries its changes.
// Any other goes on at the gateway, which never makes such a change itself.

// An import that needs a check has at most this many bytes of changed files, and a commit's number of them.
const checkedImportBytes = 128 << 20

// A readAhead is the part of an import that was read before its acceptance.
type readAhead struct {
	rules access.Rules
	// base is the version that the import was compared with, by its client or here.
	base *uint64
	// parts has the files that differ from the base, and mutations their changes, with no content.
	parts     [][]*uploaded
	mutations []*pb.Mutation
	bytes     uint64
	unchanged uint64
	fileReads []string // quoted
	// unexpected has the files that are not as the client expects, which the gateway's own run reports as conflicts.
	unexpected []string
	needsCheck bool
}

func (r *readAhead) discard() { discard(slices.Concat(r.parts...)) }

// checkFor says why a change to a file needs a check, or returns "".
func checkFor(path string, rules *policy.Policy, rights access.Rules) string {
	switch {
	case hasRequiredCheck(rights):
		return fmt.Sprintf("the tenant %q has a required check", rights.Tenant.Name)
	case rules.Lookup(path).Check != "":
		return fmt.Sprintf("the import changes %q, whose rule has a check", path)
	}
	return ""
}

func hasRequiredCheck(rights access.Rules) bool {
	_, required := rights.Checks(nil)
	return len(required) > 0
}

func uncheckable(why string) error {
	return fmt.Errorf("%w: %s, so the import may change at most %d files of %d MiB in all; "+
		"import it in parts, or try again if the policy has just changed", limits.ErrExceeded, why, limits.CommitPaths, checkedImportBytes>>20)
}

// readAhead reads as much of an import as could go to a worker, if it may need a check. The caller discards the result.
func (g *gateway) readAhead(ctx context.Context, who *caller, header *api.ImportHeader, source *upload, reviews *reviewed) (*readAhead, error) {
	early := &readAhead{rules: source.rules, base: header.Base, fileReads: header.FileReads}
	rules, err := policy.Parse(who.roster.config.Policy)
	required := func() bool { return hasRequiredCheck(source.rules) || reviews.applies != "" }
	if err != nil || !required() && !rules.HasChecks() || len(header.Conflicts) > 0 || reviews.refusal != nil {
		return early, err
	}
	base, err := g.viewAt(ctx, header.Base)
	if err != nil {
		return early, err
	}
	early.base = new(base.Version)
	source.hold = func(quoted []string) error {
		early.fileReads = append(early.fileReads, quoted...)
		return nil
	}
	for last := false; !last; {
		var files []*uploaded
		if files, last, err = source.part(); err == nil {
			err = early.compare(ctx, g.stores.At(source.rules.Tenant.Name, *early.base), files, header.Base == nil)
		}
		if err != nil {
			discard(files)
			return early, err
		}
		if err := reviews.confine(early.mutations); err != nil {
			return early, err
		}
		source.allAhead = last
		if len(early.unexpected) > 0 || early.bytes > checkedImportBytes || len(early.mutations) > limits.CommitPaths {
			if reviews.applies != "" {
				return early, uncheckable("the revision has the review of run " + reviews.applies)
			}
			return early, nil
		}
	}
	early.needsCheck = required() || slices.ContainsFunc(early.mutations, func(m *pb.Mutation) bool { return checkFor(m.Key, rules, source.rules) != "" })
	return early, nil
}

// compare keeps those of some files that differ from the base. If the import says what each path holds, it depends on the rest.
func (r *readAhead) compare(ctx context.Context, base storeclient.Snapshot, files []*uploaded, absolute bool) error {
	paths := make([]string, len(files))
	for n, file := range files {
		paths[n] = file.path
	}
	found, err := lookup(ctx, base, paths, false)
	if err != nil {
		return err
	}
	var changed []*uploaded
	for n, file := range files {
		var oldHash []byte
		if found[n].GetKind() == pb.Entry_FILE {
			if oldHash, err = hashOf(ctx, base, file.path, found[n]); err != nil {
				return err
			}
		}
		if m := mutationOf(file, found[n], oldHash, 0); m != nil {
			changed, r.mutations = append(changed, file), append(r.mutations, m)
			r.bytes += file.size + uint64(len(file.path))
			if file.expect != nil && !bytes.Equal(file.expect, oldHash) && len(r.unexpected) < namedConflicts {
				r.unexpected = append(r.unexpected, file.path)
			}
			if !m.Creates && (!file.merge || file.expect != nil) { // a worker would merge any file that has a rule
				r.fileReads = append(r.fileReads, api.QuotePath(file.path))
			}
			continue
		}
		discard(files[n : n+1])
		r.unchanged++
		if absolute {
			r.fileReads = append(r.fileReads, api.QuotePath(file.path))
		}
	}
	r.parts = append(r.parts, changed)
	return nil
}

// encode returns the import as a pb.Kept.
func (r *readAhead) encode(header *api.ImportHeader, values []*pb.Mutation, reviews *reviewed) (_ []byte, err error) {
	for n, file := range slices.Concat(r.parts...) {
		if file.spool != nil {
			file.data = make([]byte, file.size)
			if _, err := file.spool.ReadAt(file.data, 0); err != nil {
				return nil, err
			}
		}
		if !file.delete {
			r.mutations[n].Body.Inline = file.data
		}
	}
	kept := &pb.Kept{Fork: *r.base, Mutations: slices.Concat(r.mutations, values), OwnMailboxes: reviews.ownMailboxes, Author: authorIn(header.Message)}
	if kept.FileReads, err = readablePaths(r.fileReads, r.rules); err != nil {
		return nil, err
	}
	for _, quoted := range header.ContextReads {
		prefix, err := api.UnquotePath(quoted)
		if err != nil {
			return nil, invalid("%v", err)
		}
		kept.ContextReads = append(kept.ContextReads, prefix)
	}
	return kept.MarshalVT()
}

// importOnWorker executes an import that needs a check, and has been read whole.
func (g *gateway) importOnWorker(
	ctx context.Context, who *caller, id string, header *api.ImportHeader, values []*pb.Mutation, early *readAhead, reviews *reviewed,
) (*api.ImportResult, error) {
	values, err := keepHistoryWhole(ctx, g.stores.At(early.rules.Tenant.Name, *early.base), values)
	if err != nil {
		return nil, err
	}
	encoded, err := early.encode(header, values, reviews)
	if err != nil {
		return nil, err
	}
	spec := &api.RunSpec{Id: id, Tenant: early.rules.Tenant.Name, Message: header.Message, Apply: &api.Apply{Run: id}}
	if early.rules.Operator && reviews.applies != "" { // admitted as its apply is
		spec.Tenant, spec.Apply.Run = "", reviews.applies
	}
	e, err := g.admit(who, &api.RunRequest{Spec: spec})
	if err != nil {
		return nil, err
	}
	spec.Apply = &api.Apply{Run: reviews.applies, Imported: encoded} // which no client may send
	e.Request.Operator, e.Request.Reviewed = early.rules.Operator, early.rules.Operator
	e.Kind = summary.KindOfSpec(spec).For(header.Tenant)
	ended, err := e.run(ctx)
	if err != nil {
		return nil, err
	}
	result := &api.ImportResult{Receipt: ended.Receipt, Unchanged: early.unchanged}
	if ended.Receipt.GetOutcome() != api.Committed {
		return result, nil
	}
	return result, afterAcceptance(g.recount(ctx, result))
}
