package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"iter"
	"maps"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/githistory"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// contextKind starts the name of a context key in a conflict.
const contextKind = "context:"

// contextMutations checks the context keys that an import changes.
func contextMutations(entries []*api.ContextEntry, rules access.Rules) (mutations []*pb.Mutation, err error) {
	given := map[string]bool{}
	for _, entry := range entries {
		key, err := api.UnquotePath(entry.GetKey())
		switch {
		case err != nil || key == "" || given[key]:
			return nil, invalid("the context key %q is empty, badly quoted or given twice", entry.GetKey())
		case !rules.CanImportContext(key) && !strings.HasPrefix(key, access.GitHistory): // see admitHistory
			return nil, denied("the tenant %q may not change the context key %q", rules.Tenant.Name, key)
		}
		if err := cmp.Or(limits.Check("a key's length", int64(len(key)), limits.KeyLength), limits.Check("a value's size", int64(len(entry.Value)), limits.ValueSize)); err != nil {
			return nil, err
		}
		m := &pb.Mutation{Op: pb.Mutation_PUT_CONTEXT, Key: key, Value: entry.Value}
		if len(m.Value) == 0 {
			m.Op = pb.Mutation_DELETE_CONTEXT
		}
		mutations, given[key] = append(mutations, m), true
	}
	return mutations, nil
}

// holdContext keeps an import's context changes for its commit, and makes that depend on the keys that its client has read.
func (i *importer) holdContext(ctx context.Context, values []*pb.Mutation, header *api.ImportHeader, rules access.Rules) (err error) {
	i.held.mutations = values
	for _, quoted := range header.ContextReads {
		prefix, err := contextPrefix(quoted, rules)
		if err != nil {
			return err
		}
		if i.reads = append(i.reads, keys.ContextRange(prefix)); i.seen == nil {
			continue
		}
		seen, errSeen := contextValues(ctx, *i.seen, prefix, rules)
		present, errPresent := contextValues(ctx, i.base, prefix, rules)
		if err := cmp.Or(errSeen, errPresent); err != nil {
			return err
		}
		if !maps.EqualFunc(seen, present, bytes.Equal) {
			return conflicted{[]*api.Conflict{{Path: api.QuotePath(contextKind + prefix + "*"), Attempt: 1}}}
		}
	}
	if !header.Restore { // a backup is restored as it is
		i.held.mutations, err = keepHistoryWhole(ctx, i.base, values)
	}
	return err
}

// contextPrefix checks a prefix on whose keys an import depends.
func contextPrefix(quoted string, rules access.Rules) (string, error) {
	prefix, err := api.UnquotePath(quoted)
	if err != nil {
		return "", invalid("%v", err)
	}
	if strings.HasPrefix(prefix, "private/") && !mayDependOn(prefix, rules) {
		return "", denied("the tenant %q may not read the context keys under %q", rules.Tenant.Name, prefix)
	}
	return prefix, nil
}

func mayDependOn(key string, rules access.Rules) bool {
	return rules.CanAskContext(key) || key == githistory.ManifestKey
}

func contextValues(ctx context.Context, at storeclient.Snapshot, prefix string, rules access.Rules) (map[string][]byte, error) {
	values := map[string][]byte{}
	entries := func(ctx context.Context) iter.Seq2[*pb.Entry, error] {
		return at.Keys(ctx, pb.Space_CONTEXT, prefix, "", true)
	}
	return values, patientlyEach(ctx, entries, func(entry *pb.Entry) error {
		if mayDependOn(entry.Name, rules) {
			sum := sha256.Sum256(entry.Content)
			values[entry.Name] = sum[:]
		}
		return nil
	})
}
