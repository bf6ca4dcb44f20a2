package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/pki"
)

func TestAClientWaitsForAGatewayThatHasNoSignerAndSaysWhy(t *testing.T) {
	unsigned := fmt.Errorf("%w: %w", ErrUnavailable, &tls.CertificateVerificationError{Err: pki.ErrNoSigner})
	r := &retrier{client: &Client{gateways: []*gateway{{}}, options: Options{Patience: time.Hour}}}
	if _, again := r.next(unsigned); !again || r.uncertain {
		t.Errorf("it tries again: %v; it may have been sent: %v", again, r.uncertain)
	}

	expired, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	err := contextError(expired, unsigned)
	if !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), pki.ErrNoSigner.Error()) {
		t.Errorf("at its deadline it said: %v", err)
	}
}
