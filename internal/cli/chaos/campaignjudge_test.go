package chaos

import (
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

func TestPlantedMistakesInAQueuedLoadAreCaught(t *testing.T) {
	load := &queuedLoad{
		runs: []client.CampaignRun{
			{ID: "first"}, {ID: "second", After: []string{"first"}}, {ID: "bad"}, {ID: "doomed", After: []string{"bad"}},
		},
		singles: []string{"single"}, failing: map[string]bool{"bad": true},
		families: []*family{{first: "parent", heirs: []string{"heir", "rival"}}},
	}
	committed := func(version uint64) *api.Receipt {
		return &api.Receipt{Outcome: api.Committed, Fork: version - 1, Version: version}
	}
	aborted := func(reason string) *api.Receipt { return &api.Receipt{Outcome: api.Aborted, Reason: reason} }
	for symptom, plant := range map[string]func(queuedEnds){
		"":                       func(queuedEnds) {},
		"single has no receipt":  func(e queuedEnds) { delete(e.receipts, "single") },
		"rival has no receipt":   func(e queuedEnds) { delete(e.receipts, "rival") },
		`first landed "2" times`: func(e queuedEnds) { e.landed["first"] = "2" },
		`single landed "" times`: func(e queuedEnds) { delete(e.landed, "single") },
		`bad landed "1" times`:   func(e queuedEnds) { e.landed["bad"] = "1" },
		"second did not see":     func(e queuedEnds) { e.receipts["second"].Fork = 0 },
		"doomed waited for":      func(e queuedEnds) { e.receipts["doomed"].Reason = api.ReasonExit },
		"the campaign's status":  func(e queuedEnds) { e.status.Committed++ },
		"single did not end as": func(e queuedEnds) { // it was never started again
			e.receipts["single"] = &api.Receipt{Outcome: api.Killed, Reason: api.ReasonWorkerLost}
			delete(e.landed, "single")
		},
		"made 2 commits":       func(e queuedEnds) { e.receipts["rival"], e.landed["parent"] = committed(5), "2" },
		"its work landed 0":    func(e queuedEnds) { delete(e.landed, "parent") },
		"rival did not end as": func(e queuedEnds) { e.receipts["rival"].Reason = api.ReasonCannotStart },
	} {
		ends := queuedEnds{
			status: &api.Campaign{Committed: 2, Aborted: 2},
			landed: map[string]string{"first": "1", "second": "1", "single": "1", "parent": "1"},
			receipts: map[string]*api.Receipt{
				"first": committed(1), "second": committed(2), "single": committed(3), "heir": committed(4),
				"bad": aborted(api.ReasonExit), "doomed": aborted(api.ReasonPredecessorFailed),
				"parent": aborted(api.ReasonExit), "rival": aborted(api.ReasonAlreadyDone),
			},
		}
		plant(ends)
		report := &CampaignReport{Ends: map[string]int{}}
		load.judge(ends, report)
		if found := strings.Join(report.Violations, "\n"); !strings.Contains(found, symptom) || symptom == "" && found != "" {
			t.Errorf("want %q, and found %q", symptom, found)
		}
	}
}
