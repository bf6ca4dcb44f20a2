package cli

import (
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/term"
)

// Progress keeps one line up to date on a terminal, once a command has taken a second.
type Progress struct {
	mutex sync.Mutex
	next  time.Time
	shown bool
}

// NewProgress starts that second.
func NewProgress() *Progress { return &Progress{next: time.Now().Add(time.Second)} }

// Show replaces the line, unless it is too soon.
func (p *Progress) Show(format string, args ...any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Now().Before(p.next) {
		return
	}
	if !term.IsTerminal(int(os.Stderr.Fd())) {
		fmt.Fprintf(os.Stderr, format+"\n", args...)
		p.next = time.Now().Add(10 * time.Second)
		return
	}
	fmt.Fprintf(os.Stderr, "\r\x1b[K"+format, args...)
	p.next, p.shown = time.Now().Add(100*time.Millisecond), true
}

// End erases the line.
func (p *Progress) End() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.shown {
		fmt.Fprint(os.Stderr, "\r\x1b[K")
	}
}
