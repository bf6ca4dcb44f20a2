package lifecycle

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A staging is the bodies that a run last staged. The stores keep them until the run ends, and an attempt that lost
// over a file which it only read is often followed by one that writes the same bytes. That one sends nothing.
type staging struct {
	uploads []storeclient.Upload // without their bytes
	proofs  []*pb.StageProof
	// The proofs are trusted only while no shard can have moved, since a store deletes a shard that leaves it.
	epoch uint64
	// overfilled is set once the run has filled the stores. Only its end frees them, so it must wait for no more room.
	overfilled error
}

// adopt reports whether uploads are the bodies that are staged, and if so gives them those bodies' names.
func (s *staging) adopt(uploads []storeclient.Upload, epoch uint64) bool {
	same := func(a, b storeclient.Upload) bool {
		return a.Shard == b.Shard && bytes.Equal(a.Body.Sha256, b.Body.Sha256)
	}
	if s.epoch != epoch || !slices.EqualFunc(s.uploads, uploads, same) {
		return false
	}
	for i, upload := range uploads {
		upload.Body.Ordinal = s.uploads[i].Body.Ordinal
	}
	return true
}

// stage returns proofs that a majority of each shard's stores have synced the uploads.
func (r *Run) stage(ctx context.Context, uploads []storeclient.Upload) ([]*pb.StageProof, error) {
	if len(uploads) == 0 {
		return nil, nil
	} else if r.staged.overfilled != nil {
		return nil, r.staged.overfilled
	}
	epoch := world{Run: r}.Settings().Epoch
	if r.staged.adopt(uploads, epoch) {
		return r.staged.proofs, nil
	}
	proofs, err := r.host.Stores.Stage(ctx, r.spec.Tenant, uploads)
	if errors.Is(err, storeapi.ErrOverfills) {
		r.staged.overfilled = err
	}
	if err != nil {
		return nil, err
	}
	r.staged = staging{uploads: make([]storeclient.Upload, len(uploads)), proofs: proofs, epoch: epoch}
	for i, upload := range uploads {
		// A copy, since placing the same effects again gives their bodies new ordinals.
		r.staged.uploads[i] = storeclient.Upload{Shard: upload.Shard, Body: upload.Body.CloneVT()}
	}
	return proofs, nil
}

// stageAndCall stages bodies and sends the request that refers to them, again whenever the stores
// that vouched for them no longer count.
func (r *Run) stageAndCall(ctx context.Context, uploads []storeclient.Upload, proofs *[]*pb.StageProof, staged func(), request *pb.Request) (*pb.Response, error) {
	for {
		var err error
		if *proofs, err = r.stage(ctx, uploads); err != nil {
			return nil, err
		}
		staged()
		response, err := r.callMakingWay(ctx, request)
		if err != nil || response.Status != pb.Response_STAGE_AGAIN {
			return response, err
		}
		r.staged = staging{}
	}
}
