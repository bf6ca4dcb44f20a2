package chaos

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/branchyard/branchyard/internal/cli/chaos/inject"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/local"
)

// A slowMender is a store that has exited. Once started, it has scrubbed by the third look, and has mended by the fifth.
type slowMender struct {
	inject.Bed
	started bool
	looks   atomic.Int32
}

func (m *slowMender) Running(string) bool { return m.started }

func (m *slowMender) Start(string) error {
	m.started = true
	return nil
}

func (m *slowMender) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	fmt.Fprintln(w, "# TYPE branchyard_store_scrubs_total counter\nbranchyard_store_scrubs_total", m.looks.Add(1)/3)
}

func (m *slowMender) Health(context.Context, string) error {
	if looks := m.looks.Load(); looks == 3 || looks == 4 {
		return errors.New("found damaged bodies")
	}
	return nil
}

func TestADamagedStoreIsVerifiedOnceItHasScrubbedAndMended(t *testing.T) {
	store, cluster := &slowMender{}, &local.Cluster{Cluster: &identity.Cluster{}}
	server := httptest.NewServer(store)
	defer server.Close()
	cluster.Members = []identity.Member{{Name: "store-1", Role: identity.Store, HTTPAddress: server.Listener.Addr().String()}}
	trial := &trial{ctx: t.Context(), cluster: cluster, injector: &inject.Injector{Bed: store}}
	struck := []*Fault{{action: action{name: "kill"}, Nodes: []string{"store-1"}}, {action: action{name: damage}, Nodes: []string{"sequencer-1"}}}
	if err := trial.awaitMending(struck); err != nil || store.started {
		t.Fatal("it waited for a store with a sound disk:", err)
	}
	struck[1].Nodes = []string{"store-1"}
	if err := trial.awaitMending(struck); err != nil || store.looks.Load() < 5 {
		t.Errorf("it went on after %d looks: %v", store.looks.Load(), err)
	}
}
