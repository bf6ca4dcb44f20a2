package worker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/disk"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/worker/images"
	"github.com/branchyard/branchyard/internal/worker/sandbox"
	"github.com/branchyard/branchyard/internal/workspace/image"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var errImageRemoved = errors.New("it has been removed")

// useImage gives a command the image that now has some name, until release is called.
func (w *worker) useImage(ctx context.Context, name string, command *sandbox.Command) (release func(), err error) {
	for tried := ""; ; {
		named, findErr := image.Find(w.link.Config().Images, name, command.Tenant)
		if findErr != nil {
			return nil, findErr
		} else if named.Digest == tried {
			return nil, err
		}
		unpacked, release, useErr := w.images.Use(ctx, named.Digest, imageSource{w, command.Tenant})
		if useErr == nil {
			command.Rootfs, command.IsImage, command.ImageEnv = unpacked.Root, true, unpacked.Env
			asksForShared := slices.ContainsFunc(slices.Concat(command.Argv, command.Env), images.NamesCache)
			if !command.ColdCache && !asksForShared && unpacked.UsesCache() {
				command.ColdCache, command.CachesAtHome = true, true
			}
			return release, nil
		}
		// The name may have been given to another image meanwhile.
		tried, err = named.Digest, fmt.Errorf("unpack the image %q: %w", name, useErr)
	}
}

// imageSource implements images.Source, at one tenant's expense.
type imageSource struct {
	*worker
	tenant string
}

func (s imageSource) Manifest(ctx context.Context, digest string) (*api.ImageManifest, error) {
	manifest := &api.ImageManifest{}
	return manifest, s.read(ctx, image.ManifestPrefix+digest, manifest.UnmarshalVT)
}

func (s imageSource) Part(ctx context.Context, hash []byte) ([]byte, error) {
	// Stores are asked without end for a body that they have collected, so the key is looked at again now and then.
	const recheckInterval = time.Minute
	for {
		key, part := image.PartKey(hash), &pb.StoredPart{}
		if err := s.read(ctx, key, part.UnmarshalVT); err != nil {
			return nil, err
		}
		bounded, cancel := context.WithTimeout(ctx, recheckInterval)
		data, err := s.stores.RunBody(bounded, s.tenant, key, part.Body)
		expired := bounded.Err() != nil
		if cancel(); err == nil || !expired {
			return data, err
		}
	}
}

// read decodes a key's value at the head. The worker then knows the configuration as of that.
func (s imageSource) read(ctx context.Context, key string, decode func([]byte) error) error {
	position, err := s.link.Call(ctx, &pb.Request{Tenant: s.tenant, Call: &pb.Request_GetHead{GetHead: &pb.GetHead{}}})
	if err != nil {
		return err
	}
	if _, err := s.link.ConfigAtLeast(ctx, position.ConfigEpoch); err != nil {
		return err
	}
	value, found, err := s.stores.At(s.tenant, position.Head).ContextGet(ctx, key)
	switch {
	case errors.Is(err, storeclient.ErrCollected):
		return s.read(ctx, key, decode)
	case err != nil:
		return err
	case !found:
		return errImageRemoved
	}
	return decode(value)
}

// hasRoomForImage keeps images from taking the last of the disk.
func (w *worker) hasRoomForImage(bytes int64) bool {
	level, free, err := disk.Measure(vfs.Default, w.node.Dir)
	return err == nil && level == disk.Fine && uint64(bytes) < free/2
}

func (w *worker) evictImages(ctx context.Context) {
	named := func(digest string) bool {
		return slices.ContainsFunc(w.link.Config().Images, func(image *api.Image) bool { return image.Digest == digest })
	}
	if _, err := w.link.ConfigAtLeast(ctx, 1); err != nil {
		return
	}
	for sleep.For(ctx, 2*time.Second) {
		if err := w.images.Evict(time.Now(), named); err != nil {
			w.node.Log.Warn("cannot delete an unused image", "error", err)
		}
	}
}
