package gateway

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/workerapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// move serves workerapi.Move. The leader lets no worker but the run's own give it away, and starts no run this way.
func (g *gateway) move(ctx context.Context, request *pb.Execute) (*pb.Executed, error) {
	others := g.placer.others(time.Now(), request.LostWorker)
	answer := &pb.Executed{Status: pb.Response_FENCED, Error: "no other worker is up"}
	switch {
	case len(others) == 0:
		return answer, nil
	case !request.Spec.GetOpen() || request.Move.GetOffer() == nil:
		return &pb.Executed{Status: pb.Response_INVALID, Error: "only an open branch can move"}, nil
	}
	request.Move.Offer.Address = g.node.Settings.Address // the two workers may not reach each other
	offered := &pb.Execute{Spec: request.Spec, Move: request.Move, ConfigEpoch: request.ConfigEpoch, Restart: true, Detach: true}
	for _, w := range others { // each may be full, or stopping too
		executed, err := workerapi.Execute.Call(ctx, w.client, offered)
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case err != nil, executed.Status == pb.Response_FENCED:
		case executed.Status == pb.Response_REFUSED:
			answer = executed
		default:
			return executed, nil
		}
	}
	return answer, nil
}

// fetchMove passes on a call of workerapi.FetchMove.
func (g *gateway) fetchMove(ctx context.Context, request *pb.FetchMove) (*pb.FetchedMove, error) {
	from := g.reach(request.Worker)
	if from == nil {
		return nil, fmt.Errorf("there is no worker named %q", request.Worker)
	}
	return workerapi.FetchMove.Call(ctx, from, request)
}

// others returns the workers that answer, apart from the named one, in any order.
func (p *placer) others(now time.Time, except string) []*worker {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	others := slices.DeleteFunc(slices.Clone(p.workers), func(w *worker) bool {
		return !w.client.Available(now) || w.name == except
	})
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others
}
