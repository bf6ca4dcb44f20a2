package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/klauspost/compress/s2"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// backUpQueue answers with all that a backup holds of the queue.
func (n *gatewayNode) backUpQueue(request *api.BackupRequest, reply func(*api.QueuePart, error)) {
	n.Spawn(func() {
		whole := &api.QueuePart{}
		entries, err := n.link.stores.At("", request.At).ContextList(n.soon(), keys.QueuePrefix, true)
		for i := 0; i < len(entries) && err == nil; i++ {
			var values []*api.QueueValue
			values, err = n.queue.BackUp(forever, request.At, entries[i])
			whole.Values = append(whole.Values, values...)
		}
		reply(whole, err)
	})
}

// checkBackup takes a backup a little after its version. Exactly the runs that had landed by then must count as
// committed in it, or a restore would land one twice or never.
func (s *simulation) checkBackup(c *campaign) {
	const committed, outcomes = 1, 8 // see pb.QueueOutcomes
	request := &api.BackupRequest{At: s.sequence(getHead()).Head}
	s.Sleep(s.Between(0, callTimeout))
	gateway := world.Pick(s.World, s.gateways...)
	backup, err := callOnce(s.link, gateway.Machine, request, gateway.backUpQueue)
	if err != nil {
		return
	}
	s.Events[QueueBackedUp]++
	saved := s.savedOutcomes(backup, c)
	for _, run := range c.runs {
		outcome, held := saved[run.work.ID]
		version := s.auditor.receipts[run.ID].GetVersion()
		if landed := version > 0 && version <= request.At; !held || landed != (outcome%outcomes == committed) {
			s.failf("a backup of version %d is wrong about %s, whose version is %d", request.At, run.ID, version)
		}
	}
}

// savedOutcomes returns those of a campaign's runs, by the ids of their first tries.
func (s *simulation) savedOutcomes(backup *api.QueuePart, c *campaign) map[string]uint32 {
	values := map[string][]byte{}
	for _, value := range backup.Values {
		values[strings.TrimPrefix(value.Key, "batch/"+c.tenant+"/"+c.name+"/")], _ = s2.Decode(nil, value.Value)
	}
	saved := map[string]uint32{}
	for batch := 0; values[fmt.Sprint(batch, "/index")] != nil; batch++ {
		var index pb.QueueIndex
		var outcomes pb.QueueOutcomes
		if index.UnmarshalVT(values[fmt.Sprint(batch, "/index")]) != nil ||
			outcomes.UnmarshalVT(values[fmt.Sprint(batch, "/outcomes")]) != nil {
			s.failf("a backup has an unreadable batch of %s", c.name)
		}
		known := slices.Concat(outcomes.Runs, make([]uint32, len(index.Ids)))
		for i, id := range index.Ids {
			saved[id] = known[i]
		}
	}
	return saved
}
