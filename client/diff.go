package client

import (
	"context"
	"fmt"

	"github.com/branchyard/branchyard/api"
)

// Diff hands visit each file that a run or a version changed, sorted by path. With request.Whole, no data is omitted.
func (c *Client) Diff(ctx context.Context, request *api.DiffRequest, visit func(*api.FileDiff) error) error {
	joined := &diffJoiner{visit: visit}
	if request.Whole {
		visit = joined.add
	}
	r, visited := &retrier{client: c, fromNothing: true}, 0
	err := r.do(ctx, func(s service) error {
		received := 0
		return receive(ctx, r, s, service.Diff, request, func(diff *api.FileDiff) error {
			if received++; received <= visited {
				return nil
			}
			visited++
			return visit(diff)
		})
	})
	if err != nil {
		return err
	}
	return joined.checkComplete()
}

// A diffJoiner gives each large file the parts that follow it.
type diffJoiner struct {
	visit func(*api.FileDiff) error
	large *api.FileDiff
}

func (j *diffJoiner) add(diff *api.FileDiff) error {
	if len(diff.Part) == 0 || j.large == nil {
		if err := j.checkComplete(); err != nil {
			return err
		} else if !diff.DataOmitted {
			return j.visit(diff)
		}
		j.large = diff
		return nil
	}
	if side := j.unfinishedSide(); side != nil {
		side.Data = append(side.Data, diff.Part...)
	}
	if j.unfinishedSide() != nil {
		return nil
	}
	diff, j.large = j.large, nil
	diff.DataOmitted = false
	return j.visit(diff)
}

func (j *diffJoiner) unfinishedSide() *api.File {
	for _, side := range []*api.File{j.large.Before, j.large.After} {
		if uint64(len(side.GetData())) < side.GetEntry().GetSize() {
			return side
		}
	}
	return nil
}

func (j *diffJoiner) checkComplete() error {
	if j.large != nil {
		return fmt.Errorf("the gateway did not send all of %s, which is large: upgrade the gateways", j.large.Path)
	}
	return nil
}
