package gitshim

import (
	"cmp"
	"slices"
	"strings"
)

// A span is two names. The command may take back whatever the second has and the first lacks, or make a commit that
// does. The agent takes that for its own work, but other runs' commits may have come in between.
type span struct{ from, to string }

func (c *command) spans() []span {
	words, _ := beforeDashes(c.args)
	head, isApart := []string{"HEAD"}, c.location == otherWorkTree
	switch {
	case c.name == "revert":
		return rangesAmong(operands(words))
	case c.name == "rebase" && hasOption(c.args, "-i", "--interactive"):
		if _, rest := c.rebaseWords(); len(rest) > 0 {
			return []span{{rest[0], append(rest, "HEAD")[1]}}
		}
	case c.name == "commit-tree":
		var trees, parents []string
		for i, word := range words {
			if i > 0 && words[i-1] == "-p" {
				parents = append(parents, word)
			} else {
				trees = append(trees, word)
			}
		}
		return spansBetween(trees, parents)
	case isApart && (c.writesOnlyPaths() || c.name == "read-tree"):
		return spansBetween(words, head)
	case isApart && c.name == "reset" && !hasOption(c.args, "--hard", "--merge", "--keep"),
		isApart && (c.name == "update-ref" || c.name == "symbolic-ref") && slices.Contains(words, "HEAD"):
		return spansBetween(head, words) // its files stay as they are
	}
	return nil
}

func rangesAmong(words []string) []span {
	var from, to []string
	for _, word := range words {
		if lower, upper, isRange := strings.Cut(strings.Replace(word, "...", "..", 1), ".."); isRange {
			from, to = append(from, cmp.Or(lower, "HEAD")), append(to, cmp.Or(upper, "HEAD"))
		} else if strings.HasPrefix(word, "^") {
			from = append(from, word)
		} else {
			to = append(to, word)
		}
	}
	return spansBetween(from, to)
}

func spansBetween(from, to []string) (spans []span) {
	for _, lower := range revisionsAmong(from) {
		for _, upper := range revisionsAmong(to) {
			spans = append(spans, span{lower, upper})
		}
	}
	return spans
}
