package sandbox

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// Pipes are the standard streams of one more program in a sandbox that is running.
type Pipes struct {
	// Input is nil unless it was asked for.
	Input *os.File
	streams
}

// OpenPipes returns pipes whose output goes to the writers. The caller must call Send, and then Close.
func OpenPipes(withInput bool, stdout, stderr io.Writer) (*Pipes, error) {
	p := &Pipes{}
	if withInput {
		fd, err := p.addPipe(1)
		if err != nil {
			confine.CloseAll(p.remote...)
			return nil, err
		}
		p.Input = os.NewFile(uintptr(fd), "pipe")
		p.local = append(p.local, p.Input)
	}
	if err := errors.Join(p.addOutput(stdout), p.addOutput(stderr)); err != nil {
		confine.CloseAll(p.remote...)
		p.close()
		return nil, err
	}
	return p, nil
}

// Send writes a message to a connection from the sandbox, and hands over the program's ends with its first byte.
func (p *Pipes) Send(to *net.UnixConn, message []byte) error {
	defer confine.CloseAll(p.remote...)
	sent, _, err := to.WriteMsgUnix(message, syscall.UnixRights(p.remote...), nil)
	if err == nil && sent < len(message) {
		_, err = to.Write(message[sent:])
	}
	return err
}

// CatchUp passes on all that has been written so far.
func (p *Pipes) CatchUp() { p.catchUp() }

// Wait returns once no process can write any more.
func (p *Pipes) Wait() { p.copying.Wait() }

// Close closes the worker's ends. It waits for the writers to return.
func (p *Pipes) Close() { p.close() }
