package format

import (
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/branchyard/branchyard/internal/base/lazy"
)

// maxJSONDepth is how deep objects and arrays are taken apart. Anything deeper is one value.
const maxJSONDepth = 64

// A member is a member of a JSON object, or an element of an array, with the white space before it.
type member struct {
	key        string
	start, end int
	value      string
	members    []member
	// ragged says that white space precedes a comma, so that the members do not lie end to end.
	ragged bool
}

func parseJSON(text string, start int) (member, error) {
	if !json.Valid([]byte(text[start:])) {
		return member{}, json.Unmarshal([]byte(text[start:]), new(json.RawMessage))
	}
	scanner := jsonScanner{text, start}
	var root member
	if scanner.value(&root, 0); root.value[0] != '{' {
		return member{}, errors.New("it is not an object")
	}
	return root, nil
}

// A jsonScanner finds offsets in text that is known to be valid.
type jsonScanner struct {
	text string
	at   int
}

func (s *jsonScanner) skipSpace() {
	for s.text[s.at] <= ' ' {
		s.at++
	}
}

func (s *jsonScanner) skipString() {
	for s.at++; s.text[s.at] != '"'; s.at++ {
		if s.text[s.at] == '\\' {
			s.at++
		}
	}
	s.at++
}

func (s *jsonScanner) value(into *member, depth int) {
	s.skipSpace()
	start := s.at
	switch s.text[start] {
	case '"':
		s.skipString()
	case '{', '[':
		if s.members(into, depth); depth >= maxJSONDepth {
			into.members = nil
		}
	default:
		s.at += strings.IndexAny(s.text[start:], ",]} \t\r\n")
	}
	into.value, into.end = s.text[start:s.at], s.at
}

func (s *jsonScanner) members(into *member, depth int) {
	isObject := s.text[s.at] == '{'
	for s.text[s.at] != '}' && s.text[s.at] != ']' {
		s.at++ // the opening bracket or a comma
		next := member{start: s.at}
		if s.skipSpace(); s.text[s.at] == '}' || s.text[s.at] == ']' {
			break
		}
		if isObject {
			keyStart := s.at
			s.skipString()
			next.key = unquoteJSON(s.text[keyStart:s.at])
			s.skipSpace()
			s.at++ // the colon
		}
		s.value(&next, depth+1)
		s.skipSpace()
		into.ragged = into.ragged || (s.text[s.at] == ',' && s.at > next.end)
		into.members = append(into.members, next)
	}
	s.at++
}

func unquoteJSON(quoted string) (text string) {
	if len(quoted) >= 2 && !strings.Contains(quoted, `\`) {
		return quoted[1 : len(quoted)-1]
	}
	_ = json.Unmarshal([]byte(quoted), &text) // Anything but a string counts as empty.
	return text
}

func (m member) isObject() bool { return strings.HasPrefix(m.value, "{") }

// get returns the member with this key, or an empty one.
func (m member) get(key string) member {
	if index := slices.IndexFunc(m.members, func(m member) bool { return m.key == key }); index >= 0 {
		return m.members[index]
	}
	return member{}
}

// leaf returns the member as one entry. A number or a version may have been advanced by both sides.
func (m member) leaf() *Node {
	_, err := strconv.ParseFloat(m.value, 64)
	listsNumber := strings.HasPrefix(m.value, "[") && strings.ContainsAny(jsonString().ReplaceAllString(m.value, ""), "0123456789")
	return &Node{Key: m.key, Start: m.start, End: m.end, Count: err == nil || listsNumber || m.key == "version"}
}

var jsonString = lazy.Regexp(`"(?:[^"\\]|\\.)*"`)

// group returns the member with a child for each of its own members.
func (m member) group(child func(member) *Node) *Node {
	node := m.leaf()
	node.Commas, node.Order = true, localeOrder
	for _, m := range m.members {
		node.Children = append(node.Children, child(m))
	}
	if m.ragged {
		node.flatten()
	}
	return node
}

// object is like group for an object, and like leaf for anything else.
func (m member) object(child func(member) *Node) *Node {
	if !m.isObject() {
		return m.leaf()
	}
	return m.group(child)
}
