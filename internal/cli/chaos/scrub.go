package chaos

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cli/chaos/inject"
	"github.com/branchyard/branchyard/internal/cluster/identity"
)

// verifyAfter verifies the cluster once each store that was damaged has read all its data, and has mended what it found.
// Until then it may be up with damage that nothing has met. A store that does not get there is a problem too.
func (t *trial) verifyAfter(ctx context.Context, struck []*Fault) (*api.VerifyReport, error) {
	t.ctx = ctx // the load's has ended
	stuck := t.awaitMending(struck)
	if stuck != nil && !errors.Is(stuck, inject.ErrStuck) {
		return nil, stuck
	}
	verified, err := t.client.Verify(ctx)
	if err == nil && verified.Ok && stuck != nil {
		verified.Ok, verified.Problem = false, stuck.Error()
	}
	return verified, err
}

func (t *trial) awaitMending(struck []*Fault) error {
	return inject.Await(t.ctx, func() (string, error) {
		for _, member := range t.cluster.Members {
			damaged := func(f *Fault) bool { return f.action.name == damage && slices.Contains(f.Nodes, member.Name) }
			if member.Role != identity.Store || !slices.ContainsFunc(struck, damaged) {
				continue
			}
			if why, err := t.unmended(member); why != "" {
				return member.Name + " " + why, err
			}
		}
		return "", nil
	})
}

// unmended says why a store may still hold damage. It starts one that has exited, as damage allows it to.
func (t *trial) unmended(store identity.Member) (why string, err error) {
	if !t.injector.Running(store.Name) {
		return "exits by itself", t.injector.Start(store.Name)
	}
	metrics, _ := readMetrics(t.ctx, store) // it is asked again
	if _, count, _ := bytes.Cut(metrics, []byte("\nbranchyard_store_scrubs_total ")); len(count) == 0 || count[0] == '0' {
		return "has not scrubbed its disk", nil
	}
	if failure := t.injector.Health(t.ctx, store.Name); failure != nil {
		why = "does not serve: " + failure.Error()
	}
	return why, nil
}

func readMetrics(ctx context.Context, member identity.Member) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+member.HTTPAddress+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}
