package ledger

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func settingsIn(left *pb.LedgerSnapshot) *pb.LedgerSnapshot {
	config := left.Config.CloneVT()
	config.Epoch = 0
	return &pb.LedgerSnapshot{Config: config, HadSecrets: slices.Sorted(slices.Values(left.HadSecrets))}
}

func TestSettingsRewindToAnyVersion(t *testing.T) {
	c, random := newCluster(t, Options{}), rand.New(rand.NewPCG(1, 2))
	var had []*pb.LedgerSnapshot // by version
	for range 40 {
		for range random.IntN(4) {
			switch name, n := fmt.Sprint("n", random.IntN(4)), random.IntN(3); random.IntN(3) {
			case 0:
				c.setTenant(&api.Tenant{Name: name, Weight: 1 + random.Uint32N(9), Secrets: []string{"A=private", "B=private"}[:n]})
			case 1:
				c.configure(&pb.Configure{SetImage: &api.Image{Name: name, Digest: strings.Repeat("sha256:"+strings.Repeat(fmt.Sprint(n), 64), min(n, 1))}}).ok()
			default:
				c.configure(&pb.Configure{KeepVersions: new(uint64(100 * n))}).ok()
			}
		}
		had = append(had, settingsIn(c.noteArchive(&api.ArchiveNote{}).ok().Ledger))
		c.commitSome(1)
	}
	c.failOver()
	for version, want := range had {
		left := c.noteArchive(&api.ArchiveNote{Confirmed: new(random.Uint64N(uint64(version) + 1))}).ok().Ledger.CloneVT()
		if encoded, _ := left.MarshalVT(); bytes.Contains(encoded, []byte("private")) {
			t.Fatalf("an archive is given %v", left)
		}
		same(t, RewindSettings(left, uint64(version)), uint64(version))
		if got := settingsIn(left); !got.EqualVT(want) {
			t.Fatalf("version %d had\n%v\nand gets\n%v", version, want, got)
		}
	}
}

func TestARewindSaysWhatWasForgotten(t *testing.T) {
	c := newCluster(t, Options{})
	for weight := range uint32(12) {
		c.commitSome(1)
		c.setTenant(&api.Tenant{Name: "red", Weight: weight + 1, RequiredCheck: []string{strings.Repeat("x", maxEarlierBytes/9)}})
	}
	left := c.noteArchive(&api.ArchiveNote{}).ok().Ledger.CloneVT()
	same(t, RewindSettings(left, 1), 4)
	same(t, left.Config.Tenants[1].Weight, 4)
}
