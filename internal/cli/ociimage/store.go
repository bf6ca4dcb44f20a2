package ociimage

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/klauspost/compress/zstd"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/worker/images"
	"github.com/branchyard/branchyard/internal/workspace/image"
)

// Store checks an image's layers as a worker will, stores their parts, and returns the manifest that names those.
// It keeps files in the folder scratch. progress is told of the bytes so far.
func Store(ctx context.Context, cluster *client.Client, source v1.Image, scratch string, progress func(int64)) (*api.ImageManifest, error) {
	text, err := source.RawConfigFile()
	if err != nil {
		return nil, err
	}
	layers, err := source.Layers()
	if err != nil {
		return nil, err
	}
	config, err := image.ParseConfig(text, len(layers))
	if err != nil {
		return nil, err
	}
	root, err := os.MkdirTemp(scratch, "root")
	if err != nil {
		return nil, err
	}
	trial, err := images.NewTrial(root)
	if err != nil {
		return nil, err
	}
	defer trial.Close()
	manifest := &api.ImageManifest{Config: text}
	u := &uploader{ctx: ctx, cluster: cluster, progress: progress, trial: trial}
	for i, layer := range layers {
		u.stored = &api.ImageLayer{}
		if err := u.storeLayer(layer, config.RootFS.DiffIDs[i]); err != nil {
			return nil, fmt.Errorf("layer %d: %w", i+1, err)
		}
		manifest.Layers = append(manifest.Layers, u.stored)
	}
	return manifest, trial.Finish()
}

// An uploader cuts what it is given into parts.
type uploader struct {
	ctx      context.Context
	cluster  *client.Client
	progress func(int64)
	trial    *images.Trial
	bytes    int64
	stored   *api.ImageLayer
	part     []byte
}

// storeLayer compresses a layer anew. So it has the same parts from any source, and every worker unpacks it faster.
func (u *uploader) storeLayer(layer v1.Layer, diffID string) error {
	// Such a layer would be fetched from whatever address the image names.
	if kind, err := layer.MediaType(); err != nil || !kind.IsDistributable() {
		return cmp.Or(err, fmt.Errorf("it is of the type %s, which is kept outside the image", kind))
	}
	content, err := layer.Uncompressed()
	if err != nil {
		return err
	}
	defer content.Close()
	// The library takes all of an archive's layers to be plain if the first is.
	plain, err := image.Decompress(content)
	if err != nil {
		return err
	}
	defer plain.Close()
	compressed, err := zstd.NewWriter(u)
	if err != nil {
		return err
	}
	err = u.trial.Apply(io.TeeReader(plain, compressed), diffID)
	if err := cmp.Or(err, compressed.Close()); err != nil {
		return err
	}
	return u.flush()
}

func (u *uploader) Write(p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		size := min(len(p)-n, image.PartBytes-len(u.part))
		u.part, n = append(u.part, p[n:n+size]...), n+size
		if len(u.part) == image.PartBytes {
			err = u.flush()
		}
	}
	return n, err
}

func (u *uploader) flush() error {
	if len(u.part) == 0 {
		return nil
	}
	hash, err := u.cluster.PutImagePart(u.ctx, u.part)
	u.stored.Parts, u.bytes = append(u.stored.Parts, hash), u.bytes+int64(len(u.part))
	u.part = nil // a try that was given up on may still be reading it
	u.progress(u.bytes)
	return err
}
