package gateway

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/api/apiconnect"
	"github.com/branchyard/branchyard/internal/cluster/pki"
	"github.com/branchyard/branchyard/internal/gateway/dispatch"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

// A roster indexes one configuration's tenants.
type roster struct {
	config  *pb.Config
	tenants map[string]*api.Tenant
	tokens  map[string]*api.Tenant // by hash
	// See indexForQueue.
	schedulers []*pb.Node
	window     int
}

func newRoster(config *pb.Config) *roster {
	r := &roster{config: config, tenants: map[string]*api.Tenant{}, tokens: map[string]*api.Tenant{}}
	r.indexForQueue()
	for _, tenant := range config.Tenants {
		r.tenants[tenant.Name] = tenant
		for _, hash := range tenant.TokenHashes {
			r.tokens[string(hash)] = tenant
		}
	}
	return r
}

func (g *gateway) currentRoster() *roster {
	r := g.roster.Load()
	if config := g.link.Config(); r.config != config {
		r = newRoster(config)
		g.roster.Store(r)
	}
	return r
}

// A caller is whoever made a call, and when.
type caller struct {
	token    string
	operator bool
	// The operator's reads and runs are the default tenant's, unless they name another.
	tenant string
	rules  access.Rules
	roster *roster
	// At or after everything acknowledged before the call. Nil for calls that need no leader.
	position *pb.Response
	// The call is over its tenant's quota, and may only ask again for a run that was accepted before.
	refusal error
	// A run that the workers have no room for goes to the durable queue, instead of being refused.
	queuesIfBusy bool
	// The caller is the durable queue.
	isQueue bool
	// The id of the history whose versions it means, if it said.
	history string
	// The release of its client, if it said.
	release uint32
	// Set for a worker that asks to join, which is no tenant.
	joinKey *api.JoinKey
}

type callerKey struct{}

func callerOf(ctx context.Context) *caller { return ctx.Value(callerKey{}).(*caller) }

// authenticated turns strangers away before their request is read.
func (g *gateway) authenticated(next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		who, err := g.authenticate(r)
		if err == nil {
			who.history, err = r.Header.Get(api.HistoryHeader), who.roster.checkRelease(r)
			who.release, _ = releaseOf(r.Header)
		}
		if err == nil && who.history != "" && who.position != nil {
			_, err = g.historyOf(r.Context(), who)
		}
		if err == nil {
			var calls *counted
			if calls, err = g.count(who, r.URL.Path); err == nil {
				defer calls.leave()
			}
		}
		if err != nil {
			answer := public(err)
			g.metrics.calls.WithLabelValues("any", answer.Code().String()).Inc()
			_ = errorWriter.Write(w, r, answer) // fails only if the client has gone
			return
		}
		who.queuesIfBusy = r.Header.Get(api.IfBusyHeader) == api.IfBusyQueue
		if who.joinKey == nil { // Join looks at its token again itself
			r.Body = &authenticatedBody{r.Body, g, token{who.token, who.roster}}
		}
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, who)))
	})
}

// An authenticatedBody ends once its token is revoked, so that a call which is slow to arrive does not outlast that.
type authenticatedBody struct {
	io.ReadCloser
	gateway *gateway
	token
}

// A token is one that a roster has accepted.
type token struct {
	text   string
	roster *roster
}

func (b *authenticatedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 && b.gateway.currentRoster() != b.roster {
		who, revoked := b.gateway.identify(b.text, nil)
		if revoked != nil {
			return 0, revoked
		}
		b.roster = who.roster
	}
	return n, err
}

// namingARun lists the calls whose request has the id of a run to start. RunMany's client takes a refused stream for a broken one.
var namingARun = []string{
	apiconnect.BranchyardRunProcedure, apiconnect.BranchyardRunAttachedProcedure, apiconnect.BranchyardQueueRunProcedure,
	apiconnect.BranchyardImportProcedure, apiconnect.BranchyardSetPolicyProcedure,
}

