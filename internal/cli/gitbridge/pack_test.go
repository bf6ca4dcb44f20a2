package gitbridge

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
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
	// Each room is the least or the most that holds just so many commits.
	for _, count := range []int{1, 5, 1024, 2000, 3000} {
		p := &packer{repo: repo, dir: t.TempDir(), revision: tip}
		oldest, _ := repo.resolve(fmt.Sprint("main~", count-1))
		newer, _ := repo.resolve(fmt.Sprint("main~", max(count-2, 0)))
		size, err := p.sizeUpTo([]string{oldest})
		if err != nil {
			t.Fatal(err)
		}
		switch count {
		case 1:
			newer = ""
		case 3000:
			oldest = ""
		}
		for room, want := range map[int64]string{size: oldest, size - 1: newer} {
			const frame = 32 // a pack's header and checksum
			got, packed, err := (&packer{repo: repo, dir: t.TempDir(), revision: tip}).pack(githistory.Manifest{}, room)
			if err != nil || packed != (count > 1 || room == size) || strings.Join(got.Shallow, " ") != want || packed && got.Packs[0].Data.Size > room+frame {
				t.Errorf("with room for %d bytes, got %v, %v and %v", room, got, packed, err)
			}
		}
	}
}

func TestATagComesWithoutANewCommit(t *testing.T) {
	repo := repository{ctx: t.Context(), dir: t.TempDir()}
	if err := create(t.Context(), repo.dir, "main"); err != nil {
		t.Fatal(err)
	}
	var manifest githistory.Manifest
	stored := t.TempDir()
	stream := "commit refs/heads/main\ncommitter a <a@b> 1 +0000\ndata 0\n"
	for i := range 2*githistory.MaxPacks + 4 {
		_, err := repo.feed(stream, "fast-import")
		if err = errors.Join(err, os.RemoveAll(filepath.Join(stored, "joined"))); err != nil {
			t.Fatal(err)
		}
		tip, _ := repo.resolve("main")
		for _, isNew := range []bool{true, false} {
			var packed bool
			manifest, packed, err = (&packer{repo: repo, dir: stored, revision: tip}).pack(manifest, historyBytes)
			if _, bad := githistory.Parse(manifest.Encode()); err != nil || bad != nil || packed != isNew || len(manifest.Tags) != i || len(manifest.Imports()) != 1 {
				t.Fatalf("with %d tags, got %v, %v, %v and %v", i, manifest, packed, err, bad)
			}
		}
		if stream = fmt.Sprintf("reset refs/tags/v%d\nfrom %s\n", i, tip); i%2 == 1 {
			stream = fmt.Sprintf("tag v%d\nfrom %s\ntagger a <a@b> 1 +0000\ndata 0\n", i, tip)
		}
	}
}
