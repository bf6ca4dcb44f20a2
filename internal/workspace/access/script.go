package access

import (
	"slices"
	"strings"
)

// WithLineFeeds returns a command such as `sh -ec TEXT` with the line ends that were meant, if its text was saved with carriage
// returns. A shell takes those for parts of words, so a gate can pass everything. One in the middle of a line may be wanted, and stays.
func WithLineFeeds(argv []string) []string {
	at := 1 + slices.IndexFunc(argv, func(word string) bool {
		return strings.HasPrefix(word, "-") && !strings.HasPrefix(word, "--") && strings.HasSuffix(word, "c")
	})
	if at == 0 || at == len(argv) || !strings.HasSuffix(argv[0], "sh") || !strings.Contains(argv[at], "\r") {
		return argv
	}
	text := strings.ReplaceAll(argv[at], "\r\n", "\n")
	if oneLine := !strings.Contains(text, "\n"); oneLine && (strings.HasSuffix(text, "\r") || strings.HasPrefix(text, "#")) {
		text = strings.ReplaceAll(text, "\r", "\n")
	}
	argv = slices.Clone(argv)
	argv[at] = strings.TrimSuffix(text, "\r") // $(cat FILE) takes only the last line feed away
	return argv
}
