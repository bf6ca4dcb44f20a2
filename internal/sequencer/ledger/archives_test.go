package ledger

import (
	"bytes"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func (c *cluster) noteArchive(note *api.ArchiveNote) *answer {
	return c.send(&pb.Request{Call: &pb.Request_Archive{Archive: note}})
}

func TestTheHorizonWaitsADayForAnArchive(t *testing.T) {
	c := newCluster(t, Options{})
	c.commitSome(2)
	c.noteArchive(&api.ArchiveNote{Url: "a"}).ok()
	c.configure(&pb.Configure{KeepVersions: new(uint64(1))}).ok()
	c.commitSome(8)
	same(t, c.follower.marks.Horizon, 2)
	c.noteArchive(&api.ArchiveNote{Url: "a", Confirmed: new(uint64(11))}).is(pb.Response_INVALID)
	c.noteArchive(&api.ArchiveNote{Url: "a", Confirmed: new(uint64(4))}).ok()
	c.noteArchive(&api.ArchiveNote{Url: "b", Confirmed: new(uint64(6))}).ok()
	c.failOver()
	c.pass(2 * pinGrace)
	same(t, c.follower.marks.Horizon, 4)
	c.noteArchive(&api.ArchiveNote{Url: "a", Forget: true}).ok()
	c.pass(3 * time.Second)
	same(t, c.follower.marks.Horizon, 6)

	// No change of leader starts the day again.
	for _, want := range []uint64{6, 9} {
		c.now = c.now.Add(archiveHold * 3 / 5)
		c.failOver()
		c.pass(3 * time.Second)
		same(t, c.follower.marks.Horizon, want)
	}
}

func TestAnArchiveThatLostAnObjectConfirmsNothingAndStillHolds(t *testing.T) {
	c := newCluster(t, Options{})
	c.commitSome(4)
	c.noteArchive(&api.ArchiveNote{Url: "a", Confirmed: new(uint64(3))}).ok()
	c.noteArchive(&api.ArchiveNote{Url: "a", Lost: true}).ok()
	same(t, c.follower.marks.Archives[0].Confirmed, false)
	same(t, c.follower.marks.Archives[0].Needs, 3)
	c.noteArchive(&api.ArchiveNote{Url: "a", Confirmed: new(uint64(3))}).ok()
	same(t, c.follower.marks.Archives[0].Confirmed, true)
}

func TestAnArchiveIsGivenNoSecretOrToken(t *testing.T) {
	c := newCluster(t, Options{})
	c.setTenant(&api.Tenant{
		Name: "red", Weight: 3, Secrets: []string{"A=private"}, TokenHashes: [][]byte{[]byte("private")},
		HiddenKeys: []*api.HiddenKey{{Name: "B", Value: "private"}},
	})
	c.boot("private", roleGateway, 20)
	given := c.noteArchive(&api.ArchiveNote{}).ok().Ledger
	if encoded, err := given.MarshalVT(); err != nil || bytes.Contains(encoded, []byte("private")) || given.Config.Trust != nil {
		t.Errorf("it has %v", given)
	}
	same(t, given.HadSecrets[0], "red")
	same(t, given.Config.Tenants[1].Weight, 3)
	same(t, len(c.follower.tenants["red"].Secrets), 1)
}

func TestAnHeirCountsAsTheLedgerDid(t *testing.T) {
	c := newCluster(t, Options{})
	c.commitSome(2)
	heir := NewHeir(c.noteArchive(&api.ArchiveNote{}).ok().Ledger)
	c.setTenant(&api.Tenant{Name: "red", Weight: 1})
	c.startAs("red", "a").submit(nil, create("d/file")).commits()
	c.start("b").submit(nil, create("other")).commits()
	heir.AddEnd(c.ends["a"])
	heir.AddEnd(c.ends["b"])
	last := c.noteArchive(&api.ArchiveNote{}).ok()
	got := heir.State(&pb.ArchivePosition{Index: last.Index, Ledger: last.Ledger}, 0)
	if left := got.bequest(); !(&pb.LedgerSnapshot{Totals: left.Totals}).EqualVT(&pb.LedgerSnapshot{Totals: last.Ledger.Totals}) || left.Totals[1].Bytes == 0 {
		t.Errorf("it has %v, and the ledger %v", left.Totals, last.Ledger.Totals)
	}
	same(t, got.head, 4)
	same(t, got.runs.nextSerial, c.follower.runs.nextSerial)
}
