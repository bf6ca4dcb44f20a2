package ledger

import (
	"fmt"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/image"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const maxImages = 1000

// setImage gives a name to an image, or takes the name away if there is no digest. No tenant is left without its image.
func (l *Leader) setImage(next *api.Image) error {
	config := l.state.config
	for _, tenant := range config.Tenants {
		if tenant.Image == next.Name && (next.Digest == "" || !image.Allows(next, tenant.Name)) {
			return fmt.Errorf("the tenant %q has the image %q: give it another first", tenant.Name, next.Name)
		}
	}
	if len(withImage(config.Images, next)) > maxImages {
		return fmt.Errorf("a cluster may have at most %d images", maxImages)
	}
	if err := limits.Check("the size of an image's list of tenants", int64(next.SizeVT()), tenantBytes); err != nil {
		return err
	}
	l.reconfigure(&pb.Reconfigured{SetImage: next})
	return nil
}

func withImage(images []*api.Image, next *api.Image) []*api.Image {
	if next.Digest != "" {
		return withNamed(images, next)
	}
	return slices.DeleteFunc(slices.Clone(images), func(old *api.Image) bool { return old.Name == next.Name })
}
