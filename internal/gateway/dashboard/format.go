package dashboard

import (
	"fmt"
	"html/template"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"

	"github.com/branchyard/branchyard/internal/base/lazy"
	"github.com/branchyard/branchyard/internal/workspace/reservation"
)

var formats = template.FuncMap{
	"rate":     rate,
	"count":    func(n uint32) string { return humanize.Comma(int64(n)) },
	"percent":  percent,
	"duration": brief,
	"span":     span,
	"micros":   func(us uint64) string { return brief(time.Duration(us) * time.Microsecond) },
	"age":      func(unixNs int64) string { return brief(max(0, time.Since(time.Unix(0, unixNs)))) },
	"when":     func(unixNs int64) string { return time.Unix(0, unixNs).UTC().Format(time.DateTime + " MST") },
	"bytes":    humanize.IBytes,
	"plain":    plain,
	"fold":     fold,
	"unnamed":  unnamed,
}

// unnamed returns a reservation's count of keys, or 0 if the names may cover them all. A path counts as read and as written.
func unnamed(keys uint32, names []string) uint32 {
	if int(keys) <= 2*len(names) && len(names) < reservation.NamedKeys {
		return 0
	}
	return keys
}

// rate keeps two digits of a small number, so that only nothing reads as 0.
func rate(n float64) string {
	if n >= 10 {
		return humanize.Comma(int64(n + 0.5))
	}
	return fmt.Sprintf("%.2g", n)
}

func percent(share float64) string {
	if share > 0 && share < 0.001 {
		return "<0.1%"
	}
	return rate(100*share) + "%"
}

// brief rounds a duration to what a person wants to read.
func brief(d time.Duration) string {
	switch {
	case d >= time.Minute:
		return d.Round(time.Second).String()
	case d >= time.Second:
		return fmt.Sprintf("%.1f s", d.Seconds())
	}
	return rate(float64(d.Microseconds())/1000) + " ms"
}

// span names the time that a figure covers.
func span(d time.Duration) string {
	if d >= 2*time.Minute {
		return fmt.Sprintf("last %.0f min", d.Minutes())
	}
	return "last " + rate(d.Seconds()) + " s"
}

// escapes matches a terminal's control sequences, operating system commands and choices of character set.
var escapes = lazy.Regexp(`\x1b(\[[0-?]*[ -/]*[@-~]|\][^\a\x1b\n]*(\a|\x1b\\)|[()][0-~])`)

// plain strips colour codes from what was written for a terminal, and marks any other character that would not show.
func plain(text string) string {
	return strings.Map(func(r rune) rune {
		switch {
		case r == '\r', r == '\n':
			return '\n'
		case r != '\t' && unicode.IsControl(r), unicode.Is(unicode.Bidi_Control, r):
			return unicode.ReplacementChar
		}
		return r
	}, strings.ReplaceAll(escapes().ReplaceAllString(text, ""), "\r\n", "\n"))
}

// marked shows each character of a line under review that would hide or move others, and leaves none out.
func marked(line string) string {
	var shown strings.Builder
	for _, r := range line {
		if r != '\t' && r != '\n' && unicode.In(r, unicode.Cc, unicode.Cf, unicode.Zl, unicode.Zp) {
			fmt.Fprintf(&shown, "<U+%04X>", r)
		} else {
			shown.WriteRune(r)
		}
	}
	return shown.String()
}

const unfoldedLines, unfoldedBytes = 25, 4 << 10

// A folded text shows its end, and the rest on request.
type folded struct {
	Hidden, End string
	HiddenLines int
}

func fold(text string) folded {
	text = plain(text)
	lines := strings.SplitAfter(strings.TrimSuffix(text, "\n"), "\n")
	if len(lines) <= 2*unfoldedLines && len(text) <= 2*unfoldedBytes {
		return folded{End: text}
	}
	hidden, shown := len(lines), 0
	for hidden > max(0, len(lines)-unfoldedLines) && shown+len(lines[hidden-1]) <= unfoldedBytes {
		hidden--
		shown += len(lines[hidden])
	}
	return folded{strings.Join(lines[:hidden], ""), strings.Join(lines[hidden:], ""), hidden}
}
