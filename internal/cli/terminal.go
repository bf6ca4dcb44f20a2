package cli

import (
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

// guardTerminals has every command write to a terminal through a screen. Files and pipes get the exact bytes.
func guardTerminals(root *cobra.Command) (flush func()) {
	out, errOut := &screen{to: os.Stdout}, &screen{to: os.Stderr}
	if term.IsTerminal(int(os.Stdout.Fd())) {
		root.SetOut(out)
	}
	if term.IsTerminal(int(os.Stderr.Fd())) {
		root.SetErr(errOut)
	}
	return func() {
		out.flush()
		errOut.flush()
	}
}

// A screen spells out whatever a terminal would obey rather than show, apart from tabs and line ends.
// JSON keeps its meaning, since what an encoder leaves raw is spelt as JSON would.
type screen struct {
	to    io.Writer
	mutex sync.Mutex
	held  []byte // part of a character, or a carriage return that may be part of a line end
}

func (s *screen) Write(p []byte) (int, error) { return len(p), s.show(p, true) }

func (s *screen) flush() { _ = s.show(nil, false) } // there is nowhere left to complain

func (s *screen) show(p []byte, more bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	text := slices.Concat(s.held, p)
	shown := make([]byte, 0, len(text))
	for len(text) > 0 && (!more || utf8.FullRune(text) && string(text) != "\r") {
		r, size := utf8.DecodeRune(text)
		switch {
		case r == '\n', r == '\t', r == '\r' && len(text) > 1 && text[1] == '\n':
			shown = append(shown, text[0])
		case r < ' ', r == utf8.RuneError && size == 1:
			shown = fmt.Appendf(shown, `\x%02x`, text[0])
		case unicode.IsControl(r), unicode.Is(unicode.Bidi_Control, r):
			shown = fmt.Appendf(shown, `\u%04x`, r)
		default:
			shown = append(shown, text[:size]...)
		}
		text = text[size:]
	}
	if s.held = text; len(shown) == 0 {
		return nil
	}
	_, err := s.to.Write(shown)
	return err
}
