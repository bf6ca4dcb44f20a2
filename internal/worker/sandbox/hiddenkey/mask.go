package hiddenkey

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
)

// A masker takes keys out of a text that comes in pieces, also where a host has cut one short.
//
// It looks only for each form's head, and hides the word that follows whether or not that is the key's. To hide just what
// matches would let an agent, whose own text a host repeats, test one more letter at a time. So neither a cut nor a guess
// gives more than a head.
type masker struct {
	forms forms
	// held is an end of the text so far that cannot be judged yet. Its first hidden bytes are under a mask already.
	held   []byte
	hidden int
}

// headOf is long enough to pass the start that all of a provider's keys share, and leaves too much to guess.
func headOf(form []byte) []byte {
	const shortest = 8
	return form[:min(len(form), max(shortest, len(form)/3))]
}

// mask serves a text that is whole.
func (f forms) mask(text string) string {
	return string((&masker{forms: f}).pass([]byte(text), false))
}

// pass returns what is safe to show. If more follows, it may hold some back.
func (m *masker) pass(text []byte, more bool) (safe []byte) {
	if len(m.held) > 0 {
		text = append(m.held, text...)
	}
	echoes, judged := m.forms.find(text, more)
	shown := m.hidden
	for _, echo := range echoes { // they may overlap
		if echo.from >= judged {
			break
		} else if echo.from >= shown {
			safe = append(append(safe, text[shown:echo.from]...), "***"...)
		}
		shown = max(shown, echo.to)
	}
	m.held, m.hidden = bytes.Clone(text[judged:]), max(shown-judged, 0)
	rest := text[min(shown, judged):judged]
	if len(safe) == 0 {
		return rest // with no copy
	}
	return append(safe, rest...)
}

type span struct{ from, to int }

// find returns what to hide, in order. From judged on, that depends on what follows the text.
func (f forms) find(text []byte, more bool) (echoes []span, judged int) {
	text, judged = lowered(text), len(text)
	for _, form := range f {
		head := headOf(form)
		for at := 0; ; at++ {
			skipped := bytes.Index(text[at:], head)
			if skipped < 0 {
				break
			}
			at += skipped
			size := wordSize(text[at:], form)
			if more && size < len(form) && at+size == len(text) {
				judged = min(judged, at)
				break
			}
			echoes = append(echoes, span{at, at + cmp.Or(f.wholeSize(text[at:]), size)})
		}
		for at := max(len(text)-len(head)+1, 0); more && at < judged; at++ {
			if bytes.HasPrefix(head, text[at:]) {
				judged = at
			}
		}
	}
	slices.SortFunc(echoes, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	return echoes, judged
}

// lowered returns a copy with its ASCII letters in lower case, and every byte in its place.
func lowered(text []byte) []byte {
	lower := bytes.Clone(text)
	for i, letter := range lower {
		if 'A' <= letter && letter <= 'Z' {
			lower[i] += 'a' - 'A'
		}
	}
	return lower
}

// wordSize says how much of a text's start could be some key that is written like a form.
func wordSize(text, form []byte) (size int) {
	const usual = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_+/=.~%"
	for size < min(len(text), len(form)) && (strings.IndexByte(usual, text[size]) >= 0 || bytes.IndexByte(form, text[size]) >= 0) {
		size++
	}
	return size
}

// wholeSize returns the size of the longest form that a text starts with, or 0.
func (f forms) wholeSize(text []byte) (size int) {
	for _, form := range f {
		if bytes.HasPrefix(text, form) {
			size = max(size, len(form))
		}
	}
	return size
}
