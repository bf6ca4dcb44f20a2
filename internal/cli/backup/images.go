package backup

import (
	"archive/tar"
	"context"
	"fmt"
	"io"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/workspace/image"
)

// imagePartName is that of each entry which holds a part of an image.
const imagePartName = "image-part"

func describeImages(ctx context.Context, cluster *client.Client, at uint64) (described []*api.AddImageRequest, err error) {
	images, err := cluster.Images(ctx)
	for _, named := range images {
		manifest, err := cluster.ImageManifestAt(ctx, named.Digest, &at)
		if err != nil {
			return nil, fmt.Errorf("the image %q: %w", named.Name, err)
		}
		described = append(described, &api.AddImageRequest{Name: named.Name, Tenants: named.Tenants, Manifest: manifest})
	}
	return described, err
}

func (w *writer) putImages(ctx context.Context, cluster *client.Client, images []*api.AddImageRequest) error {
	saved := map[string]bool{}
	for _, named := range images {
		for _, layer := range named.Manifest.Layers {
			for _, hash := range layer.Parts {
				if saved[string(hash)] {
					continue
				}
				data, err := cluster.ImagePartAt(ctx, hash, &w.Version)
				if err != nil {
					return fmt.Errorf("the image %q: %w", named.Name, err)
				}
				w.put(&tar.Header{Name: imagePartName, Mode: 0o644}, data)
				saved[string(hash)] = true
			}
		}
	}
	return nil
}

func (b *Backup) restoreImages(ctx context.Context, cluster *client.Client) error {
	if len(b.manifest.Images) == 0 {
		return nil
	}
	err := b.each(func(header *tar.Header, content io.Reader) error {
		if header.Name != imagePartName {
			return nil
		}
		data, err := io.ReadAll(io.LimitReader(content, image.PartBytes+1))
		if err == nil {
			_, err = cluster.PutImagePart(ctx, data)
		}
		return err
	})
	for _, named := range b.manifest.Images {
		if err == nil {
			_, err = cluster.AddImage(ctx, named.GetName(), named.GetManifest(), named.GetTenants()...)
		}
	}
	return err
}
