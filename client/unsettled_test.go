package client

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
)

// queueing is a fake that has the calls of the durable queue.
type queueing struct{ fake }

func (*queueing) GetHead(context.Context, *api.Empty) (*api.Head, error) { return &api.Head{}, nil }

func (q *queueing) QueueRun(context.Context, *api.RunSpec) (*api.RunResult, error) {
	return &api.RunResult{}, q.next("")
}

func (q *queueing) StartCampaign(context.Context, *api.StartCampaignRequest) (*api.StartCampaignResult, error) {
	return &api.StartCampaignResult{}, q.next("")
}

func (q *queueing) ControlCampaign(context.Context, *api.ControlCampaignRequest) (*api.Campaign, error) {
	return &api.Campaign{}, q.next("")
}

// losesThenRefuses returns a gateway that loses one answer, and then refuses some calls for longer than anyone waits.
func losesThenRefuses(t *testing.T, refusals int) string {
	gateway := &queueing{fake{failures: []error{errDown}}}
	for range refusals {
		gateway.failures = append(gateway.failures, refusal(3_600_000))
	}
	return serve(t, gateway)
}

func TestNoRefusalIsFinalAfterAnUnknownOutcome(t *testing.T) {
	errorOf := func(_ any, err error) error { return err }
	ctx := t.Context()
	for kind, call := range map[string]func(c *Client, name string) error{
		"run":   func(c *Client, id string) error { return errorOf(c.Run(ctx, &api.RunSpec{Id: id})) },
		"queue": func(c *Client, id string) error { return errorOf(c.Queue(ctx, &api.RunSpec{Id: id})) },
		"retry": func(c *Client, name string) error { return errorOf(c.Campaign(name).Retry(ctx)) },
		"campaign": func(c *Client, name string) error {
			return errorOf(c.Campaign(name).StartFile(ctx, strings.NewReader("{}"), CampaignOptions{}))
		},
	} {
		c := connectTo(t, Options{}, losesThenRefuses(t, 4))
		for try := range 3 {
			err := call(c, "lost")
			if unknown, is := errors.AsType[*UnknownOutcomeError](err); !is || isRefusal(err) || unknown.Earlier != (try > 0) {
				t.Errorf("%s: call %d got %v", kind, try, err)
			}
		}
		if err := call(c, "other"); !isRefusal(err) {
			t.Errorf("%s: another got %v", kind, err)
		}
		if err := call(c, "lost"); err != nil {
			t.Errorf("%s: the last call got %v", kind, err)
		}
		for key := range c.unsettled.keys.Range {
			t.Errorf("%s: %q is still remembered", kind, key)
		}
	}
}

func TestClientsWithOneFolderShareUnknownOutcomes(t *testing.T) {
	options, gateway := Options{UnknownOutcomesDir: t.TempDir() + "/new"}, losesThenRefuses(t, 2)
	for _, want := range []int{1, 1, 0} {
		_, err := connectTo(t, options, gateway).Run(t.Context(), &api.RunSpec{Id: "../lost"})
		_, unknown := errors.AsType[*UnknownOutcomeError](err)
		if files, _ := os.ReadDir(options.UnknownOutcomesDir); len(files) != want || unknown != (want > 0) {
			t.Fatalf("got %v and %d files, and not %d", err, len(files), want)
		}
	}
}

func TestACallThatMayYetTakeEffectIsNotReportedAsRefused(t *testing.T) {
	_, err := connectTo(t, Options{}, losesThenRefuses(t, 1)).Campaign("c").Resume(t.Context())
	if isRefusal(err) || !errors.Is(err, ErrUnavailable) {
		t.Errorf("got %v", err)
	}
}
