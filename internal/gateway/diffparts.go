package gateway

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const diffPartBytes = 4 << 20

// A diffStream sends changed files. With whole set, the data of a large one follows it in parts.
type diffStream struct {
	*connect.ServerStream[api.FileDiff]
	whole bool
}

// sendStored sends the parts of one side. It holds one part at a time.
func (s diffStream) sendStored(ctx context.Context, at storeclient.Snapshot, path string, file *pb.Entry) error {
	for offset := int64(0); file.Kind == pb.Entry_FILE && offset < int64(file.Size); offset += diffPartBytes {
		part, err := patiently(ctx, func(ctx context.Context) ([]byte, error) {
			return at.ReadRange(ctx, path, file, offset, diffPartBytes)
		})
		if err != nil {
			return err
		}
		if err := s.Send(&api.FileDiff{Part: part}); err != nil {
			return err
		}
	}
	return nil
}

// sendKept sends the parts of both sides of a kept change.
func (s diffStream) sendKept(ctx context.Context, fork storeclient.Snapshot, old *pb.Entry, m *pb.Mutation) error {
	if err := s.sendStored(ctx, fork, m.Key, old); err != nil {
		return err
	}
	after := m.Body.GetInline()
	if m.Op == pb.Mutation_EDIT_FILE {
		before, err := content(ctx, fork, m.Key, old)
		if err != nil {
			return err
		}
		edited, err := edit.Apply(rope.New(before), m.Edit)
		if err != nil {
			return err
		}
		after = edited.Bytes()
	}
	return s.sendParts(after)
}

func (s diffStream) sendParts(side []byte) error {
	for part := range slices.Chunk(side, diffPartBytes) {
		if err := s.Send(&api.FileDiff{Part: part}); err != nil {
			return err
		}
	}
	return nil
}
