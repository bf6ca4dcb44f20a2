package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// move serves workerapi.Move. The leader lets no worker but the run's own give it away, and starts no run this way.
func (g *gateway) move(ctx context.Context, request *pb.Execute) (*pb.Executed, error) {
	tried := []string{request.LostWorker}
	switch {
	case !g.placer.hasOther(time.Now(), tried...):
		return &pb.Executed{Status: pb.Response_FENCED, Error: "no other worker is up"}, nil
	case request.Move == nil:
		return &pb.Executed{}, nil
	case !request.Spec.GetOpen():
		return &pb.Executed{Status: pb.Response_INVALID, Error: "only an open branch can move"}, nil
	}
	e := &execution{gateway: g, caller: &caller{roster: g.currentRoster(), tenant: request.Spec.Tenant}}
	e.Request = pb.Execute{
		Spec: request.Spec, Move: request.Move, ConfigEpoch: request.ConfigEpoch, Restart: true, Detach: true,
	}
	for { // others may be stopping too
		executed, err := e.send(ctx, &e.Request, tried...)
		if executed.GetStatus() != pb.Response_FENCED {
			return executed, err
		}
		tried = append(tried, e.worker.name)
		if !g.placer.hasOther(time.Now(), tried...) {
			return executed, nil
		}
	}
}

// hasOther reports whether a run could be placed on another worker than the named ones.
func (p *placer) hasOther(now time.Time, except ...string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.ContainsFunc(p.workers, func(w *worker) bool {
		return w.client.Available(now) && !slices.Contains(except, w.name)
	})
}
