package sandbox

import (
	"errors"
	"io"
	"os"
	"sync"

	"github.com/branchyard/branchyard/internal/base/poller"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// Pipes are the standard streams of one more program in a sandbox that is running.
type Pipes struct {
	// Input is nil unless it was asked for.
	Input *os.File
	streams
	writable sync.WaitGroup
}

// OpenPipes returns pipes whose output goes to the writers. The caller must call Send, and then Close.
// expected is how many bytes of standard output the worker itself wants, and so reads without a rest.
func OpenPipes(tenant string, withInput bool, expected int, stdout, stderr io.Writer) (*Pipes, error) {
	p := &Pipes{streams: streams{tenant: tenant}}
	if withInput {
		fd, err := p.addPipe(1)
		if err != nil {
			confine.CloseAll(p.remote...)
			return nil, err
		}
		p.Input = os.NewFile(uintptr(fd), "pipe")
		p.local = append(p.local, p.Input)
	}
	if err := errors.Join(p.addAwaitedOutput(stdout, expected), p.addAwaitedOutput(stderr, 0)); err != nil {
		confine.CloseAll(p.remote...)
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *Pipes) addAwaitedOutput(to io.Writer, expected int) error {
	p.writable.Add(1)
	return p.addOutput(&output{to: to, expected: expected, ended: sync.OnceFunc(p.writable.Done)})
}

// Send writes a message to a connection from the sandbox, and hands over the program's ends with its first byte.
func (p *Pipes) Send(to *poller.Conn, message []byte) error {
	defer confine.CloseAll(p.remote...)
	_, err := to.WriteWithRights(message, p.remote...)
	return err
}

// CatchUp passes on all that has been written so far.
func (p *Pipes) CatchUp() { p.catchUp() }

// Wait returns once no process can write any more.
func (p *Pipes) Wait() { p.writable.Wait() }

// Close closes the worker's ends. It waits for the writers to return.
func (p *Pipes) Close() { p.close() }
