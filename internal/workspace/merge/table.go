package merge

import (
	"fmt"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/merge/format"
)

// A table is a parsed file whose entries can be got and set by key.
type table struct {
	document
	pairs *format.Pairs
	// padded says that the text has a last line feed which the file lacks.
	padded bool
}

func openTable(f *format.Format, text string) (*table, error) {
	if f.Pairs == nil {
		return nil, fmt.Errorf("an entry of a %s is not one value: rewrite the file instead", f.Name)
	}
	parsed, err := parse(f, text)
	return &table{parsed, f.Pairs, lacksEnding(text)}, err
}

// check refuses a key that the file may hold in a form which is not one entry with one value.
func (t *table) check(key string) error {
	node, missing := t.find(key)
	hidden := len(missing) > 0 && node != t.root && len(node.Children) == 0 && node.Fixed ||
		len(missing) == 0 && node.Irregular || t.hasAlias(node, key)
	if hidden {
		return errNotOneEntry(key)
	}
	return nil
}

// hasAlias reports whether another entry than the one found may set a key.
func (t *table) hasAlias(found *format.Node, key string) bool {
	name := t.nameOf(key)
	return slices.ContainsFunc(t.root.Children, func(other *format.Node) bool {
		return other != found && !other.Repeats && (other.Key == name || slices.Contains(other.Aliases, name))
	})
}

// nameOf returns the name that a change to a key writes, in whatever form the file has it.
func (t *table) nameOf(key string) string {
	if t.pairs.Alias != nil {
		key = t.pairs.Alias(key)
	}
	return nameOf(t.pairs.Path(t.root, key))
}

func errNotOneEntry(key string) error {
	return fmt.Errorf("the file has %q in a form that is not a plain entry: read or rewrite the file instead", key)
}

// find follows a key's path as far as it exists. It returns the last node reached and the keys left over.
func (t *table) find(key string) (*format.Node, []string) {
	node, path := t.root, t.pairs.Path(t.root, key)
	for len(path) > 0 && node.Child(path[0]) != nil {
		node, path = node.Child(path[0]), path[1:]
	}
	return node, path
}

// Get returns a key's value.
func (t *table) Get(key string) (string, bool) {
	node, missing := t.find(key)
	if len(missing) > 0 {
		return "", false
	}
	from, to := t.pairs.Value(t.of(node), node.Key)
	return t.of(node)[from:to], true
}

// Names returns the entries that any edit which changes Get's answer writes, or nil if there is no such list.
func (t *table) Names(key string) []string {
	node, missing := t.find(key)
	if len(missing) > 1 || (len(missing) == 1 && (t.pairs.Scattered || len(node.Children) == 0)) {
		return nil
	}
	path := t.pairs.Path(t.root, key)
	return append(presences(path[:len(path)-1]), t.nameOf(key))
}

// Set returns the text with a key's value replaced, or with a new entry before the first that sorts after it.
func (t *table) Set(key, value string) (string, error) {
	text, err := t.set(key, value)
	// An entry that is added at the very end needs the line feed before it.
	if t.padded && !strings.HasPrefix(text, t.text) || t.padded && text == t.text {
		text = strings.TrimSuffix(text, "\n")
	}
	return text, err
}

func (t *table) set(key, value string) (string, error) {
	if err := t.pairs.Check(key, value); err != nil {
		return "", err
	}
	node, missing := t.find(key)
	if len(missing) == 0 {
		from, to := t.pairs.Value(t.of(node), node.Key)
		return t.text[:node.Start+from] + value + t.text[node.Start+to:], nil
	}
	if len(missing) > 1 || (len(node.Children) == 0 && (node != t.root || node.Commas)) {
		return "", fmt.Errorf("the file has no list of entries to which %q could be added: rewrite it instead", key)
	}
	// Going in right after an entry leaves each comment with the entry below it.
	order, _ := node.OrderOf(&format.Node{Key: missing[0]})
	offset, _ := interior(node)
	sibling, first := "", true
	for _, child := range node.Children {
		childOrder, isEntry := node.OrderOf(child)
		if !isEntry {
			continue
		}
		sibling = t.of(child)
		if childOrder > order {
			if first {
				offset = child.Start
			}
			break
		}
		offset, first = child.End, false
	}
	if node.Commas {
		key = missing[0]
	}
	entry := t.pairs.Entry(key, value, sibling)
	switch firstLine, _, _ := strings.Cut(t.text, "\n"); {
	case node.Commas && first:
		entry += ","
	case node.Commas:
		entry = "," + entry
	case strings.HasSuffix(firstLine, "\r"):
		entry = strings.ReplaceAll(entry, "\n", "\r\n")
	}
	return t.text[:offset] + entry + t.text[offset:], nil
}
