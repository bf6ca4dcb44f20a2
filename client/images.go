package client

import (
	"context"
	"crypto/sha256"
	"errors"

	"github.com/branchyard/branchyard/api"
)

// Images lists the images that the caller may use.
func (c *Client) Images(ctx context.Context) ([]*api.Image, error) {
	list, err := unary(ctx, c, service.ListImages, &api.Empty{})
	return list.GetImages(), err
}

// PutImagePart stores up to 8 MiB of a layer, and returns its SHA-256. It sends nothing that the cluster has already.
func (c *Client) PutImagePart(ctx context.Context, data []byte) ([]byte, error) {
	hash := sha256.Sum256(data)
	_, err := unary(ctx, c, service.PutImagePart, &api.ImagePart{Sha256: hash[:]})
	if errors.Is(err, ErrNotFound) {
		_, err = unary(ctx, c, service.PutImagePart, &api.ImagePart{Sha256: hash[:], Data: data})
	}
	return hash[:], err
}

// AddImage gives a name to an image whose parts are stored, for some tenants or else for all.
// With a nil manifest it changes nothing, and only finds out whether the rest would be accepted.
func (c *Client) AddImage(ctx context.Context, name string, manifest *api.ImageManifest, tenants ...string) (*api.Image, error) {
	return fenced(ctx, c, service.AddImage, func(fence *api.Fence) *api.AddImageRequest {
		return &api.AddImageRequest{Name: name, Tenants: tenants, Manifest: manifest, Fence: fence}
	})
}

// RemoveImage takes a name away, if it is there, and deletes what no other name needs.
func (c *Client) RemoveImage(ctx context.Context, name string) error {
	_, err := fenced(ctx, c, service.RemoveImage, func(fence *api.Fence) *api.ImageRequest {
		return &api.ImageRequest{Name: name, Fence: fence}
	})
	return err
}

// ImageManifest returns what the image with some digest is made of.
func (c *Client) ImageManifest(ctx context.Context, digest string) (*api.ImageManifest, error) {
	return c.ImageManifestAt(ctx, digest, nil)
}

// ImageManifestAt is ImageManifest at a version.
func (c *Client) ImageManifestAt(ctx context.Context, digest string, at *uint64) (*api.ImageManifest, error) {
	return unary(ctx, c, service.GetImageManifest, &api.Image{Digest: digest, At: at})
}

// ImagePart returns the part of a layer that has some SHA-256.
func (c *Client) ImagePart(ctx context.Context, hash []byte) ([]byte, error) {
	return c.ImagePartAt(ctx, hash, nil)
}

// ImagePartAt is ImagePart at a version.
func (c *Client) ImagePartAt(ctx context.Context, hash []byte, at *uint64) ([]byte, error) {
	part, err := unary(ctx, c, service.GetImagePart, &api.ImagePart{Sha256: hash, At: at})
	return part.GetData(), err
}
