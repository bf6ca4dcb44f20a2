package ledger

import (
	"bytes"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestAFloodOfExportsForgetsOnlyItsTenantsOwn(t *testing.T) {
	s := NewState(1)
	s.applyExported(&pb.NotedExport{Tenant: "quiet", Dir: keys.Tree("docs"), Version: 1})
	for version := range uint64(2 * rememberedExports) {
		s.applyExported(&pb.NotedExport{Tenant: "busy", Dir: keys.Tree("src"), Version: version})
	}
	restored, err := Restore(bytes.NewReader(encode(t, s)))
	if err != nil {
		t.Fatal(err)
	}
	same(t, len(restored.exportsOf("docs/api")), 1)
	same(t, len(restored.exportsOf("")), 0)
	same(t, len(restored.exportsOf("src")), rememberedExports-1)
	same(t, restored.exportsOf("src")[0].Version, rememberedExports+1)
}
