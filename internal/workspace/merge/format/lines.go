package format

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
)

// A line is one line of a file.
type line struct {
	text       string // without its ending
	start, end int    // with it
	number     int    // from 1
}

func splitLines(text string, start int) []line {
	lines := make([]line, 0, strings.Count(text, "\n"))
	for whole := range strings.Lines(text[start:]) {
		lines = append(lines, line{strings.TrimSuffix(strings.TrimSuffix(whole, "\n"), "\r"), start, start + len(whole), len(lines) + 1})
		start += len(whole)
	}
	return lines
}

// checkEndings refuses a carriage return that stands alone. Some tools end a line there, and others do not.
// JSON has no use for lines.
func checkEndings(text string) error {
	if strings.Count(text, "\r") == strings.Count(text, "\r\n") || json.Valid([]byte(strings.TrimPrefix(text, ByteOrderMark))) {
		return nil
	}
	return errors.New("it has a carriage return with no line feed after it")
}

func (l line) blank() bool { return strings.TrimSpace(l.text) == "" }

func (l line) indent() int { return len(l.text) - len(strings.TrimLeft(l.text, " ")) }

// isRemark reports whether the line is blank or a comment.
func (l line) isRemark() bool {
	text := strings.TrimSpace(l.text)
	return text == "" || strings.HasPrefix(text, "#")
}

func (l line) node(key string) *Node { return &Node{Key: key, Start: l.start, End: l.end} }

func (l line) remark() *Node {
	return &Node{Key: strings.TrimSpace(l.text), Start: l.start, End: l.end, Repeats: true}
}

func (l line) unexpected(wanted string) error {
	return fmt.Errorf("line %d is not %s: %.60q", l.number, wanted, l.text)
}
