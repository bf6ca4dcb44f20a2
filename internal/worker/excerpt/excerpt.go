// Package excerpt keeps the start and the end of a program's output, as text that is safe to pass on.
package excerpt

import (
	"fmt"
	"strings"
	"sync"
	"unicode"
)

// Compilers put what matters first, and test runners last.
const startBytes, endBytes = 4 << 10, 12 << 10

// An Excerpt is a writer that never fails. It is safe for concurrent use.
type Excerpt struct {
	mu         sync.Mutex
	start, end []byte
	size       int64
}

func (e *Excerpt) Write(p []byte) (int, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	fits := min(len(p), startBytes-len(e.start))
	e.start, e.size = append(e.start, p[:fits]...), e.size+int64(len(p))
	if e.end = append(e.end, lastOf(p[fits:])...); len(e.end) > 2*endBytes {
		e.end = append(e.end[:0], lastOf(e.end)...)
	}
	return len(p), nil
}

func lastOf(p []byte) []byte { return p[max(0, len(p)-endBytes):] }

// String returns valid UTF-8 that is empty or ends a line. Any control character but a tab or a line feed is a "?".
func (e *Excerpt) String() string {
	e.mu.Lock()
	defer e.mu.Unlock()
	end, gap := lastOf(e.end), ""
	if omitted := e.size - int64(len(e.start)+len(end)); omitted > 0 {
		gap = fmt.Sprintf("\n[%d bytes are left out]\n", omitted)
	}
	text := strings.Map(func(r rune) rune {
		if r == unicode.ReplacementChar || unicode.IsControl(r) && r != '\n' && r != '\t' {
			return '?'
		}
		return r
	}, strings.ReplaceAll(string(e.start)+gap+string(end), "\r\n", "\n"))
	if text != "" && !strings.HasSuffix(text, "\n") {
		text += "\n"
	}
	return text
}
