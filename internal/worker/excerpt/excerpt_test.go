package excerpt

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestAnExcerptIsBoundedText(t *testing.T) {
	whole := strings.Repeat("x", startBytes+endBytes-1) + "\n"
	start, end := strings.Repeat("s", startBytes), strings.Repeat("e", endBytes)
	for written, want := range map[string]string{
		"":                           "",
		"a\r\n\tb\x00\x1b[1m\xffé\r": "a\n\tb??[1m?é?\n",
		whole:                        whole,
		start + strings.Repeat("m", 100_000) + end: start + "\n[100000 bytes are left out]\n" + end + "\n",
	} {
		for _, step := range []int{1, 1000, 1 << 20} {
			var e Excerpt
			for part := range slices.Chunk([]byte(written), step) {
				fmt.Fprintf(&e, "%s", part)
			}
			if got := e.String(); got != want {
				t.Errorf("%.40q in steps of %d gave %d bytes, %.40q", written, step, len(got), got)
			}
		}
	}
}
