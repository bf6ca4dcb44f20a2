package client

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// Queue stores a run, which starts when its turn comes. From then on it gets one receipt, whoever fails.
// It sets spec.Id if that is empty. Errors are as for Run.
func (c *Client) Queue(ctx context.Context, spec *api.RunSpec) (result *api.RunResult, err error) {
	if err := c.prepare(ctx, spec); err != nil {
		return nil, err
	}
	r := c.starting(spec.Id)
	err = r.do(ctx, func(s service) error {
		result, err = s.QueueRun(ctx, spec)
		return err
	})
	return result, r.outcome(spec.Id, err)
}

// A CampaignRun is one run of a campaign, and one line of its file. It needs only a command.
type CampaignRun struct {
	// ID is the run's id. Without one, it gets an id that follows from the rest.
	ID      string            `json:"id,omitempty"`
	Command []string          `json:"command"`
	Env     map[string]string `json:"env,omitempty"`
	Message string            `json:"message,omitempty"`
	// After names the runs of the campaign that must succeed before this one starts.
	After []string `json:"after,omitempty"`
}

func (r CampaignRun) isUTF8() bool {
	texts := slices.Concat([]string{r.ID, r.Message}, r.Command, r.After)
	for name, value := range r.Env {
		texts = append(texts, name, value)
	}
	return utf8.ValidString(strings.Join(texts, " "))
}

// CampaignOptions apply to the runs that one call adds.
type CampaignOptions struct {
	// Defaults has what the runs have in common, such as a time limit. It has no id, tenant or command.
	Defaults *api.RunSpec
	// Parallel limits how many of the campaign's runs are under way at once. Zero means no limit, and nil no change.
	Parallel *uint32
}

// A Campaign names a group of queued runs.
type Campaign struct {
	client *Client
	Name   string
	// Tenant is empty for the token's own.
	Tenant string
}

// Campaign returns a campaign of the token's tenant. It need not exist yet.
func (c *Client) Campaign(name string) *Campaign { return &Campaign{client: c, Name: name} }

// Campaigns lists a tenant's campaigns, or with no tenant all that the token may see, newest first.
// If there are too many, the newest come with ErrIncomplete.
func (c *Client) Campaigns(ctx context.Context, tenant string) ([]*api.Campaign, error) {
	list, err := unary(ctx, c, service.ListCampaigns, &api.ListCampaignsRequest{Tenant: tenant})
	if list.GetOmitted() > 0 {
		err = fmt.Errorf("%w: it lacks the %d oldest campaigns", ErrIncomplete, list.Omitted)
	}
	return list.GetCampaigns(), err
}

// Start creates the campaign, or adds to it the runs that it does not have: all of those or none.
// An error about one run gives its position, counted from 1, as a line number. It is always safe to repeat.
// Other errors are as for Client.Run.
func (c *Campaign) Start(
	ctx context.Context,
	runs iter.Seq[CampaignRun],
	options CampaignOptions,
) (*api.StartCampaignResult, error) {
	lines, writer := io.Pipe()
	defer lines.Close()
	go func() {
		defer writer.Close()
		encoder := json.NewEncoder(writer)
		number := 0
		for run := range runs {
			if number++; !run.isUTF8() { // the encoder would replace the other bytes
				writer.CloseWithError(fmt.Errorf("%w: line %d: it is not UTF-8", ErrInvalid, number))
				return
			}
			if encoder.Encode(run) != nil { // the reader has given up
				return
			}
		}
	}()
	return c.StartFile(ctx, lines, options)
}

