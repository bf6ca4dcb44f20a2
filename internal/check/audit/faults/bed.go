package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"syscall"

	"github.com/branchyard/branchyard/internal/cli/chaos/inject"
)

// bed is the test bed as the injector sees it. Whatever fails in it stops the trial.
type bed struct{ *testBed }

func (b *testBed) named(nodes ...string) (hosts []*host) {
	for _, node := range nodes {
		hosts = append(hosts, b.hosts[slices.IndexFunc(b.hosts, func(h *host) bool { return h.name == node })])
	}
	return hosts
}

func (b bed) host(node string) *host     { return b.named(node)[0] }
func (b bed) Nodes() []string            { return names(b.hosts) }
func (b bed) Running(node string) bool   { return b.host(node).running() }
func (b bed) DataDir(node string) string { return b.host(node).outside(b.host(node).data()) }

func (b bed) Start(node string) error {
	b.host(node).start()
	return nil
}

func (b bed) Kill(node string) error {
	b.host(node).kill()
	return nil
}

func (b bed) Signal(node string, signal syscall.Signal) error {
	b.host(node).signal(signal)
	return nil
}

func (b bed) Cut(senders, receivers []string) func() {
	return b.sever(b.named(senders...), b.named(receivers...), false)
}

func (b bed) Health(_ context.Context, node string) error {
	h := b.host(node)
	port := 7411 + 10*slices.Index(roles, h.role) // the one after its role's default
	response, err := b.web.Get(fmt.Sprintf("https://%s:%d/healthz", h.address, port))
	if err != nil {
		return err
	}
	if response.Body.Close(); response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	return nil
}

// action makes one of this bed's own faults known to the injector.
func (f fault) action() inject.Action {
	return inject.Action{Inject: func(in *inject.Injector, blow *inject.Blow) (func() error, error) {
		b := in.Bed.(bed).testBed
		mend := f(b, b.named(blow.Nodes...))
		return func() error { mend(); return nil }, nil
	}}
}
