package branch

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/merge/policy"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// ErrForbidden marks a request for something outside the tenant's permissions.
var ErrForbidden = errors.New("forbidden")

// ErrReadQuota marks the read that passed the tenant's quota.
var ErrReadQuota = errors.New("over the read quota")

// Settings is a configuration in the form that branches use. It is immutable.
type Settings struct {
	Epoch   uint64
	Policy  *policy.Policy
	Tenants map[string]*api.Tenant
	// PolicyVersion is the commit that set the policy, and PolicyText what it was set to.
	PolicyVersion uint64
	PolicyText    string
	// Collects says that `retain` is set.
	Collects bool
	Images   []*api.Image
}

// NewSettings parses a configuration. A policy that this build cannot parse merges nothing, which is safe.
func NewSettings(config *pb.Config) *Settings {
	s := &Settings{Epoch: config.Epoch, Tenants: make(map[string]*api.Tenant, len(config.Tenants)), PolicyText: config.Policy}
	s.PolicyVersion, s.Images, s.Collects = config.PolicyVersion, config.Images, config.KeepVersions > 0
	if parsed, err := policy.Parse(config.Policy); err == nil {
		s.Policy = parsed
	}
	for _, tenant := range config.Tenants {
		s.Tenants[tenant.Name] = tenant
	}
	return s
}

func (b *Branch) forbid(verb, name string) error {
	return withErrno(fmt.Errorf("%w: tenant %s may not %s %q", ErrForbidden, b.options.Tenant.GetName(), verb, name), syscall.EACCES)
}

// checkPath accepts the root, and any workspace path that the tenant may see.
func (b *Branch) checkPath(path string) error {
	if path == "" {
		return nil
	}
	switch err := limits.CheckPath(path); {
	case errors.Is(err, limits.ErrExceeded):
		return withErrno(err, syscall.ENAMETOOLONG)
	case err != nil:
		return withErrno(err, syscall.EINVAL)
	case !b.rules.CanSee(path):
		return b.forbid("read", path)
	}
	return nil
}

func (b *Branch) canSpend(count int) bool {
	return b.options.MaxReads == 0 || b.readCount+count <= b.options.MaxReads
}

// liftQuota lets the branch read without a quota until restore is called. What it read meanwhile uses none up.
func (b *Branch) liftQuota() (restore func()) {
	quota, before := b.options.MaxReads, b.readCount
	b.options.MaxReads = 0
	return func() {
		if quota > 0 {
			b.options.MaxReads = quota + max(0, b.readCount-before)
		}
	}
}

// RaiseQuota lets the branch read more keys.
func (b *Branch) RaiseQuota(more int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.options.MaxReads > 0 {
		b.options.MaxReads += more
	}
}

// spend fails the branch if count more keys would pass the read quota.
func (b *Branch) spend(count int, name string) error {
	if b.canSpend(count) {
		return nil
	}
	return b.passQuota(name)
}

func (b *Branch) passQuota(name string) error {
	reader := "the agent"
	if b.program != nil {
		reader = fmt.Sprintf("%q", b.program())
	}
	return b.fail(withErrno(fmt.Errorf("%w: %s read %q, which passes the %d keys that one run of tenant %s may read",
		ErrReadQuota, reader, name, b.options.MaxReads, b.options.Tenant.GetName()), syscall.EDQUOT))
}
