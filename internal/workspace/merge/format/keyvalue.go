package format

import (
	"bytes"
	"fmt"
	"strings"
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
}}

// KeyOf returns the key of a key=value line, and whether it is one.
func KeyOf(line []byte) (key []byte, isPair bool) {
	key, _, isPair = bytes.Cut(line, []byte("="))
	return key, isPair
}

// CheckPair accepts a key and a value that make exactly one key=value line.
func CheckPair(key, value string) error {
	if strings.ContainsAny(key, "=\n") || strings.HasPrefix(key, ByteOrderMark) {
		return fmt.Errorf("the key %q holds a \"=\", a line feed or a byte order mark", key)
	}
	if strings.Contains(value, "\n") {
		return fmt.Errorf("the value for %q holds a line feed", key)
	}
	return nil
}

func parseKeyValue(text string, start int) (*Node, error) {
	root := &Node{}
	for _, l := range splitLines(text, start) {
		key, _, isPair := strings.Cut(l.text, "=")
		switch {
		case isPair:
			root.Children = append(root.Children, &Node{Key: key, Start: l.start, End: l.end, Count: true})
		case l.isRemark():
			root.Children = append(root.Children, l.remark())
		default:
			return nil, l.unexpected("key=value")
		}
	}
	return root, nil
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
}

func topLevel(_ *Node, key string) []string { return []string{key} }
