package dashboard

import (
	"strings"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
)

func TestSigningInLeadsOnlyToOwnPages(t *testing.T) {
	for wanted, want := range map[string]string{
		"/run?id=a%26b": "/run?id=a%26b", "/runs?state=live": "/runs?state=live", "": "/", "/logout": "/",
		"//example.test/": "/", `/\example.test`: "/", "https://example.test/run?id=a": "/run?id=a", "javascript:alert(1)": "/",
	} {
		if got := ownPage(wanted); got != want {
			t.Errorf("%q leads to %q, want %q", wanted, got, want)
		}
	}
}

func TestPlainText(t *testing.T) {
	for text, want := range map[string]string{
		"\x1b[38;5;196mred\x1b(B\x1b[m\x1b[K":              "red",
		"\x1b]8;;http://example.test\x1b\\a\x1b]8;;\x1b\\": "a",
		"10%\r20%\r\n\tdone\n":                             "10%\n20%\n\tdone\n",
		"a\x1b\u202e\xffb":                                 "a\ufffd\ufffd\ufffdb",
	} {
		if got := plain(text); got != want {
			t.Errorf("%q shows as %q, want %q", text, got, want)
		}
	}
}

func TestACampaignsChartIsFlatBetweenChanges(t *testing.T) {
	second := int64(time.Second)
	page := chartOf(&api.Campaign{Total: 2, Committed: 2, State: api.CampaignDone, Progress: []*api.CampaignProgress{
		{}, {UnixNs: second, Succeeded: 1, Failed: 1}, {UnixNs: 100 * second, Succeeded: 2},
	}}, time.Now())
	if !strings.Contains(page.SucceededLine, "1.0,50.0 100.0,50.0 100.0,1.0") || !strings.Contains(page.FailedLine, "1.0,50.0 100.0,50.0 100.0,99.0") {
		t.Errorf("the lines are %q and %q", page.SucceededLine, page.FailedLine)
	}
}
