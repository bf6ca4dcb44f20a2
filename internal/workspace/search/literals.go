package search

import (
	"bytes"
	"encoding/binary"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"
)

const (
	// maxLiterals is up to where looking for each in turn is quicker than the automaton.
	maxLiterals = 8
	// commonBytes are those of source code, the most frequent first.
	commonBytes = " e\tt\nrasinolcd_upfm,)(.gh\"b=;v-/yx0*1:kwETSRAICN{}2>LODP"
	eachByte    = 0x0101010101010101
	highBits    = 0x80 * eachByte
)

// foldToASCII has the characters outside ASCII that some tool takes for i, k or s in another case.
var foldToASCII = [][]byte{[]byte("\u0130"), []byte("\u0131"), []byte("\u212a"), []byte("\u017f")}

// literals pass over most text without running a pattern on it. Every match contains one of them, if there are any.
type literals struct {
	needles []needle
	folded  bool   // they are in lower case, and so must the text be
	lowered []byte // used again for each file
}

type needle struct {
	text   []byte
	rarest int // the position of its least common byte
	at     int // where it is next in the current file, or its length if nowhere
}

func literalsOf(re *syntax.Regexp) (l literals) {
	var texts []string
	texts, l.folded = required(re)
	for _, text := range texts {
		n := needle{text: []byte(text)}
		if l.folded {
			n.text = appendLower(nil, n.text)
		}
		rarity := func(i int) uint { return uint(strings.IndexByte(commonBytes, n.text[i])) }
		for i := range n.text {
			if rarity(i) > rarity(n.rarest) {
				n.rarest = i
			}
		}
		l.needles = append(l.needles, n)
	}
	return l
}

// required returns texts of which every match contains one, perhaps in another case. It returns none if it knows of none.
func required(re *syntax.Regexp) (texts []string, folded bool) {
	switch {
	case re.Op == syntax.OpLiteral:
		folded = re.Flags&syntax.FoldCase != 0
		for _, part := range strings.FieldsFunc(string(re.Rune), func(r rune) bool { return r == utf8.RuneError || folded && r >= utf8.RuneSelf }) {
			if worth([]string{part}) > worth(texts) {
				texts = []string{part}
			}
		}
	case re.Op == syntax.OpCapture || re.Op == syntax.OpPlus || re.Op == syntax.OpRepeat && re.Min > 0:
		return required(re.Sub[0])
	case re.Op == syntax.OpConcat:
		for _, sub := range re.Sub {
			if some, fold := required(sub); worth(some) > worth(texts) {
				texts, folded = some, fold
			}
		}
	case re.Op == syntax.OpAlternate:
		for _, sub := range re.Sub {
			some, fold := required(sub)
			if texts, folded = append(texts, some...), folded || fold; len(some) == 0 || len(texts) > maxLiterals {
				return nil, false
			}
		}
	}
	return texts, folded
}

// worth is the length of the shortest text.
func worth(texts []string) int {
	if len(texts) == 0 {
		return 0
	}
	return len(slices.MinFunc(texts, func(a, b string) int { return len(a) - len(b) }))
}

// candidates are the places in one file at which a line may match.
type candidates struct {
	needles []needle
	text    []byte
}

// candidates lasts until it is called again.
func (l *literals) candidates(content []byte) candidates {
	if l.folded && !isASCII(content) && slices.ContainsFunc(foldToASCII, func(c []byte) bool { return bytes.Contains(content, c) }) {
		return candidates{text: content}
	} else if l.folded {
		l.lowered = appendLower(l.lowered[:0], content)
		content = l.lowered
	}
	for i := range l.needles {
		l.needles[i].at = -1
	}
	return candidates{l.needles, content}
}

// next returns the first candidate at or after a position, or -1. The position never falls.
func (c candidates) next(from int) int {
	first := len(c.text)
	if len(c.needles) == 0 {
		first = from
	}
	for i := range c.needles {
		n := &c.needles[i]
		if n.at < from {
			n.at = n.find(c.text, from)
		}
		first = min(first, n.at)
	}
	if first == len(c.text) {
		return -1
	}
	return first
}

// find looks for the rarest byte, for as long as that turns out to be rare.
func (n *needle) find(text []byte, from int) int {
	for start, misses := from, 0; misses < 4+(from-start)/64; misses++ {
		skipped := bytes.IndexByte(text[min(from+n.rarest, len(text)):], n.text[n.rarest])
		if skipped < 0 {
			return len(text)
		} else if from += skipped; bytes.HasPrefix(text[from:], n.text) {
			return from
		}
		from++
	}
	if skipped := bytes.Index(text[from:], n.text); skipped >= 0 {
		return from + skipped
	}
	return len(text)
}

func isASCII(text []byte) bool {
	var bits uint64
	for ; len(text) >= 8; text = text[8:] {
		bits |= binary.LittleEndian.Uint64(text)
	}
	for _, c := range text {
		bits |= uint64(c)
	}
	return bits&highBits == 0
}

// appendLower adds text with its ASCII letters in lower case, eight bytes at a time.
func appendLower(lowered, text []byte) []byte {
	for ; len(text) >= 8; text = text[8:] {
		lowered = binary.LittleEndian.AppendUint64(lowered, lowerEach(binary.LittleEndian.Uint64(text)))
	}
	for _, c := range text {
		lowered = append(lowered, byte(lowerEach(uint64(c))))
	}
	return lowered
}

// lowerEach adds to each byte so that its high bit says whether it is at least 'A', and then whether it is past 'Z'.
func lowerEach(word uint64) uint64 {
	low := word &^ highBits
	upper := (low + (0x80-'A')*eachByte) &^ (low + (0x7f-'Z')*eachByte) &^ word & highBits
	return word | upper>>2
}
