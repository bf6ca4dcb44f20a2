package sim

import (
	"errors"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// longHistory is that of replica.Options. In every second round of stories, an empty store copies the current state first.
func (s *simulation) longHistory() uint64 { return s.Seed / uint64(storyCycle) % 2 }

// backfill copies the older history of partial shards, each page from any peer. It is slow, so that faults meet it.
func (n *storeNode) backfill() {
	passes := map[uint32]*replica.Backfill{}
	for {
		if n.sim.Sleep(50 * time.Millisecond); upgrade.Complete(n.link.config) {
			n.check(n.replica.Upgrade())
		}
		for shard := range uint32(n.sim.shape.shards) {
			if !n.replica.IsPartial(shard) {
				delete(passes, shard)
				continue
			} else if passes[shard] == nil {
				passes[shard] = n.replica.NewBackfill(shard)
				n.sim.Events[CurrentCopied]++
			}
			if n.copying[shard] || passes[shard].Outdated() {
				continue
			}
			if err := n.fillPage(shard, passes[shard]); !n.check(err) && errors.Is(err, replica.ErrNotHeld) {
				delete(passes, shard)
			}
		}
	}
}

func (n *storeNode) fillPage(shard uint32, pass *replica.Backfill) error {
	peers := n.peers(shard)
	if len(peers) == 0 {
		return nil
	}
	page, err := n.copyPage(peers[0], pass.Request())
	if err != nil {
		return err
	}
	missing, err := pass.Missing(page)
	if err != nil || n.fetch(missing, n.replica.Restore) < len(missing) || n.copying[shard] {
		return err
	}
	done, err := pass.Add(page)
	if err == nil {
		n.filled++
	}
	if done {
		n.sim.Events[HistoryCopied]++
	}
	return err
}

// withSteps credits partial shards with the pages that were copied, as a real store does. They show no other progress.
func (n *storeNode) withSteps(shards []*pb.ShardProgress) []*pb.ShardProgress {
	for _, shard := range shards {
		if n.replica.IsPartial(shard.Shard) {
			shard.Steps = n.filled
		}
	}
	return shards
}

func (n *storeNode) copyPage(peer *storeNode, request *pb.CopyRequest) (*pb.CopyReply, error) {
	return call(n.link, peer.Machine, request, serve(peer, func(r *replica.Replica, request *pb.CopyRequest) (*pb.CopyReply, error) {
		peer.copied = n.sim.Elapsed()
		return r.Copy(request)
	}))
}
