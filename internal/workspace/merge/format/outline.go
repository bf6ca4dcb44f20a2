package format

import "strings"

// A block is a line and the lines below it that are indented further. The blank lines before it are its own.
type block struct {
	start, end int
	head       line
	body       []line
}

// blocksOf cuts lines at each one that is indented no further than the first. It leaves out blank lines at the end.
func blocksOf(lines []line) []block {
	var blocks []block
	headIndex := 0
	for i, l := range lines {
		last := len(blocks) - 1
		switch {
		case l.blank():
		case last >= 0 && l.indent() > blocks[0].head.indent():
			blocks[last].body, blocks[last].end = lines[headIndex+1:i+1], l.end
		case last >= 0:
			blocks, headIndex = append(blocks, block{start: blocks[last].end, end: l.end, head: l}), i
		default:
			blocks, headIndex = append(blocks, block{start: lines[0].start, end: l.end, head: l}), i
		}
	}
	return blocks
}

// afterHeader returns the lines that follow the comments at the top of a file, with one blank line before them.
func afterHeader(lines []line) []line {
	first := 0
	for first < len(lines) && lines[first].isRemark() {
		first++
	}
	if first > 0 && lines[first-1].blank() {
		first--
	}
	return lines[first:]
}

// field reads the head as "key: value" or "key value". Either may be quoted.
func (b block) field() (key, value string) {
	text := strings.TrimSpace(b.head.text)
	from := 0
	if text[0] == '"' || text[0] == '\'' {
		from = strings.IndexByte(text[1:], text[0]) + 1
	}
	end := strings.Index(text[from:]+" ", ": ")
	if end < 0 {
		end = strings.IndexByte(text[from:]+" ", ' ')
	}
	return unquote(text[:from+end]), unquote(strings.TrimLeft(text[from+end:], ": "))
}

func unquote(text string) string { return strings.Trim(text, `"'`) }

func (b block) key() string {
	key, _ := b.field()
	return key
}

// get returns the value of a field in the body, or "".
func (b block) get(key string) string {
	for _, inner := range blocksOf(b.body) {
		if found, value := inner.field(); found == key {
			return value
		}
	}
	return ""
}

func (b block) leaf() *Node { return &Node{Key: b.key(), Start: b.start, End: b.end} }

// group returns the block with a child for each block of its body.
func (b block) group(child func(block) *Node) *Node {
	node := b.leaf()
	for _, inner := range blocksOf(b.body) {
		node.Children = append(node.Children, child(inner))
	}
	return node
}

// remark returns a comment, with the blank lines before it.
func (b block) remark() *Node {
	node := b.head.remark()
	node.Start = b.start
	return node
}