// StartFile is Start for a file that has one CampaignRun in JSON on each line.
func (c *Campaign) StartFile(
	ctx context.Context,
	file io.Reader,
	options CampaignOptions,
) (*api.StartCampaignResult, error) {
	var compressed bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&compressed, gzip.BestSpeed) // the level is valid
	size, err := io.Copy(writer, io.LimitReader(file, limits.CampaignFile+1))
	if err != nil {
		return nil, err
	}
	if err := writer.Close(); err != nil {
		return nil, err
	}
	if size > limits.CampaignFile || compressed.Len() > limits.CampaignUpload {
		return nil, fmt.Errorf(
			"%w: a campaign's file may have %d MiB, and %d MiB when compressed: add its runs in parts",
			ErrInvalid,
			limits.CampaignFile>>20,
			limits.CampaignUpload>>20,
		)
	}
	defaults := &api.RunSpec{}
	if options.Defaults != nil {
		defaults = options.Defaults.CloneVT()
	}
	defaults.Tenant = c.Tenant
	request := &api.StartCampaignRequest{
		Name:      c.Name,
		Defaults:  defaults,
		LinesGzip: compressed.Bytes(),
		Parallel:  options.Parallel,
	}
	var result *api.StartCampaignResult
	key := c.key(fmt.Sprintf("start %x", sha256.Sum256(request.LinesGzip)))
	r := c.client.starting(key)
	err = r.do(ctx, func(s service) error {
		head, err := s.GetHead(ctx, &api.Empty{}) // so that a late try cannot undo a later call
		if err == nil {
			try := request.CloneVT()
			try.FencePosition = head.Position
			result, err = s.StartCampaign(ctx, try)
		}
		return err
	})
	return result, r.outcomeOf(key, UnknownOutcomeError{Campaign: c.Name}, err)
}

// key names, among the unknown outcomes, a call that queues runs.
func (c *Campaign) key(call string) string {
	return call + "\n" + c.Tenant + "/" + c.Name // no run's id has a line feed
}

// Status counts the campaign's runs. The error is ErrNotFound if there is no such campaign.
func (c *Campaign) Status(ctx context.Context) (*api.Campaign, error) {
	return unary(ctx, c.client, service.GetCampaign, &api.GetCampaignRequest{Name: c.Name, Tenant: c.Tenant})
}

// Wait returns the campaign's status once it is done. Until then it calls progress, if given, twice a second.
func (c *Campaign) Wait(ctx context.Context, progress func(*api.Campaign)) (*api.Campaign, error) {
	request := &api.GetCampaignRequest{Name: c.Name, Tenant: c.Tenant, Wait: true}
	for {
		status, err := unary(ctx, c.client, service.GetCampaign, request)
		if err != nil || status.State == api.CampaignDone {
			return status, err
		}
		if progress != nil {
			progress(status)
		}
	}
}

// Pause starts no more of the campaign's runs. Those that are live go on.
func (c *Campaign) Pause(ctx context.Context) (*api.Campaign, error) {
	return c.control(ctx, api.ControlCampaignRequest_ACTION_PAUSE)
}

// Resume undoes Pause.
func (c *Campaign) Resume(ctx context.Context) (*api.Campaign, error) {
	return c.control(ctx, api.ControlCampaignRequest_ACTION_RESUME)
}

// Cancel kills each of the campaign's runs that has not ended.
func (c *Campaign) Cancel(ctx context.Context) (*api.Campaign, error) {
	return c.control(ctx, api.ControlCampaignRequest_ACTION_CANCEL)
}

// Retry queues each run that failed or was killed again. Its id is the first one, with ".retry" and a count.
func (c *Campaign) Retry(ctx context.Context) (*api.Campaign, error) {
	r := c.client.starting(c.key("retry"))
	status, err := tryFenced(ctx, r, service.ControlCampaign, c.request(api.ControlCampaignRequest_ACTION_RETRY))
	return status, r.outcomeOf(c.key("retry"), UnknownOutcomeError{Campaign: c.Name}, err)
}

// Remove forgets a campaign that is done, and returns its last status. Its runs keep their receipts.
func (c *Campaign) Remove(ctx context.Context) (*api.Campaign, error) {
	return c.control(ctx, api.ControlCampaignRequest_ACTION_REMOVE)
}

func (c *Campaign) control(ctx context.Context, action api.ControlCampaignRequest_Action) (*api.Campaign, error) {
	return fenced(ctx, c.client, service.ControlCampaign, c.request(action))
}

func (c *Campaign) request(action api.ControlCampaignRequest_Action) func(*api.Fence) *api.ControlCampaignRequest {
	return func(fence *api.Fence) *api.ControlCampaignRequest {
		return &api.ControlCampaignRequest{
			Name: c.Name, Tenant: c.Tenant, Action: action, FencePosition: fence.Position, FenceId: fence.Id,
		}
	}
}
