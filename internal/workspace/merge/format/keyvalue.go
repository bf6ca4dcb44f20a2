package format

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/base/lazy"
)

// KeyValueName names the format of key=value lines. A key is every byte before the first "=". A line with no
// "=" must be blank or start with "#". A value may be a count, so equal changes to one key conflict.
const KeyValueName = "key=value"

var keyValue = &Format{Name: KeyValueName, parse: parseKeyValue, Plain: true, Pairs: &Pairs{
	Path: topLevel,
	Value: func(entry, key string) (int, int) {
		return len(key) + 1, len(strings.TrimSuffix(strings.TrimSuffix(entry, "\n"), "\r"))
	},
	Entry: func(key, value, _ string) string { return key + "=" + value + "\n" },
	Check: CheckPair,
	Alias: SettingOf,
}}

// KeyOf returns the key of a key=value line, and whether it is one.
func KeyOf(line []byte) (key []byte, isPair bool) {
	key, _, isPair = bytes.Cut(line, []byte("="))
	return key, isPair
}

// dressedKey finds a setting's name among what shells, make and Java's properties allow around it.
var dressedKey = lazy.Regexp(`^\s*(?:(?:export|readonly|declare|typeset|local|set|override)\s+(?:-\w+\s+)*)*(.*?)\s*(?::\s.*|\s[:?+]+)?$`)

// SettingOf returns the name that a key sets: "A" for "export A ".
func SettingOf(key string) string {
	if strings.ContainsAny(key, " \t") {
		if found := dressedKey().FindStringSubmatch(key); found != nil {
			return found[1]
		}
	}
	return key
}

// IsSimplePair reports whether a line sets just its key, whatever lines follow it.
func IsSimplePair(line []byte) bool {
	key, value, isPair := strings.Cut(string(bytes.TrimSuffix(line, []byte("\n"))), "=")
	return isPair && SettingOf(key) == key && isText(key) && !endsInEscape(value) && openQuote(value) == ""
}

func endsInEscape(text string) bool {
	text = strings.TrimSuffix(text, "\r")
	return (len(text)-len(strings.TrimRight(text, `\`)))%2 == 1
}

// openQuote returns the quote that a value starts with, unless it has another.
func openQuote(value string) string {
	value = strings.TrimSpace(value)
	if value != "" && (value[0] == '"' || value[0] == '\'') && !strings.Contains(value[1:], value[:1]) {
		return value[:1]
	}
	return ""
}

// CheckPair accepts a key and a value that make exactly one key=value line.
func CheckPair(key, value string) error {
	if strings.ContainsAny(key, "=\n\x00") || strings.HasPrefix(key, ByteOrderMark) {
		return fmt.Errorf("the key %q holds a \"=\", a line feed, a zero byte or a byte order mark", key)
	}
	if strings.Contains(value, "\n") {
		return fmt.Errorf("the value for %q holds a line feed", key)
	}
	if endsInEscape(value) {
		return fmt.Errorf("the value for %q ends in a backslash, which would join the next line to it", key)
	}
	return nil
}

func parseKeyValue(text string, start int) (*Node, error) {
	root, unclosed := &Node{}, map[string]bool{}
	for lines := splitLines(text, start); len(lines) > 0; {
		l, count := lines[0], 1
		key, _, isPair := strings.Cut(l.text, "=")
		switch {
		case !isText(key):
			return nil, errNotText
		case isPair:
			if count = pairLength(lines, unclosed); count > len(lines) {
				return nil, fmt.Errorf("the value for %q ends in a backslash", key)
			}
			root.Children = append(root.Children, pair(key, lines[:count]))
		case l.isRemark():
			root.Children = append(root.Children, l.remark())
		default:
			return nil, l.unexpected("key=value")
		}
		lines = lines[count:]
	}
	return root, nil
}

// pairLength returns how many lines the first one's value takes, in quotes or by backslashes, even if that is more
// than there are. unclosed gathers the quotes that no later line ends with.
func pairLength(lines []line, unclosed map[string]bool) int {
	count := 1
	if lines[0].isRemark() {
		return count
	}
	_, value, _ := strings.Cut(lines[0].text, "=")
	if quote := openQuote(value); quote != "" && !unclosed[quote] {
		last := slices.IndexFunc(lines[1:], func(l line) bool { return strings.HasSuffix(strings.TrimSpace(l.text), quote) })
		count, unclosed[quote] = last+2, last < 0
	}
	for count <= len(lines) && endsInEscape(lines[count-1].text) {
		count++
	}
	return count
}

// pair makes one entry of some lines. To a program that joins no lines, each is a setting.
func pair(key string, lines []line) *Node {
	node := &Node{Key: key, Start: lines[0].start, End: lines[len(lines)-1].end, Count: true, Irregular: len(lines) > 1}
	for _, l := range lines {
		if dressed, _, isPair := strings.Cut(l.text, "="); isPair && !l.isRemark() && SettingOf(dressed) != key {
			node.Aliases = append(node.Aliases, SettingOf(dressed))
		}
	}
	return node
}

// Pairs lets the typed operations get and set an entry.
type Pairs struct {
	// Path returns the keys that lead from the root to the entry for key, or to where it would be added.
	Path func(root *Node, key string) []string
	// Scattered says that a missing key could be added elsewhere than at its Path.
	Scattered bool
	// Value returns where the value lies in an entry's text.
	Value func(entry, key string) (from, to int)
	// Entry returns the text of a new entry, with LF endings. sibling is the text of a neighbour, or empty.
	Entry func(key, value, sibling string) string
	// Check refuses a key or a value that would make something other than one entry.
	Check func(key, value string) error
	// Alias, if set, returns what else an entry with this key would set.
	Alias func(key string) string
}

func topLevel(_ *Node, key string) []string { return []string{key} }
