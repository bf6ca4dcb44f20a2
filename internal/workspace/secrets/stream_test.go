package secrets

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
)

// maskEachByte is the definition of Mask. Secrets that overlap share one mask.
func maskEachByte(s Set, text string) string {
	var masked strings.Builder
	hiddenTo := 0
	for at := range len(text) {
		for _, secret := range s {
			if !strings.HasPrefix(text[at:], string(secret)) {
				continue
			}
			if at >= hiddenTo {
				masked.WriteString(maskText)
			}
			hiddenTo = max(hiddenTo, at+len(secret))
		}
		if at >= hiddenTo {
			masked.WriteByte(text[at])
		}
	}
	return masked.String()
}

// maskInPieces ends a write after each byte whose bit is set in cuts. Like a pipe's reader, it reuses its buffer.
func maskInPieces(t *testing.T, s Set, text string, cuts int) string {
	var masked, held, buffer, safe []byte
	for from, to := 0, 1; to <= len(text); to++ {
		if to < len(text) && cuts>>(to-1)&1 == 0 {
			continue
		}
		clear(buffer)
		given := string(held) + text[from:to]
		buffer = append(buffer[:0], given...)
		safe, held = s.MaskStream(buffer)
		if string(buffer) != given || len(held) >= 2*len(s[0]) {
			t.Fatalf("with the secrets %q, %q was left as %q, and %q was held", s, given, buffer, held)
		}
		masked = append(masked, safe...)
		from = to
	}
	return string(masked) + s.Mask(string(held))
}

func TestEverySplitOfAStreamIsMaskedLikeTheWhole(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		letters := "ab*\n"[:2+random.IntN(3)]
		word := func(longest int) string {
			word := make([]byte, 1+random.IntN(longest))
			for i := range word {
				word[i] = letters[random.IntN(len(letters))]
			}
			return string(word)
		}
		tenant := &api.Tenant{}
		for range 1 + random.IntN(3) {
			tenant.Secrets = append(tenant.Secrets, "KEY="+word(4))
		}
		s, text := Of(tenant), word(9)
		want := maskEachByte(s, text)
		if got := s.Mask(text); got != want {
			t.Fatalf("with the secrets %q, %q became %q, want %q", s, text, got, want)
		}
		for cuts := range 1 << (len(text) - 1) {
			if got := maskInPieces(t, s, text, cuts); got != want {
				t.Fatalf("with the secrets %q, %q cut at %b became %q, want %q", s, text, cuts, got, want)
			}
		}
	}
}
