package search

import (
	"bytes"
	"encoding/binary"
	"unicode/utf16"

	"github.com/branchyard/branchyard/agent"
)

const (
	// sniffed is how much of a file says whether it is binary, as in git. grep and rg look at more.
	sniffed = 8000
	// maxLines bounds one hit. A file with more is undecided.
	maxLines = 100_000
)

var newline = []byte{'\n'}

// searchContent fills in a hit from a file, or from the start of one that is too large.
func (s *Search) searchContent(hit *agent.Hit, content []byte, whole bool) {
	if s.Decode {
		content = decode(content)
	}
	// rg searches a file's first three bytes before it looks for a zero in the rest.
	head := content[:min(len(content), sniffed)]
	if !s.Binary && bytes.IndexByte(head, 0) >= 0 && (!s.Portable || bytes.IndexByte(head[:min(len(head), 3)], '\n') < 0) {
		return
	}
	if !whole {
		hit.Kind = agent.HitUndecided
		return
	}
	candidates := s.matcher.candidates(content)
	if !s.Invert && candidates.next(0) < 0 {
		return
	}
	if s.Portable && bytes.IndexByte(content, 0) >= 0 || !s.searchLines(hit, content, candidates) {
		*hit = agent.Hit{Kind: agent.HitUndecided, Path: hit.Path}
	} else if s.Offsets && hit.Count > 0 {
		hit.Size = int64(len(content))
	}
}

// decode returns the text after a byte order mark, as UTF-8.
func decode(content []byte) []byte {
	var order binary.ByteOrder
	switch {
	case bytes.HasPrefix(content, []byte("\xff\xfe")):
		order = binary.LittleEndian
	case bytes.HasPrefix(content, []byte("\xfe\xff")):
		order = binary.BigEndian
	default:
		return bytes.TrimPrefix(content, []byte("\ufeff"))
	}
	units := make([]uint16, len(content)/2-1)
	for i := range units {
		units[i] = order.Uint16(content[2+2*i:])
	}
	if len(content)%2 == 1 {
		units = append(units, 0xfffd)
	}
	return []byte(string(utf16.Decode(units)))
}

// lineStart returns where the line that has a position begins, and lineEnd where the next one does.
func lineStart(content []byte, at int) int { return bytes.LastIndexByte(content[:at], '\n') + 1 }

func lineEnd(content []byte, at int) int {
	if length := bytes.IndexByte(content[at:], '\n'); length >= 0 {
		return at + length + 1
	}
	return len(content)
}

// searchLines reports whether it could decide the file.
func (s *Search) searchLines(hit *agent.Hit, content []byte, candidates candidates) bool {
	report := reporter{Search: s, hit: hit, content: content}
	most, after := int64(s.MaxCount), 0 // lines of context that are still due
	if s.Files {
		most = 1
	}
	for start, end := 0, 0; start < len(content) && len(hit.Lines) <= maxLines; start = end {
		done := most > 0 && hit.Count >= most
		candidate := candidates.next(start)
		if after == 0 && (done || candidate < 0 && !s.Invert) {
			break
		} else if after == 0 && !s.Invert {
			start = lineStart(content, candidate)
		}
		end = lineEnd(content, start)
		matches, certain := false, true
		if candidate >= 0 && candidate < end {
			matches, certain = s.matcher.matches(bytes.TrimSuffix(content[start:end], newline), s.Portable, s.Spans)
		}
		switch matches = matches != s.Invert; {
		case !certain:
			return false
		case matches && !done:
			if hit.Count++; !s.Files && !s.Counts {
				report.before(start)
				report.line(start, end, true)
				after = s.After
			}
		case after > 0:
			report.line(start, end, matches)
			after--
		}
	}
	return len(hit.Lines) <= maxLines
}

// A reporter adds lines to a hit, in order.
type reporter struct {
	*Search
	hit     *agent.Hit
	content []byte
	// Where the last line ended, and its number.
	end    int
	number int64
}

// before adds the context of the line at start.
func (r *reporter) before(start int) {
	from := start
	for count := 0; count < min(r.Before, maxLines+1) && from > r.end; count++ {
		from = lineStart(r.content, from-1)
	}
	for from < start {
		end := lineEnd(r.content, from)
		r.line(from, end, false)
		from = end
	}
}

func (r *reporter) line(start, end int, match bool) {
	skipped := int64(bytes.Count(r.content[r.end:start], newline))
	switch {
	case !r.Unnumbered:
		r.number += skipped + 1
	case r.Before+r.After > 0:
		r.number += min(skipped, r.number, 1) + 1
	}
	line := agent.Line{Match: match, Number: r.number, Text: bytes.Clone(r.content[start:end])}
	if r.Offsets {
		line.Offset = int64(start)
	}
	r.end, r.hit.Lines = end, append(r.hit.Lines, line)
}
