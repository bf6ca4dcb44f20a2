package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/image"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestASweepSparesWhatIsNamedOrStillArriving(t *testing.T) {
	now := time.Now()
	old, recent := now.Add(-2*uploadLimit).UnixNano(), now.UnixNano()
	var entries []*pb.Entry
	manifest := func(digest string, added int64, parts ...string) string {
		layer := &api.ImageLayer{}
		for _, part := range parts {
			layer.Parts = append(layer.Parts, []byte(part))
		}
		value, _ := (&api.ImageManifest{AddedUnixNs: added, Layers: []*api.ImageLayer{layer}}).MarshalVT()
		entries = append(entries, &pb.Entry{Name: image.ManifestPrefix + digest, Content: value})
		return image.ManifestPrefix + digest
	}
	part := func(hash string, stored int64) string {
		value, _ := (&pb.StoredPart{StoredUnixNs: stored}).MarshalVT()
		entries = append(entries, &pb.Entry{Name: image.PartKey([]byte(hash)), Content: value})
		return image.PartKey([]byte(hash))
	}
	manifest("named", old, "shared")
	manifest("about to be named", recent, "awaited")
	part("shared", old)
	part("awaited", old)
	part("arriving", recent)
	want := []string{
		manifest("removed", recent-1, "shared", "own"), manifest("never named", old),
		part("own", recent), part("abandoned", old),
	}
	got, err := unusedImageKeys(entries, []*api.Image{{Digest: "named"}}, &api.Image{AddedUnixNs: recent - 1}, now)
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q and %v, want %q", got, err, want)
	}
}
