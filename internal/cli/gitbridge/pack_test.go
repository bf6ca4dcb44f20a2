package gitbridge

import (
	"fmt"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/githistory"
)

func TestAHistoryIsCutToFit(t *testing.T) {
	repo := repository{ctx: t.Context(), dir: t.TempDir()}
	var stream strings.Builder
	for i := range 3000 {
		fmt.Fprintf(&stream, "commit refs/heads/main\ncommitter a <a@b> %d +0000\ndata 0\nM 644 inline f\ndata 4\n%04[1]d\n", i)
	}
	if err := create(t.Context(), repo.dir, "main"); err != nil {
		t.Fatal(err)
	}
	if _, err := repo.feed(stream.String(), "fast-import"); err != nil {
		t.Fatal(err)
	}
	tip, _ := repo.resolve("main")
	oldest, _ := repo.resolve("main~1023")
	for room, want := range map[int64]string{10: "", 10_000: tip, 300_000: oldest, 3_000_000: ""} {
		got, packed, err := (&packer{repo: repo, dir: t.TempDir(), revision: tip}).pack(githistory.Manifest{}, room)
		if err != nil || packed != (room > 10) || strings.Join(got.Shallow, " ") != want || packed && got.Packs[0].Data.Size > room {
			t.Errorf("with room for %d bytes, got %v, %v and %v", room, got, packed, err)
		}
	}
}
