package lifecycle

import (
	"io"
	"slices"
	"sync"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/secrets"
)

// runSecrets hides the secrets that a run's tenant has now, and all that the run has known it to have.
// It is safe for concurrent use, and nil hides nothing.
type runSecrets struct {
	tenant func() *api.Tenant

	mu    sync.Mutex
	pairs []string
	set   secrets.Set
}

func newRunSecrets(tenant func() *api.Tenant) *runSecrets {
	r := &runSecrets{tenant: tenant}
	r.now()
	return r
}

// add hides a tenant's secrets from now on, and returns all that are hidden.
func (r *runSecrets) add(tenant *api.Tenant) secrets.Set {
	r.mu.Lock()
	defer r.mu.Unlock()
	known := len(r.pairs)
	for _, pair := range tenant.GetSecrets() {
		if !slices.Contains(r.pairs, pair) {
			r.pairs = append(r.pairs, pair)
		}
	}
	if len(r.pairs) > known {
		r.set = secrets.Of(&api.Tenant{Secrets: r.pairs})
	}
	return r.set
}

func (r *runSecrets) now() secrets.Set {
	if r == nil {
		return nil
	}
	return r.add(r.tenant())
}

// Mask replaces each secret in text.
func (r *runSecrets) Mask(text string) string { return r.now().Mask(text) }

// give returns a tenant's secrets as variables for a program, whose output they are then hidden in.
func (r *runSecrets) give(tenant *api.Tenant) []string {
	r.add(tenant)
	return tenant.Secrets
}

type masking struct {
	secrets *runSecrets
	to      io.Writer
	held    []byte
}

func (m *masking) Write(p []byte) (int, error) {
	safe := p
	if hidden := m.secrets.now(); len(hidden) > 0 {
		safe, m.held = hidden.MaskStream(append(m.held, p...))
	}
	_, err := m.to.Write(safe)
	return len(p), err
}

func (m *masking) Close() error {
	_, err := io.WriteString(m.to, m.secrets.Mask(string(m.held)))
	m.held = nil
	return err
}
