package store

import (
	"slices"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

func TestWarningsSayWhatWillBeFullAndWhen(t *testing.T) {
	var seen trends
	var warnings []*api.Warning
	for second := int64(0); second <= 1200; second += 5 {
		warnings = seen.note(time.Unix(second, 0), "store-1", (1800-second)<<20, map[string]uint64{
			"CHANGELOG": limits.FileSize - uint64(87600-second)<<12, "idle": limits.FileSize / 2, "full": limits.FileSize - 10,
		})
	}
	want := []*api.Warning{
		{Kind: api.WarningDisk, Name: "store-1", BytesLeft: 600 << 20, SecondsLeft: new(uint64(600))},
		{Kind: api.WarningFile, Name: "full", BytesLeft: 10},
		{Kind: api.WarningFile, Name: "CHANGELOG", BytesLeft: 86400 << 12, SecondsLeft: new(uint64(86400))},
	}
	if !slices.EqualFunc(warnings, want, (*api.Warning).EqualVT) {
		t.Errorf("the warnings are %v", warnings)
	}
	if warnings = seen.note(time.Unix(1205, 0), "store-1", 1<<40, nil); len(warnings) > 0 {
		t.Errorf("with a larger disk and the files gone, the warnings are %v", warnings)
	}
}
