package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/lazy"
	"github.com/branchyard/branchyard/internal/workspace/image"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var imageName = lazy.Regexp(`^[A-Za-z0-9][A-Za-z0-9._:/-]{0,127}$`)

func (g *gateway) ListImages(ctx context.Context, _ *api.Empty) (*api.ImageList, error) {
	who, list := callerOf(ctx), &api.ImageList{}
	for _, found := range who.roster.config.Images {
		if who.operator {
			list.Images = append(list.Images, found)
		} else if image.Allows(found, who.tenant) {
			shown := found.CloneVT()
			shown.Tenants = nil
			list.Images = append(list.Images, shown)
		}
	}
	return list, nil
}

func mayManageImages(who *caller) error {
	return who.mustBeOperator("manage images")
}

func (g *gateway) AddImage(ctx context.Context, request *api.AddImageRequest) (*api.Image, error) {
	who := callerOf(ctx)
	if err := mayManageImages(who); err != nil {
		return nil, err
	}
	if !imageName().MatchString(request.Name) {
		return nil, invalid("%.200q is not an image's name: use up to 128 letters, digits and . _ : / -", request.Name)
	}
	for _, tenant := range request.Tenants {
		if who.roster.tenants[tenant] == nil {
			return nil, invalid("there is no tenant %.200q", tenant)
		}
	}
	if former := imageNamed(who, request.Name); len(former.GetTenants()) > 0 && len(request.Tenants) == 0 {
		request.Tenants = former.Tenants // a new version must not become everyone's by an oversight
	}
	added := &api.Image{Name: request.Name, Tenants: request.Tenants, AddedUnixNs: time.Now().UnixNano()}
	if request.Manifest == nil {
		return added, nil
	}
	if err := image.CheckManifest(request.Manifest); err != nil {
		return nil, invalid("%v", err)
	}
	added.Digest, request.Manifest.AddedUnixNs = image.Digest(request.Manifest.Config), added.AddedUnixNs
	ctx, cancel := context.WithTimeout(ctx, namingLimit)
	defer cancel()
	var err error
	if added.Bytes, err = g.putManifest(ctx, request.Manifest); err != nil {
		return nil, err
	}
	return added, g.setImage(ctx, request.Fence, added)
}

func (g *gateway) RemoveImage(ctx context.Context, request *api.ImageRequest) (*api.Empty, error) {
	if err := mayManageImages(callerOf(ctx)); err != nil {
		return nil, err
	}
	if !imageName().MatchString(request.Name) {
		return nil, invalid("%.200q is not an image's name", request.Name)
	}
	return &api.Empty{}, g.setImage(ctx, request.Fence, &api.Image{Name: request.Name})
}

// setImage changes what a name stands for, and then deletes what no name needs.
func (g *gateway) setImage(ctx context.Context, fence *api.Fence, next *api.Image) error {
	who := callerOf(ctx)
	if err := g.configure(ctx, who.fence(fence, "the image "+next.Name), &pb.Configure{SetImage: next}); err != nil {
		return err
	}
	if err := g.sweepImages(ctx, imageNamed(who, next.Name)); err != nil {
		g.node.Log.Warn("unused images stay until the next change of an image", "error", err)
	}
	return nil
}

func imageNamed(who *caller, name string) *api.Image {
	images := who.roster.config.Images
	if at := slices.IndexFunc(images, func(image *api.Image) bool { return image.Name == name }); at >= 0 {
		return images[at]
	}
	return nil
}

func (g *gateway) GetImageManifest(ctx context.Context, request *api.Image) (*api.ImageManifest, error) {
	if err := callerOf(ctx).mustBeOperator("read images"); err != nil {
		return nil, err
	}
	value, err := g.imageValue(ctx, image.ManifestPrefix+request.Digest, request.At)
	if err != nil {
		return nil, err
	}
	manifest := &api.ImageManifest{}
	return manifest, manifest.UnmarshalVT(value)
}

// checkImage rests on settings that can change, so the run that it rejects may have been accepted before.
func checkImage(who *caller, spec *api.RunSpec, tenant *api.Tenant) error {
	if spec.Image == "" {
		return nil
	}
	if _, err := image.Find(who.roster.config.Images, spec.Image, tenant.Name); err != nil {
		return invalid("%v", err)
	}
	return nil
}
