package gateway

import (
	"cmp"
	"context"
	"iter"
	"path"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// maxChanges is how many changes are listed with one commit, and maxChangeValue how much of a value.
const maxChanges, maxChangeValue = 5000, 1 << 10

// commits visits, in order, the commits from first to last that changed anything within path.
func (g *gateway) commits(ctx context.Context, who *caller, first, last uint64, path string, visit func(*api.Commit) error) error {
	for end, err := range g.stores.At(who.tenant, last).History(ctx, first, false) {
		if err != nil {
			return err
		}
		if end.Receipt.Bookkeeping {
			continue
		}
		commit, err := g.describe(ctx, who, end, path, false)
		if err == nil && (path == "" || len(commit.Changes) > 0) {
			err = visit(commit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// describe lists what the caller may see of a commit's changes: those within path, or with no path all of them.
func (g *gateway) describe(ctx context.Context, who *caller, end *pb.End, path string, values bool) (*api.Commit, error) {
	var changes []*api.Change
	if end.Commit.Policy != nil && path == "" {
		changes = append(changes, &api.Change{Kind: "policy"})
	}
	for m, err := range g.stores.Mutations(ctx, who.tenant, end) {
		if err != nil {
			return nil, err
		}
		kind := changeKind(who, end.Receipt.Owner(), m)
		if kind == "" || path != "" && (m.Op > pb.Mutation_DELETE_FILE || !access.Within(m.Key, path)) {
			continue
		}
		change := &api.Change{Kind: kind, Key: api.QuotePath(m.Key), Mode: m.Mode, Amount: m.Amount}
		if values && (m.Op == pb.Mutation_PUT_CONTEXT || m.Op == pb.Mutation_SEND) {
			change.Value, change.ValueSize = m.Value[:min(len(m.Value), maxChangeValue)], uint64(len(m.Value))
		}
		if changes = append(changes, change); len(changes) > maxChanges {
			break
		}
	}
	if path != "" {
		slices.SortFunc(changes, byKey)
	}
	return publicCommit(who, end, changes), nil
}

// maxChangeBytes bounds the changes that one commit lists, so that any commit fits in a page.
const maxChangeBytes = 8 << 20

func byKey(a, b *api.Change) int { return cmp.Compare(a.Key, b.Key) }

func publicCommit(who *caller, end *pb.End, changes []*api.Change) *api.Commit {
	receipt := end.Receipt
	shown := 0
	for size := 0; shown < min(len(changes), maxChanges) && size < maxChangeBytes; shown++ {
		size += changes[shown].SizeVT()
	}
	commit := &api.Commit{
		Version: end.Commit.Version, Run: receipt.Id, Tenant: receipt.Tenant, UnixNs: receipt.EndedUnixNs, Hash: end.Commit.Hash,
		Changes: changes[:shown], ChangesOmitted: shown < len(changes), CheckedVersion: receipt.CheckedVersion,
	}
	if who.owns(receipt.Owner()) || len(changes) > 0 {
		commit.Message, commit.Author = receipt.Message, receipt.Author
	}
	return commit
}

// changeKind names a mutation, or returns "" if the caller is not to be told of it.
func changeKind(who *caller, author string, m *pb.Mutation) string {
	visible, kind := true, ""
	switch m.Op {
	case pb.Mutation_PUT_FILE:
		if visible, kind = who.rules.CanRead(m.Key), "modify"; m.Creates {
			kind = "add"
		}
	case pb.Mutation_EDIT_FILE:
		visible, kind = who.rules.CanRead(m.Key), "merge"
	case pb.Mutation_DELETE_FILE:
		visible, kind = who.rules.CanRead(m.Key), "delete"
	case pb.Mutation_PUT_CONTEXT:
		visible, kind = who.rules.SeesContextChange(m.Key), "context_put"
	case pb.Mutation_DELETE_CONTEXT:
		visible, kind = who.rules.SeesContextChange(m.Key), "context_delete"
	case pb.Mutation_ADD_COUNTER:
		kind = "counter_add"
	case pb.Mutation_SEND:
		visible, kind = who.seesKey(pb.Space_MAILBOXES, m.Key) || who.owns(author), "send"
	case pb.Mutation_RECEIVE:
		visible, kind = who.seesKey(pb.Space_MAILBOXES, m.Key), "receive"
	}
	if !visible {
		return ""
	}
	return kind
}

// A changedFile is the little that is kept of a mutation, since an import has millions.
type changedFile struct {
	path    string
	deleted bool
	edit    *pb.Edit
	// note is set if this is no file, but the change of a git note.
	note *pb.Mutation
}

// rankForGit puts notes first, and then the files that say how git stores the others.
func (f changedFile) rankForGit() int {
	switch {
	case f.note != nil:
		return 0
	case path.Base(f.path) == ".gitattributes":
		return 1
	}
	return 2
}

// changedFiles returns those of a commit's files that the caller may read, sorted by path, and whether it has others.
// With forGit it adds the git notes, and sorts by rankForGit first.
func (g *gateway) changedFiles(ctx context.Context, who *caller, end *pb.End, forGit bool) (files []changedFile, others bool, err error) {
	mutations := func(ctx context.Context) iter.Seq2[*pb.Mutation, error] {
		return g.stores.Mutations(ctx, who.tenant, end)
	}
	err = patientlyEach(ctx, mutations, func(m *pb.Mutation) error {
		switch isFile := m.Op <= pb.Mutation_DELETE_FILE; {
		case isFile && who.rules.CanRead(m.Key):
			files = append(files, changedFile{path: m.Key, deleted: m.Op == pb.Mutation_DELETE_FILE, edit: m.Edit})
		case isFile:
			others = true
		case forGit && (m.Op == pb.Mutation_PUT_CONTEXT || m.Op == pb.Mutation_DELETE_CONTEXT):
			if _, isNote := access.GitNotePath(m.Key); isNote && who.rules.CanUseContext(m.Key) {
				shown := &pb.Mutation{Op: m.Op, Key: m.Key, Value: who.rules.ShownContext(m.Key, m.Value)}
				files = append(files, changedFile{path: m.Key, note: shown})
			}
		}
		return nil
	})
	slices.SortFunc(files, func(a, b changedFile) int {
		if forGit && a.rankForGit() != b.rankForGit() {
			return a.rankForGit() - b.rankForGit()
		}
		return cmp.Compare(a.path, b.path)
	})
	return files, others, err
}
