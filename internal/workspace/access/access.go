// Package access says what a tenant may read and write.
package access

import (
	"slices"
	"strings"

	"github.com/branchyard/branchyard/api"
)

// Rules are one tenant's permissions. None binds the operator.
type Rules struct {
	Tenant   *api.Tenant
	Operator bool
	// OwnsGitDir is set in a branch whose .git is all its own scratch.
	OwnsGitDir bool
}

// Within reports whether path is dir or lies beneath it. The root is "".
func Within(path, dir string) bool {
	rest, found := strings.CutPrefix(path, dir)
	return found && (dir == "" || rest == "" || rest[0] == '/')
}

func withinAny(path string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return Within(path, strings.Trim(prefix, "/")) })
}

// CanWrite reports whether the tenant may change path.
func (r Rules) CanWrite(path string) bool {
	prefixes := r.Tenant.GetWritePrefixes()
	return len(prefixes) == 0 || r.Operator || withinAny(path, prefixes)
}

// CanRead reports whether the tenant may read path and everything under it, as it may under its write prefixes.
func (r Rules) CanRead(path string) bool {
	return len(r.Tenant.GetReadPrefixes()) == 0 || r.Operator || r.OwnsGitDir && Within(path, ".git") || IsPartial(path) ||
		withinAny(path, r.Tenant.ReadPrefixes) || withinAny(path, r.Tenant.WritePrefixes)
}

// CanSee is CanRead, and also true of the directories on the way to what the tenant may read.
func (r Rules) CanSee(path string) bool {
	leadsTo := func(prefix string) bool { return Within(strings.Trim(prefix, "/"), path) }
	return r.CanRead(path) || slices.ContainsFunc(r.Tenant.ReadPrefixes, leadsTo) || slices.ContainsFunc(r.Tenant.WritePrefixes, leadsTo)
}

// MarkerPrefix begins the context keys that are the runtime's own. No tenant can have this name.
const MarkerPrefix = "private/(branchyard)/"

// Origins is the context key in which a restore says which clusters the workspace has been in.
const Origins = MarkerPrefix + "origins"

// CanAskContext is CanUseContext for a key that a client asks for by name. Anyone may ask for the origins.
func (r Rules) CanAskContext(key string) bool {
	return key == Origins || r.CanUseContext(key) || strings.HasPrefix(key, GitHistory) && r.Operator
}

// CanUseContext reports whether a context key is shared, or else under "private/<this tenant>/".
// A git note is for those who can see the path that it is about. One that tells of every file needs more.
func (r Rules) CanUseContext(key string) bool {
	if strings.HasPrefix(key, GitRestored) {
		return r.CanRead("")
	} else if path, isNote := GitNotePath(key); isNote {
		return r.CanSee(path)
	}
	if strings.HasPrefix(key, MarkerPrefix) {
		return false
	}
	rest, private := strings.CutPrefix(key, "private/")
	owner, _, owned := strings.Cut(rest, "/")
	return !private || !owned || owner == "" || r.Operator || owner == r.Tenant.GetName()
}

// Mailbox returns the full name of the mailbox that the tenant calls name, and whether it may read it.
//
// "t" and "t/x" belong to tenant t, unless there is none or this tenant had such a mailbox before t was made.
// "tenant:t" and "tenant:t/x" always belong to t, and the full name is "" if there is none. Any other name is one of the tenant's own.
func (r Rules) Mailbox(tenants map[string]*api.Tenant, name string) (fullName string, readable bool) {
	name, absolute := strings.CutPrefix(name, api.FullMailbox)
	first, _, _ := strings.Cut(name, "/")
	switch owner := tenants[first]; {
	case owner != nil && (absolute || !slices.Contains(owner.ShadowedFor, r.Tenant.GetName())):
		return name, r.Operator || first == r.Tenant.GetName()
	case absolute:
		return "", false
	}
	return r.Tenant.GetName() + "/" + name, true
}