// count enters a call in one of its tenant's quotas, which it returns.
func (g *gateway) count(who *caller, procedure string) (*counted, error) {
	quotas := g.quotas.of(who.owner())
	if who.refusal = quotas.calls.enter(); who.refusal == nil || !slices.Contains(namingARun, procedure) {
		return &quotas.calls, who.refusal
	}
	if quotas.excessCalls.enter() != nil {
		return nil, unavailable("%v", who.refusal)
	}
	return &quotas.excessCalls, nil
}

func (g *gateway) authenticate(r *http.Request) (*caller, error) {
	token, found := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	if !found {
		return nil, failure(connect.CodeUnauthenticated, `the header "Authorization: Bearer TOKEN" is needed`)
	}
	if r.URL.Path == apiconnect.BranchyardJoinProcedure {
		return g.identifyJoiner(r.Context(), token)
	}
	// The operator needs the status most when there is no leader. But only a leader can say which history this is.
	needsNoLeader := r.URL.Path == apiconnect.BranchyardPingProcedure || r.URL.Path == apiconnect.BranchyardGetStatusProcedure && g.node.IsAdmin(token)
	if needsNoLeader && r.Header.Get(api.HistoryHeader) == "" {
		if who, err := g.identify(token, nil); err == nil {
			return who, nil
		}
	}
	if err := g.checkServes(); err != nil {
		return nil, err
	}
	return g.refresh(r.Context(), token)
}

// refresh identifies a token as of now, so that one just made works and one just revoked does not.
func (g *gateway) refresh(ctx context.Context, token string) (*caller, error) {
	position, err := g.head(ctx)
	if err != nil {
		return nil, err
	}
	if !placed(g.link.Config()) {
		return nil, unavailable("%s", cmp.Or(position.Error, "the cluster is waiting for its stores"))
	}
	who, err := g.identify(token, position)
	if err == nil && position.Error != "" && !who.operator { // the head is not the newest, and is good only for a backup
		return nil, unavailable("%s", position.Error)
	}
	return who, err
}

// identify judges a token by the configuration at hand.
func (g *gateway) identify(token string, position *pb.Response) (*caller, error) {
	who := &caller{token: token, operator: g.node.IsAdmin(token), tenant: api.DefaultTenant, roster: g.currentRoster(), position: position}
	tenant := who.roster.tenants[api.DefaultTenant]
	if !who.operator {
		if tenant = who.roster.tokens[string(pki.HashToken(token))]; tenant == nil {
			return nil, failure(connect.CodeUnauthenticated, "this token is not the cluster's, or was revoked")
		}
		who.tenant = tenant.Name
	}
	who.rules = access.Rules{Tenant: tenant, Operator: who.operator}
	return who, nil
}

func (c *caller) mustBeOperator(what string) error {
	if !c.operator {
		return denied("only the operator may %s", what)
	}
	return nil
}

// owner names whose quotas the call counts against.
func (c *caller) owner() string { return api.OwnerOf(c.tenant, c.operator) }

// owns reports whether the caller may see a tenant's runs.
func (c *caller) owns(tenant string) bool { return c.operator || tenant == c.tenant }

// asking returns the caller with a request of some kind.
func (c *caller) asking(kind summary.Kind) dispatch.Asker {
	return dispatch.Asker{Owns: c.owns, Kind: kind}
}

// actAs returns the tenant that a request names, or else the caller's.
func (c *caller) actAs(name string) (*api.Tenant, error) {
	name = cmp.Or(name, c.tenant)
	if !c.owns(name) {
		return nil, denied("this token is for the tenant %q, not %q", c.tenant, name)
	}
	tenant := c.roster.tenants[name]
	if tenant == nil {
		return nil, notFound("there is no tenant %q: create it with `branchyard tenant set`", name)
	}
	return tenant, nil
}

func (g *gateway) Ping(ctx context.Context, _ *api.Empty) (*api.Caller, error) {
	who := callerOf(ctx)
	return &api.Caller{
		Tenant: who.tenant, Operator: who.operator, Gateway: g.node.Name, Cluster: pki.ClusterOf(who.token),
		OldestRelease: who.roster.config.GetTrust().GetOldestRelease(),
	}, nil
}
