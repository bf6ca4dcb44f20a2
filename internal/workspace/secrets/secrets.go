// Package secrets hides a tenant's secrets in text.
package secrets

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/branchyard/branchyard/api"
)

// maskText stands where a secret was.
const maskText = "***"

// shortestLine is the length from which one line of a longer secret is hidden by itself. Shorter ones, such as a brace, are everywhere.
const shortestLine = 8

// Set holds the values to hide, longest first. Masking guards against a slip, such as `env` in a
// script. It cannot stop an agent that encodes a secret before printing it.
type Set [][]byte

// Of returns a tenant's secrets, with its hidden keys.
func Of(tenant *api.Tenant) (values Set) {
	add := func(value string) {
		for _, form := range forms(value) {
			values = append(values, []byte(form))
		}
	}
	for _, pair := range tenant.GetSecrets() {
		if _, value, _ := strings.Cut(pair, "="); value != "" {
			add(value)
		}
	}
	for _, key := range tenant.GetHiddenKeys() {
		add(key.Value)
	}
	slices.SortStableFunc(values, func(a, b []byte) int { return cmp.Compare(len(b), len(a)) })
	return values
}

// forms returns a value as the runtime itself may write it: plain or as the pattern of a search, and either as errors quote it.
func forms(value string) (all []string) {
	plain := []string{value, regexp.QuoteMeta(value)}
	// A diff, a search and a terminal each put something between a value's lines.
	for line := range strings.Lines(value) {
		if line = strings.TrimSpace(line); len(line) >= shortestLine || line != "" && line == strings.TrimSpace(value) {
			plain = append(plain, line)
		}
	}
	for _, form := range plain {
		quoted := strconv.Quote(form)
		all = append(all, form, quoted[1:len(quoted)-1])
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// Mask replaces each secret in text.
func (s Set) Mask(text string) string {
	if len(s) == 0 {
		return text
	}
	safe, _ := s.scan([]byte(text), false)
	return string(safe)
}

// MaskStream masks text that more may follow. It holds back an end that could be the start of a secret.
func (s Set) MaskStream(text []byte) (safe, held []byte) { return s.scan(text, true) }

// firstMatch returns where the first secret begins, or one that the text's end cuts short. With none, that is the end.
func (s Set) firstMatch(text []byte) int {
	first := len(text)
	for _, secret := range s {
		at := bytes.Index(text, secret)
		if at < 0 {
			at = max(len(text)-len(secret)+1, 0)
			for !bytes.HasPrefix(secret, text[at:]) {
				at++
			}
		}
		first = min(first, at)
	}
	return first
}

// scan may return a part of text as safe.
func (s Set) scan(text []byte, more bool) (safe, held []byte) {
	first := s.firstMatch(text)
	safe = text[:first:first] // it is copied only if it grows
	// Secrets may overlap, so each position is tried, and hiddenTo is where the matches so far end.
	// lastMatch is the start of the one that ends there.
	for at, hiddenTo, lastMatch := first, 0, 0; at < len(text); at++ {
		rest := text[at:]
		for _, secret := range s {
			switch {
			case secret[0] != rest[0]:
			case bytes.HasPrefix(rest, secret):
				if at >= hiddenTo {
					safe = append(safe, maskText...)
				}
				if at+len(secret) > hiddenTo {
					lastMatch, hiddenTo = at, at+len(secret)
				}
			case more && bytes.HasPrefix(secret, rest):
				if at < hiddenTo { // the match that it overlaps is held too, and gets its mask again
					return safe[:len(safe)-len(maskText)], bytes.Clone(text[lastMatch:])
				}
				return safe, bytes.Clone(rest)
			}
		}
		if at >= hiddenTo {
			safe = append(safe, text[at])
		}
	}
	return safe, nil
}
