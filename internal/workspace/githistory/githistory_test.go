package githistory

import (
	"errors"
	"strings"
	"testing"
)

func TestADamagedHistoryIsKnownForOne(t *testing.T) {
	id := strings.Repeat("a", 40)
	of04 := strings.ReplaceAll(`{"packs":[{"revision":"ID","data":{"name":"pack-ID.pack","size":300000},"index":{"name":"pack-ID.idx","size":9}}]}`, "ID", id)
	manifest, err := Parse([]byte(of04))
	if err != nil || manifest.ID == "" || len(manifest.Keys()) != 3 || manifest.Revisions()[0] != id {
		t.Fatalf("a manifest of release 0.4 is read as %+v, %v", manifest, err)
	}
	stored := map[string]bool{}
	for _, key := range manifest.Keys() {
		if err := manifest.CheckWhole(stored); !errors.Is(err, ErrDamaged) {
			t.Errorf("without %s: %v", key, err)
		}
		stored[key] = true
	}
	if err := manifest.CheckWhole(stored); err != nil {
		t.Error(err)
	}
	for _, bad := range []string{"x", "{}", strings.Replace(of04, id, "HEAD", 1), strings.Replace(of04, "pack-", "../", 1), strings.Replace(of04, ":9", ":-9", 1)} {
		if manifest, err := Parse([]byte(bad)); !errors.Is(err, ErrDamaged) || len(manifest.Packs) > 0 {
			t.Errorf("%s is read as %+v, %v", bad, manifest, err)
		}
	}
}
