package limits

// The durable queue.
const (
	DefaultQueuedRuns = 2_000_000 // queued runs of one tenant that have no receipt, unless it says otherwise
	OpenCampaigns     = 1000      // campaigns of one tenant that are not done
	ListedCampaigns   = 10_000    // campaigns in one listing
	CampaignRuns      = 2_000_000 // runs in one campaign
	CampaignBatches   = 20_000    // batches in one campaign, so that one commit can remove them all
	CampaignName      = 100       // bytes
	CampaignID        = 230       // bytes of a run's id, which leaves room to count its retries
	CampaignFile      = 512 << 20 // bytes of lines in one request
	CampaignLinks     = 5_000_000 // predecessors that those lines name, together
	CampaignUpload    = 60 << 20  // the same, compressed
	CampaignLine      = 8 << 20   // bytes
	Predecessors      = 100_000   // runs that one run waits for
	QueuedSpecSize    = 512 << 10 // a queued run's command, environment and input, with its campaign's defaults
)
