package branch

import (
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A marker is a context key under access.MarkerPrefix, where the runtime keeps facts that must commit with a run.
// It is validated like any other, and no agent or client can see it.

// Marker returns a marker's value, or "" if there is none. It uses up no quota.
func (b *Branch) Marker(key string) (string, error) {
	return call(b, nil, "get marker", key, func() (string, error) {
		if own := b.data.byName[contextKind+key]; len(own) > 0 {
			return string(own[0].Value), nil
		}
		defer b.liftQuota()()
		if err := b.read(keys.Context(key), contextKind+key); err != nil {
			return "", err
		}
		value, _, err := b.snapshot.ContextGet(b.ctx, key)
		return string(value), b.stored(err)
	})
}

// SetMarker changes a marker, or with "" removes it.
func (b *Branch) SetMarker(key, value string) error {
	return b.do(nil, "set marker", key, func() error {
		m := &pb.Mutation{Op: pb.Mutation_PUT_CONTEXT, Key: key, Value: []byte(value)}
		if value == "" {
			m.Op = pb.Mutation_DELETE_CONTEXT
		}
		b.data.cancel(contextKind+key, func(*pb.Mutation) bool { return true })
		return b.data.add(contextKind, m)
	})
}

// ReadCommitsOf makes the branch conflict with any further commit of a tenant. It uses up no quota.
func (b *Branch) ReadCommitsOf(tenant string) error {
	return b.do(nil, "list commits", tenant, func() error {
		defer b.liftQuota()()
		return b.read(keys.CommitsOf(tenant), "the commits of tenant "+tenant)
	})
}
