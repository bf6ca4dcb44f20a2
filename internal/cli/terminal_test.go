package cli

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"pgregory.net/rapid"
)

func onScreen(text string, step int) string {
	var out strings.Builder
	s := &screen{to: &out}
	for part := range slices.Chunk([]byte(text), step) {
		_, _ = s.Write(part)
	}
	s.flush()
	return out.String()
}

func TestAScreenKeepsTextAndSpellsOutCommands(t *testing.T) {
	for text, want := range map[string]string{
		"naïve 日本\t👩‍💻\r\n": "naïve 日本\t👩‍💻\r\n",
		"\x1b]0;x\a":        `\x1b]0;x\x07`,
		"bad\rgood\r":       `bad\x0dgood\x0d`,
		"\u009b2J\x9b\xe6":  `\u009b2J\x9b\xe6`,
		"a\u202eb\x7f":      `a\u202eb\u007f`,
	} {
		for step := 1; step <= len(text); step++ {
			if got := onScreen(text, step); got != want {
				t.Errorf("%q in writes of %d shows as %q", text, step, got)
			}
		}
	}
}

func TestNothingOnAScreenIsObeyed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		step := rapid.IntRange(1, 9).Draw(t, "step")
		shown := onScreen(string(rapid.SliceOf(rapid.Byte()).Draw(t, "bytes")), step)
		if rest := strings.NewReplacer("\r\n", "", "\n", "", "\t", "").Replace(shown); !utf8.ValidString(shown) || strings.ContainsFunc(rest, unicode.IsControl) {
			t.Fatalf("the terminal got %q", shown)
		}
		text, decoded := rapid.String().Draw(t, "text"), ""
		encoded, _ := json.Marshal(text)
		if err := json.Unmarshal([]byte(onScreen(string(encoded), step)), &decoded); err != nil || decoded != text {
			t.Fatalf("JSON for %q came to mean %q, %v", text, decoded, err)
		}
	})
}
