package client

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/branchyard/branchyard/api"
)

// These calls serve `branchyard backup` and `restore`, and need the operator's token.

const snapshotPartBytes = 1 << 20

// HoldHistory keeps the history that is retained now from being freed, until a minute after ctx has ended. It returns
// the oldest version of that. BackUpSnapshots tells whether the hold has lasted.
func (c *Client) HoldHistory(ctx context.Context) (oldest *uint64, err error) {
	held, failed := make(chan *uint64, 1), make(chan error, 1)
	go func() { failed <- c.hold(ctx, &api.HeldHistory{}, held) }()
	select {
	case oldest = <-held:
	case err = <-failed:
	}
	return oldest, err
}

// HoldVersion tries to keep a version from being freed until ctx ends, and needs no operator's token. It does not wait:
// if it fails, a later read of the version may too.
func (c *Client) HoldVersion(ctx context.Context, version uint64) {
	go func() { _ = c.hold(ctx, &api.HeldHistory{Oldest: &version, Briefly: true}, nil) }()
}

// hold moves to another gateway if need be. If the request names no version, held gets the one that was chosen.
func (c *Client) hold(ctx context.Context, request *api.HeldHistory, held chan<- *uint64) error {
	r := &retrier{client: c}
	return r.do(ctx, func(s service) error {
		return receive(ctx, r, s, service.HoldHistory, request, func(answer *api.HeldHistory) error {
			if request.Oldest == nil {
				held <- answer.Oldest
			}
			request = answer
			return nil
		})
	})
}

// BackUpQueue visits the queue's values at a version, in the order in which RestoreQueue must be given them.
func (c *Client) BackUpQueue(ctx context.Context, at uint64, visit func(*api.QueueValue) error) error {
	request, r := &api.BackupRequest{At: at}, &retrier{client: c}
	return r.do(ctx, func(s service) error {
		return receive(ctx, r, s, service.BackUpQueue, request.CloneVT(), func(part *api.QueuePart) error {
			for _, value := range part.Values {
				if err := visit(value); err != nil {
					return err
				}
			}
			request.After = part.Next
			return nil
		})
	})
}

// RestoreQueue stores some of those values in a cluster that has never queued a run.
func (c *Client) RestoreQueue(ctx context.Context, request *api.RestoreQueueRequest) error {
	_, err := unary(ctx, c, service.RestoreQueue, request)
	return err
}

// BackUpSnapshots visits each snapshot whose work had not landed at a version, in one part.
func (c *Client) BackUpSnapshots(
	ctx context.Context, request *api.BackupRequest, visit func(*api.SnapshotPart) error,
) error {
	request, r := request.CloneVT(), &retrier{client: c}
	return r.do(ctx, func(s service) error {
		var data []byte
		return receive(ctx, r, s, service.BackUpSnapshots, request.CloneVT(), func(part *api.SnapshotPart) error {
			data = append(data, part.Data...)
			if !part.Last {
				return nil
			}
			part.Data, data, request.After = data, nil, part.Id
			return visit(part)
		})
	})
}

// RestoreSnapshot stores one of those, in a cluster that has the backup's workspace at a version.
func (c *Client) RestoreSnapshot(ctx context.Context, at uint64, whole *api.SnapshotPart) error {
	var parts []*api.SnapshotPart
	for data := range slices.Chunk(whole.Data, snapshotPartBytes) {
		parts = append(parts, &api.SnapshotPart{Data: data})
	}
	parts = append(parts, &api.SnapshotPart{Id: whole.Id, Tenant: whole.Tenant, At: at, Last: true})
	return (&retrier{client: c}).do(ctx, func(s service) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := s.RestoreSnapshot(ctx)
		for i := 0; i < len(parts) && err == nil; i++ {
			err = stream.Send(parts[i])
		}
		if err == nil || errors.Is(err, io.EOF) { // which means that the gateway has answered
			_, err = stream.CloseAndReceive()
		}
		return err
	})
}
