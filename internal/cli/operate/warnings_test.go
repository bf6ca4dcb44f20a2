package operate

import (
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
)

func TestWarningsAreSentences(t *testing.T) {
	var out strings.Builder
	printWarnings(&out, []*api.Warning{
		{Kind: api.WarningDisk, Name: "store-1", BytesLeft: 3 << 30, SecondsLeft: new(uint64(11000))},
		{Kind: api.WarningFile, Name: "NEWS", BytesLeft: 10},
	})
	for _, want := range []string{"the disk of store-1 will be full in about 3 hours (3.0 GiB left)", "the merged file NEWS is nearly full (10 B left)"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q is missing from %q", want, out.String())
		}
	}
}
