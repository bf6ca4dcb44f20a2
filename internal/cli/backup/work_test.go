package backup

import (
	"slices"
	"testing"
)

func TestAnOldCheckWithCarriageReturnsIsRestoredWithLineFeeds(t *testing.T) {
	check := []string{"sh", "-c", "# gate\r\n! grep -q bad file\r"}
	if mendLineEnds(check); !slices.Equal(check, []string{"sh", "-c", "# gate\n! grep -q bad file\n"}) {
		t.Errorf("it became %q", check)
	}
}
