package storeclient

import (
	"context"
	"errors"
	"fmt"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// These calls give what the stores hold as they hold it, for an archive.

// Page returns some of a shard's rows, from a replica that has applied an index and collected nothing past a version.
func (c *Client) Page(ctx context.Context, shard uint32, page []byte, version, index uint64) (*pb.CopyReply, error) {
	if r, err := c.placed(ctx); err != nil {
		return nil, err
	} else if int(shard) >= len(r.groups) {
		return nil, fmt.Errorf("%w: there is no shard %d", storeapi.ErrInvalid, shard)
	}
	reply, err := ask(ctx, c, storeapi.Copy, int(shard), &pb.CopyRequest{Shard: shard, Page: page}, func(reply *pb.CopyReply) error {
		if reply.State.GetIndex() < index {
			return errors.New("this replica is behind")
		}
		return nil
	})
	if reply.GetState().GetCollected() > version {
		return nil, ErrCollected
	}
	return reply, err
}

// Pieces returns the first few of some pieces of one shard, with their data.
func (c *Client) Pieces(ctx context.Context, wanted []*pb.Piece) ([]*pb.Piece, error) {
	const perCall = 2048
	wanted = wanted[:min(len(wanted), perCall)]
	leading := func(got []*pb.Piece) []*pb.Piece {
		for i, piece := range got {
			if i == len(wanted) || piece.Serial != wanted[i].Serial || piece.Ordinal != wanted[i].Ordinal || piece.Number != wanted[i].Number {
				return got[:i]
			}
		}
		return got
	}
	reply, err := ask(ctx, c, storeapi.Fetch, int(wanted[0].Shard), &pb.Pieces{Pieces: wanted}, func(reply *pb.Pieces) error {
		if len(leading(reply.Pieces)) == 0 {
			return fmt.Errorf("it lacks body %d.%d", wanted[0].Serial, wanted[0].Ordinal)
		}
		return nil
	})
	return leading(reply.GetPieces()), err
}

// Inline returns the bytes of the first few of one shard's inline bodies. They have been checked against those bodies' hashes.
func (c *Client) Inline(ctx context.Context, shard int, request *pb.InlineRequest, bodies []*pb.Body) ([][]byte, error) {
	reply, err := ask(ctx, c, storeapi.Inline, shard, request, func(reply *pb.InlineReply) (err error) {
		if len(reply.Data) == 0 || len(reply.Data) > len(bodies) {
			return fmt.Errorf("it sent %d of %d bodies", len(reply.Data), len(bodies))
		}
		for i := 0; i < len(reply.Data) && err == nil; i++ {
			err = checkHash(reply.Data[i], bodies[i])
		}
		return err
	})
	return reply.GetData(), err
}
