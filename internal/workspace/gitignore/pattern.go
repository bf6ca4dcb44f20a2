package gitignore

import "strings"

// A Pattern is a wildcard pattern as git reads it. It matches bytes, not characters.
type Pattern struct {
	// Git compares the text before the first special byte by itself, and then takes the rest for a whole pattern.
	prefix, rest string
	// It has a slash, so it matches the whole path and not just the last name.
	anchored bool
}

// Compile takes a pattern without any "!" before it or "/" after it. One that is not valid matches nothing in git.
func Compile(text string) (p Pattern, valid bool) {
	p.anchored = strings.Contains(text, "/")
	p.prefix = strings.TrimPrefix(text, "/")
	if special := strings.IndexAny(p.prefix, `*?[\`); special >= 0 {
		p.prefix, p.rest = p.prefix[:special], p.prefix[special:]
	}
	for rest := p.rest; rest != ""; {
		_, size := matchByte(rest, 0)
		if size == 0 {
			return Pattern{}, false
		}
		rest = rest[size:]
	}
	return p, true
}

// Matches takes a path that is relative to the directory of the pattern's file.
func (p Pattern) Matches(path string) bool {
	if !p.anchored {
		path = path[strings.LastIndexByte(path, '/')+1:]
	}
	rest, found := strings.CutPrefix(path, p.prefix)
	return found && match(p.rest, rest)
}

// A mark is where the pattern goes on after some stars, and how much of the text lies before that for now.
type mark struct{ pattern, text int }

// match backtracks only to the last "*" and the last "**", so it takes time in proportion to the two lengths' product.
// The earliest match of what lies before those leaves the most text for what follows.
func match(pattern, text string) bool {
	star, stars := mark{pattern: -1}, mark{pattern: -1}
	var wholeNames bool // the last "**" has a slash after it, and takes that too
	for p, t := 0, 0; p < len(pattern) || t < len(text); {
		if p < len(pattern) && pattern[p] == '*' {
			after := strings.TrimLeft(pattern[p:], "*")
			end := len(pattern) - len(after)
			double := end-p > 1 && (p == 0 || pattern[p-1] == '/')
			switch {
			case double && after == "":
				return true
			case double && after[0] == '/':
				end++
				star.pattern, stars, wholeNames = -1, mark{end, t}, true
			case double && strings.HasPrefix(after, `\/`):
				star.pattern, stars, wholeNames = -1, mark{end, t}, false
			default:
				star = mark{end, t}
			}
			p = end
			continue
		}
		if p < len(pattern) && t < len(text) {
			if matched, size := matchByte(pattern[p:], text[t]); matched {
				p, t = p+size, t+1
				continue
			}
		}
		if star.pattern >= 0 && star.text < len(text) && text[star.text] != '/' {
			star.text++
			p, t = star.pattern, star.text
			continue
		}
		if stars.pattern < 0 || stars.text == len(text) {
			return false
		}
		skip := 1
		if wholeNames {
			if skip += strings.IndexByte(text[stars.text:], '/'); skip == 0 {
				return false
			}
		}
		stars.text += skip
		star.pattern, p, t = -1, stars.pattern, stars.text
	}
	return true
}

// matchByte tries a pattern's first element on one byte, and returns the element's size: 0 if it is not valid.
func matchByte(pattern string, c byte) (matched bool, size int) {
	switch pattern[0] {
	case '?':
		return c != '/', 1
	case '[':
		matched, size = matchSet(pattern, c)
		return matched && c != '/', size
	}
	literal, size := unescape(pattern)
	return literal == c, size
}

// unescape returns the first byte that some text stands for, and its size: 0 for a final backslash.
func unescape(text string) (c byte, size int) {
	switch {
	case text[0] != '\\':
		return text[0], 1
	case len(text) == 1:
		return 0, 0
	}
	return text[1], 2
}

// matchSet is matchByte for an element in brackets.
func matchSet(pattern string, c byte) (matched bool, size int) {
	first := 1
	negated := strings.HasPrefix(pattern, "[!") || strings.HasPrefix(pattern, "[^")
	if negated {
		first++
	}
	var low byte // the member just before, if a range may start at it
	for at := first; at < len(pattern); at += size {
		rest := pattern[at:]
		if rest[0] == ']' && at > first {
			return matched != negated, at + 1
		}
		var in bool
		if name, isClass := className(rest); isClass {
			ranges, known := classes[name]
			if !known {
				return false, 0
			}
			in, low, size = inRanges(ranges, c), 0, len(name)+len("[::]")
		} else if rest[0] == '-' && low != 0 && len(rest) > 1 && rest[1] != ']' {
			high, highSize := unescape(rest[1:])
			in, low, size = low <= c && c <= high, 0, 1+highSize
		} else if low, size = unescape(rest); size == 0 {
			return false, 0
		} else {
			in = low == c
		}
		matched = matched || in
	}
	return false, 0
}

// className returns NAME for text that starts with [:NAME:].
func className(text string) (name string, found bool) {
	if text, found = strings.CutPrefix(text, "[:"); found {
		name, _, found = strings.Cut(text, "]")
	}
	name, closed := strings.CutSuffix(name, ":")
	return name, found && closed
}

// classes gives each named class as pairs of first and last bytes. Git has its own, which no locale changes.
var classes = map[string]string{
	"alnum": "09AZaz", "alpha": "AZaz", "blank": "\t\t  ", "cntrl": "\x00\x1f\x7f\x7f", "digit": "09", "graph": "!~",
	"lower": "az", "print": " ~", "punct": "!/:@[`{~", "space": "\t\n\r\r  ", "upper": "AZ", "xdigit": "09AFaf",
}

func inRanges(ranges string, c byte) bool {
	for i := 0; i < len(ranges); i += 2 {
		if ranges[i] <= c && c <= ranges[i+1] {
			return true
		}
	}
	return false
}
