package access

import (
	"slices"
	"strings"
)

// ScriptOf returns the text that a command such as `sh -ec TEXT` runs, or "" if it has none.
func ScriptOf(argv []string) string {
	at := slices.IndexFunc(argv, func(word string) bool {
		return strings.HasPrefix(word, "-") && !strings.HasPrefix(word, "--") && strings.HasSuffix(word, "c")
	})
	if at < 0 || at+1 == len(argv) || !strings.HasSuffix(argv[0], "sh") {
		return ""
	}
	return argv[at+1]
}
