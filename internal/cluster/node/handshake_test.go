package node

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/pki"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestAGatewayWithNoSignerTellsClientsAndProbes(t *testing.T) {
	authority := must(pki.NewAuthority())
	credentials, key, err := authority.IssueGateway(0, "g", "")
	if err != nil {
		t.Fatal(err)
	}
	member := identity.Member{Name: "g", Role: identity.Gateway}
	settings := identity.Settings{Member: member, Credentials: credentials, SplitKey: key}
	n := must(Open(settings, t.TempDir(), slog.New(slog.DiscardHandler)))
	defer n.Close()
	n.SetHealth(Health{Ready: true})
	server := httptest.NewUnstartedServer(n.HTTP)
	server.Listener = tls.NewListener(server.Listener, must(n.httpTLS()))
	server.Start()
	defer server.Close()

	_, err = tls.Dial("tcp", server.Listener.Addr().String(), must(pki.ClientTLS(authority.NewToken(0))))
	if !errors.Is(err, pki.ErrNoSigner) {
		t.Errorf("a client's handshake ended with %v", err)
	}
	answer := httptest.NewRecorder()
	n.HTTP.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/healthz", nil))
	if answer.Code != http.StatusServiceUnavailable || !strings.Contains(answer.Body.String(), "no sequencer signs") {
		t.Errorf("/healthz answered %d %s", answer.Code, answer.Body)
	}
}
