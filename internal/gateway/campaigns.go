package gateway

import (
	"cmp"
	"context"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/lazy"
	"github.com/branchyard/branchyard/internal/gateway/queue"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var campaignName = lazy.Regexp(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// campaignOf checks a campaign's name, and returns the tenant whose it is.
func (c *caller) campaignOf(tenant, name string) (*api.Tenant, error) {
	if len(name) > limits.CampaignName || !campaignName().MatchString(name) {
		return nil, invalid("a campaign's name must be 1 to %d letters, digits, dots, dashes and underscores, "+
			"and start with a letter or a digit", limits.CampaignName)
	}
	return c.actAs(tenant)
}

func (g *gateway) StartCampaign(
	ctx context.Context,
	request *api.StartCampaignRequest,
) (*api.StartCampaignResult, error) {
	who := callerOf(ctx)
	request.Defaults = cmp.Or(request.Defaults, &api.RunSpec{})
	name, err := g.tenantOf(who, request.Defaults)
	if err != nil {
		return nil, err
	}
	tenant, err := who.campaignOf(name, request.Name)
	if err != nil {
		return nil, err
	}
	example := request.Defaults.CloneVT()
	if example.Id != "" || canQueue(example) {
		return nil, invalid("a campaign's defaults have no id or command: each line has its own")
	}
	example.Command = []string{"true"}
	if err := cmp.Or(checkSpec(example, who.roster.config, false), g.checkQueueing(who, tenant, example)); err != nil {
		return nil, err
	}
	transfers := &g.quotas.of(tenant.Name).transfers
	if err := transfers.enter(); err != nil {
		return nil, err
	}
	defer transfers.leave()
	reply, err := g.askScheduler(ctx, tenant.Name, &pb.QueueCall{Call: &pb.QueueCall_Start{Start: request}})
	return reply.GetStarted(), err
}

func (g *gateway) askAboutCampaign(
	ctx context.Context,
	tenantName, name string,
	call *pb.QueueCall,
) (*api.Campaign, error) {
	tenant, err := callerOf(ctx).campaignOf(tenantName, name)
	if err != nil {
		return nil, err
	}
	reply, err := g.askScheduler(ctx, tenant.Name, call)
	if err != nil {
		return nil, err
	}
	return reply.Campaigns[0], nil
}

func (g *gateway) GetCampaign(ctx context.Context, request *api.GetCampaignRequest) (*api.Campaign, error) {
	return g.askAboutCampaign(ctx, request.Tenant, request.Name, &pb.QueueCall{Call: &pb.QueueCall_Get{Get: request}})
}

func (g *gateway) ControlCampaign(ctx context.Context, request *api.ControlCampaignRequest) (*api.Campaign, error) {
	if _, known := api.ControlCampaignRequest_Action_name[int32(request.Action)]; !known || request.Action == 0 {
		return nil, invalid("the action must be to pause, resume, cancel, retry or remove")
	}
	if len(request.FenceId) > limits.NameLength {
		return nil, invalid("a fence's id may have %d bytes", limits.NameLength)
	}
	request.FencePosition = callerOf(ctx).fence(&api.Fence{Position: request.FencePosition}, "").Position
	return g.askAboutCampaign(
		ctx,
		request.Tenant,
		request.Name,
		&pb.QueueCall{ByTenant: !callerOf(ctx).operator, Call: &pb.QueueCall_Control{Control: request}},
	)
}

// ListCampaigns gives an open campaign's counts as they were last saved, if its scheduler is silent.
func (g *gateway) ListCampaigns(ctx context.Context, request *api.ListCampaignsRequest) (*api.CampaignList, error) {
	who := callerOf(ctx)
	tenant, err := who.tenantsToList(request.Tenant)
	if err != nil {
		return nil, err
	}
	stored, err := g.queue.Stored(ctx, who.tenant, tenant, who.position.Head)
	if err != nil {
		return nil, fromQueue(err)
	}
	current := map[queue.Place]*api.Campaign{}
	for _, campaign := range stored {
		campaign.AsSaved = campaign.State != api.CampaignDone
	}
	scheduled, _ := g.askSchedulers(ctx, tenant, 0)
	for _, campaign := range slices.Concat(stored, scheduled.Campaigns) {
		campaign.Progress = nil
		current[queue.Place{Tenant: campaign.Tenant, Campaign: campaign.Name}] = campaign
	}
	list := &api.CampaignList{}
	for _, campaign := range current {
		list.Campaigns = append(list.Campaigns, campaign)
	}
	slices.SortFunc(
		list.Campaigns,
		func(a, b *api.Campaign) int { return cmp.Compare(b.CreatedUnixNs, a.CreatedUnixNs) },
	)
	list.Omitted = uint32(max(len(list.Campaigns)-limits.ListedCampaigns, 0))
	list.Campaigns = list.Campaigns[:min(len(list.Campaigns), limits.ListedCampaigns)]
	return list, nil
}
