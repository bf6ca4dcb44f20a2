package lifecycle

import (
	"io"

	"github.com/branchyard/branchyard/internal/workspace/secrets"
)

type masking struct {
	secrets secrets.Set
	to      io.Writer
	held    []byte
}

func (m *masking) Write(p []byte) (int, error) {
	safe := p
	if len(m.secrets) > 0 {
		safe, m.held = m.secrets.MaskStream(append(m.held, p...))
	}
	_, err := m.to.Write(safe)
	return len(p), err
}

func (m *masking) Close() error {
	_, err := io.WriteString(m.to, m.secrets.Mask(string(m.held)))
	m.held = nil
	return err
}
