package format

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/mod/semver"
)

// punctuation is in the order of the Unicode collation algorithm, which puts all of it before the digits.
const punctuation = " _-,;:!?.'\"()[]{}@*/\\&#%`^+<=>|~$"

// localeOrder sorts ASCII as JavaScript's localeCompare does for English, which is what npm uses.
// Case only breaks ties, with small letters first.
func localeOrder(key string) string {
	letters, cases := make([]byte, len(key)), make([]byte, len(key))
	for i, c := range []byte(key) {
		if rank := strings.IndexByte(punctuation, c); rank >= 0 {
			c = byte(rank + 1)
		} else if 'A' <= c && c <= 'Z' {
			c, cases[i] = c-'A'+'a', 1
		}
		letters[i] = c
	}
	return string(letters) + "\x00" + string(cases)
}

// listedOrder sorts the listed keys as they are listed, and any others after them.
func listedOrder(keys ...string) func(string) string {
	return func(key string) string {
		if index := slices.Index(keys, key); index >= 0 {
			return string(rune(index))
		}
		return string(rune(len(keys))) + key
	}
}

// versionOrder sorts Go's semantic versions by precedence.
func versionOrder(version string) string {
	number := func(digits string) string { return fmt.Sprintf("\x01%c%s", len(digits), digits) }
	prerelease := semver.Prerelease(version)
	order := ""
	for part := range strings.SplitSeq(strings.TrimSuffix(strings.TrimPrefix(semver.Canonical(version), "v"), prerelease), ".") {
		order += number(part)
	}
	if prerelease == "" {
		return order + "\x03"
	}
	for part := range strings.SplitSeq(prerelease[1:], ".") {
		if strings.Trim(part, "0123456789") == "" {
			order += number(part)
		} else {
			order += "\x02" + part + "\x00"
		}
	}
	return order + "\x00"
}
