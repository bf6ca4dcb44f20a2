package lifecycle

import (
	"bytes"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/secrets"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

// runSecrets hides the secrets that a run's tenant has now, and all that the run has known it to have.
// It is safe for concurrent use, and nil hides nothing.
type runSecrets struct {
	tenant func() *api.Tenant

	mu    sync.Mutex
	pairs []string
	set   secrets.Set

	// inOutput is set once one has been hidden in what a program wrote.
	inOutput atomic.Bool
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

// save returns all that is hidden, for another worker to load.
func (r *runSecrets) save() (pairs [][]byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, pair := range r.pairs {
		pairs = append(pairs, []byte(pair))
	}
	return pairs
}

func (r *runSecrets) load(pairs [][]byte) {
	earlier := &api.Tenant{}
	for _, pair := range pairs {
		earlier.Secrets = append(earlier.Secrets, string(pair))
	}
	r.add(earlier)
}

// Mask replaces each secret in text.
func (r *runSecrets) Mask(text string) string { return r.hiddenKeys().Mask(r.now().Mask(text)) }

// maskCommand returns a command as a shell would read it. Its words are masked first, since quoting could hide a secret from the mask.
func (r *runSecrets) maskCommand(argv []string) string {
	words := make([]string, len(argv))
	for i, word := range argv {
		words[i] = r.Mask(word)
	}
	return summary.ShellWords(words)
}

// hiddenKeys are masked too, in case a file or a variable has one. But output never waits for the rest of a key, since
// that would tell whoever watches it that a guess had begun well.
func (r *runSecrets) hiddenKeys() secrets.Set {
	if r == nil {
		return nil
	}
	keys := r.tenant().GetHiddenKeys()
	if len(keys) == 0 {
		return nil
	}
	return secrets.Of(&api.Tenant{HiddenKeys: keys})
}

// maskOutput masks what a program wrote, and reports whether that hid anything. If more may follow, it may hold an end back.
func (r *runSecrets) maskOutput(text []byte, more bool) (safe, held []byte, hid bool) {
	hidden, keys := r.now(), r.hiddenKeys()
	switch {
	case len(hidden)+len(keys) == 0:
		return text, nil, false
	case more:
		safe, held = hidden.MaskStream(text)
	default:
		safe = []byte(hidden.Mask(string(text)))
	}
	if len(keys) > 0 {
		safe = []byte(keys.Mask(string(safe)))
	}
	if hid = !bytes.Equal(safe, text[:len(text)-len(held)]); hid {
		r.inOutput.Store(true)
	}
	return safe, held, hid
}

func (r *runSecrets) hidInOutput() bool { return r != nil && r.inOutput.Load() }

// inherit takes note of what another worker hid in the run's output.
func (r *runSecrets) inherit(output *pb.Output) {
	if r != nil && output.GetMasked() {
		r.inOutput.Store(true)
	}
}

// give returns a tenant's secrets as variables for a program, whose output they are then hidden in.
func (r *runSecrets) give(tenant *api.Tenant) []string {
	r.add(tenant)
	return secrets.Variables(tenant)
}

type masking struct {
	secrets *runSecrets
	to      io.Writer
	masked  func() // may be nil
	held    []byte
}

func (m *masking) Write(p []byte) (int, error) { return len(p), m.pass(p, true) }

func (m *masking) Close() error { return m.pass(nil, false) }

func (m *masking) pass(text []byte, more bool) error {
	if len(m.held) > 0 {
		text = append(m.held, text...)
	}
	safe, held, hid := m.secrets.maskOutput(text, more)
	if m.held = held; hid && m.masked != nil {
		m.masked()
	}
	_, err := m.to.Write(safe)
	return err
}
