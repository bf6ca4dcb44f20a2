package gateway

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"path"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/lazy"
	"github.com/branchyard/branchyard/internal/cluster/pki"
	"github.com/branchyard/branchyard/internal/cluster/workerapi"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/secrets"
)

const (
	maxWeight = 10_000
	maxTokens = 100
)

// A tenant's name is also that of a cgroup, a folder and a mailbox.
var tenantName = lazy.Regexp(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,127}$`)

func (g *gateway) ListTenants(ctx context.Context, _ *api.Empty) (*api.TenantList, error) {
	who, tenants := callerOf(ctx), &api.TenantList{}
	for _, tenant := range who.roster.config.Tenants {
		if who.owns(tenant.Name) {
			shown := publicTenant(tenant)
			if !who.operator {
				shown.ShadowedFor = nil // it tells of other tenants' mailboxes
			}
			tenants.Tenants = append(tenants.Tenants, shown)
		}
	}
	return tenants, nil
}

func publicTenant(tenant *api.Tenant) *api.Tenant {
	tenant = tenant.CloneVT()
	tenant.TokenHashes = nil
	for i, secret := range tenant.Secrets {
		tenant.Secrets[i], _, _ = strings.Cut(secret, "=")
	}
	for _, key := range tenant.HiddenKeys {
		key.Value = ""
	}
	access.QuoteSettings(tenant)
	return tenant
}

func (g *gateway) SetTenant(ctx context.Context, request *api.SetTenantRequest) (*api.Tenant, error) {
	if !tenantName().MatchString(request.Tenant.GetName()) {
		return nil, invalid("%q is not a tenant's name: use up to 128 letters, digits, dots, dashes, underscores and @", request.Tenant.GetName())
	}
	access.UnquoteSettings(request.Tenant)
	given := request.Tenant.ProtoReflect()
	var fields []protoreflect.FieldDescriptor
	for _, name := range request.Fields {
		field := given.Descriptor().Fields().ByName(protoreflect.Name(name))
		if field == nil {
			return nil, invalid("a tenant has no field %q", name)
		}
		fields = append(fields, field)
	}
	if len(fields) == 0 {
		for field := range given.Range {
			fields = append(fields, field)
		}
	}
	// Pausing or resuming a misspelt name must not look as if it had worked.
	create := !slices.Contains(request.Fields, "paused")
	tenant, err := g.changeTenant(ctx, request.Fence, request.Tenant.Name, create, func(tenant *api.Tenant) error {
		changed := &api.Tenant{} // the rest is not judged again, so that any tenant can be paused
		for _, field := range fields {
			switch {
			case field.Name() == "token_hashes":
				return invalid("tokens are changed with CreateToken and RevokeTokens")
			case field.Name() == "name":
			case given.Has(field):
				tenant.ProtoReflect().Set(field, given.Get(field))
				changed.ProtoReflect().Set(field, given.Get(field))
			default:
				tenant.ProtoReflect().Clear(field)
			}
		}
		if slices.ContainsFunc(fields, holdsSecrets) {
			if err := secrets.Replace(tenant, changed.Secrets, changed.HiddenKeys); err != nil {
				return invalid("%v", err)
			}
		}
		tenant.Weight = max(tenant.Weight, 1)
		return checkTenant(changed)
	})
	if err != nil {
		return nil, err
	}
	return publicTenant(tenant), nil
}

func holdsSecrets(field protoreflect.FieldDescriptor) bool {
	return field.Name() == "secrets" || field.Name() == "hidden_keys"
}

// noteShadows lists, in a tenant that is being made, those that have ever had a message in a mailbox of its name.
// It returns the version that it looked at.
func (g *gateway) noteShadows(ctx context.Context, tenant *api.Tenant) (*uint64, error) {
	v, err := g.viewAt(ctx, nil)
	if err != nil {
		return nil, err
	}
	shadow := func(owner string) {
		if owner != tenant.Name && !slices.Contains(tenant.ShadowedFor, owner) {
			tenant.ShadowedFor = append(tenant.ShadowedFor, owner)
		}
	}
	// The leader knows the same unless it is new, so a worker that is silent does not hold this up.
	_ = askWorkers(ctx, g, listPatience, workerapi.MailboxUsers, &pb.MailboxUsers{Name: tenant.Name}, func(users *pb.MailboxUsers) {
		for _, owner := range users.Tenants {
			shadow(owner)
		}
	})
	mailboxes := func(ctx context.Context) iter.Seq2[*pb.Entry, error] {
		return v.Keys(ctx, pb.Space_MAILBOXES, "", "", false)
	}
	return &v.Version, patientlyEach(ctx, mailboxes, func(mailbox *pb.Entry) error {
		owner, short, _ := strings.Cut(mailbox.Name, "/")
		if access.Within(short, tenant.Name) {
			shadow(owner)
		}
		return nil
	})
}

// checkLanding rests on a setting that can change, so the run that it rejects may have been accepted before.
// The operator may apply a tenant's changes in its name.
func checkLanding(who *caller, spec *api.RunSpec, rules access.Rules) error {
	if spec.DryRun || !rules.MustDryRun() || who.operator && spec.Apply != nil {
		return nil
	}
	return denied("the tenant %q may only make dry runs: use `run --dry-run`, and have the operator `apply` the result", rules.Tenant.Name)
}

func checkTenant(tenant *api.Tenant) error {
	if tenant.Weight > maxWeight {
		return invalid("a weight is from 1 to %d, not %d", maxWeight, tenant.Weight)
	}
	if longest := time.Duration(tenant.MaxTimeoutMs) * time.Millisecond; longest > limits.MaxTimeout {
		return invalid("a time limit is at most %v, not %v", limits.MaxTimeout, longest)
	}
	if slices.ContainsFunc(tenant.Secrets, func(pair string) bool { return strings.IndexByte(pair, '=') < 1 || hasNUL(pair) }) {
		return invalid("each secret must be NAME=VALUE")
	}
	if err := cmp.Or(checkLineEnds("the required check", tenant.RequiredCheck), checkLineEnds("the set-up step", tenant.CheckSetup)); err != nil {
		return err
	}
	if _, err := access.ParseHosts(tenant.AllowHosts); err != nil {
		return invalid("%v", err)
	}
	if tenant.Rootfs != "" && !path.IsAbs(tenant.Rootfs) {
		return invalid("a root file system is an absolute path on every worker, not %q", tenant.Rootfs)
	}
	for _, prefix := range slices.Concat(tenant.ReadPrefixes, tenant.WritePrefixes) {
		if err := limits.CheckPath(strings.TrimSuffix(prefix, "/")); err != nil {
			return err
		}
	}
	return nil
}

func aboutTenant(name string) string { return "the tenant " + name }

// changeTenant reads, changes and writes a tenant. It goes to the leader even if nothing changes, to close the fence.
func (g *gateway) changeTenant(ctx context.Context, fence *api.Fence, name string, create bool, change func(*api.Tenant) error) (*api.Tenant, error) {
	who := callerOf(ctx)
	if err := who.mustBeOperator("change tenants"); err != nil {
		return nil, err
	}
	previous, next := who.roster.tenants[name], &api.Tenant{Name: name}
	if previous != nil {
		next = previous.CloneVT()
	} else if !create {
		return nil, notFound("there is no tenant %q", name)
	}
	if err := change(next); err != nil {
		return nil, err
	}
	configure := &pb.Configure{PreviousTenant: previous, SetTenant: next}
	if previous == nil {
		var err error
		if configure.MailboxesScanned, err = g.noteShadows(ctx, next); err != nil {
			return nil, err
		}
	}
	if err := g.configure(ctx, who.fence(fence, aboutTenant(name)), configure); err != nil {
		return nil, err
	}
	if made := g.currentRoster().tenants[name]; previous == nil && made != nil {
		next.ShadowedFor = made.ShadowedFor // the leader knows of more
	}
	return next, nil
}

func (g *gateway) CreateToken(ctx context.Context, request *api.TokenRequest) (*api.Token, error) {
	token := g.node.Settings.Credentials.NewToken(g.link.Config().Trust.GetOldestGeneration())
	// The fence has no id: an earlier try made another token, which nobody knows.
	_, err := g.changeTenant(ctx, &api.Fence{Position: request.Fence.GetPosition()}, request.Tenant, false, func(tenant *api.Tenant) error {
		tenant.TokenHashes = append(withoutToken(tenant.TokenHashes, token), pki.HashToken(token))
		return limits.Check("the number of a tenant's tokens", int64(len(tenant.TokenHashes)), maxTokens)
	})
	return &api.Token{Token: token}, err
}

func (g *gateway) RevokeTokens(ctx context.Context, request *api.TokenRequest) (*api.Empty, error) {
	who, token := callerOf(ctx), strings.TrimSpace(request.Token)
	_, err := g.changeTenant(ctx, request.Fence, request.Tenant, false, func(tenant *api.Tenant) error {
		had := len(tenant.TokenHashes)
		if tenant.TokenHashes = withoutToken(tenant.TokenHashes, token); request.Token == "" {
			tenant.TokenHashes = nil
		} else if len(tenant.TokenHashes) == had {
			if repeated, err := g.tookEffect(ctx, who.fence(request.Fence, aboutTenant(tenant.Name))); repeated || err != nil {
				return err
			}
			return g.whyNotRevoked(who.roster, token)
		}
		return nil
	})
	return &api.Empty{}, err
}

// whyNotRevoked explains a token that its tenant does not have.
func (g *gateway) whyNotRevoked(roster *roster, token string) error {
	hash := pki.HashToken(token)
	switch owner := roster.tokens[string(hash)]; {
	case owner != nil:
		return invalid("that token is for the tenant %q, and is still valid", owner.Name)
	case g.node.IsAdmin(token):
		return invalid("that token is the operator's, and is still valid: use `branchyard rotate token`")
	case slices.ContainsFunc(roster.config.JoinKeys, func(key *api.JoinKey) bool { return bytes.Equal(key.TokenHash, hash) }):
		return invalid("that is a join token, and is still valid: use `branchyard node revoke`")
	}
	return invalid("there is no such token, so nothing was revoked: it is mistyped, or was revoked before")
}

func withoutToken(hashes [][]byte, token string) [][]byte {
	return slices.DeleteFunc(hashes, func(hash []byte) bool { return bytes.Equal(hash, pki.HashToken(token)) })
}
