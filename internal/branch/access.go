package branch

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/limits"
	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/policy"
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
}

// NewSettings parses a configuration. A policy that this build cannot parse merges nothing, which is safe.
func NewSettings(config *pb.Config) *Settings {
	s := &Settings{Epoch: config.Epoch, Tenants: make(map[string]*api.Tenant, len(config.Tenants))}
	if parsed, err := policy.Parse(config.Policy); err == nil {
		s.Policy = parsed
	}
	for _, tenant := range config.Tenants {
		s.Tenants[tenant.Name] = tenant
	}
	return s
}

// Mailbox returns the full name and the owner of the mailbox that a tenant calls name.
// "t" and "t/x" belong to tenant t if there is one, and any other name is one of the caller's own.
func Mailbox(config *pb.Config, tenant, name string) (fullName, owner string) {
	return mailbox(tenant, name, func(owner string) bool {
		return slices.ContainsFunc(config.Tenants, func(t *api.Tenant) bool { return t.Name == owner })
	})
}

func mailbox(tenant, name string, exists func(tenant string) bool) (fullName, owner string) {
	if owner, _, _ := strings.Cut(name, "/"); exists(owner) {
		return name, owner
	}
	return tenant + "/" + name, tenant
}

// ContextOwner returns the tenant to which a context key is private, or "" if the key is shared.
func ContextOwner(key string) string {
	if rest, private := strings.CutPrefix(key, "private/"); private {
		if owner, _, found := strings.Cut(rest, "/"); found {
			return owner
		}
	}
	return ""
}

func (b *Branch) owns(owner string) bool {
	return owner == "" || owner == b.options.Tenant.GetName() || b.options.Operator
}

func (b *Branch) forbid(verb, name string) error {
	return withErrno(fmt.Errorf("%w: tenant %s may not %s %q", ErrForbidden, b.options.Tenant.GetName(), verb, name), syscall.EACCES)
}

// under reports whether path is dir or lies beneath it.
func under(path, dir string) bool {
	rest, found := strings.CutPrefix(path, dir)
	return found && (dir == "" || rest == "" || rest[0] == '/')
}

func underAny(path string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return under(path, strings.Trim(prefix, "/")) })
}

func (b *Branch) mayWrite(path string) bool {
	prefixes := b.options.Tenant.GetWritePrefixes()
	return len(prefixes) == 0 || b.options.Operator || underAny(path, prefixes)
}

// mayRead reports whether the tenant may read path and everything under it. What it may write, it may read.
func (b *Branch) mayRead(path string) bool {
	tenant := b.options.Tenant
	return len(tenant.GetReadPrefixes()) == 0 || b.options.Operator ||
		underAny(path, tenant.ReadPrefixes) || underAny(path, tenant.WritePrefixes)
}

// maySee is mayRead, and also true of the directories on the way to what the tenant may read.
func (b *Branch) maySee(path string) bool {
	leadsTo := func(prefix string) bool { return under(strings.Trim(prefix, "/"), path) }
	return b.mayRead(path) ||
		slices.ContainsFunc(b.options.Tenant.ReadPrefixes, leadsTo) || slices.ContainsFunc(b.options.Tenant.WritePrefixes, leadsTo)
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
	case !b.maySee(path):
		return b.forbid("read", path)
	}
	return nil
}

// spend fails the branch if count more keys would pass the read quota.
func (b *Branch) spend(count int, name string) error {
	limit := b.options.MaxReads
	if limit == 0 || b.readCount+count <= limit {
		return nil
	}
	reader := "the agent"
	if b.program != nil {
		reader = fmt.Sprintf("%q", b.program())
	}
	return b.fail(withErrno(fmt.Errorf("%w: %s read %q, which passes the %d keys that one attempt of tenant %s may read",
		ErrReadQuota, reader, name, limit, b.options.Tenant.GetName()), syscall.EDQUOT))
}
