// Package socket serves the agent protocol: typed calls on a branch, from an untrusted program.
// docs/agents.md describes the protocol, and package agent is its client.
package socket

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"sync"
	"syscall"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/limits"
)

// A request is held in memory, so it is smaller than the largest file. The mount has no such limit.
const (
	maxRequestBytes  = 256 << 20
	maxRequestFields = limits.CommitPaths
)

// Branch is what an agent may call.
type Branch interface {
	agent.Calls
	agent.Repairer
	// Stale returns what the current repair has to fix.
	Stale() ([]agent.Stale, error)
}

// Server serves one program's connections.
type Server struct {
	Branch Branch
	// One large request or reply is in memory at a time, however many connections there are.
	large sync.Mutex
}

// Serve answers one connection's requests in order, until it closes or sends something that is not a frame.
func (s *Server) Serve(connection io.ReadWriter) {
	meter := &meter{Reader: connection, large: &s.large}
	defer meter.reset()
	reader, writer := bufio.NewReader(meter), bufio.NewWriter(connection)
	for {
		request, err := agent.ReadFrame(reader, maxRequestFields, maxRequestBytes)
		if errors.Is(err, agent.ErrProtocol) {
			_ = agent.WriteFrame(writer, failure(invalid(err))) // the connection ends either way
		}
		if err != nil {
			return
		}
		meter.lock()
		reply := s.answer(string(request[0]), request[1:])
		if size(reply) <= largeFrame {
			meter.reset()
		}
		if agent.WriteFrame(writer, reply) != nil {
			return
		}
		meter.reset()
	}
}

// meter takes a lock once a request has grown large.
type meter struct {
	io.Reader
	large *sync.Mutex
	read  int
	holds bool
}

const largeFrame = 1 << 20

func size(frame fields) (total int) {
	for _, field := range frame {
		total += len(field) + 1
	}
	return total
}

func (m *meter) lock() {
	if !m.holds {
		m.large.Lock()
		m.holds = true
	}
}

func (m *meter) Read(p []byte) (int, error) {
	if m.read > largeFrame {
		m.lock()
	}
	n, err := m.Reader.Read(p)
	m.read += n
	return n, err
}

func (m *meter) reset() {
	if m.holds {
		m.large.Unlock()
	}
	m.read, m.holds = 0, false
}

func (s *Server) answer(name string, arguments fields) fields {
	verb, known := verbs[name]
	switch {
	case !known:
		return failure(invalid(fmt.Errorf("there is no call named %.40q", name)))
	case verb.arguments != anyNumber && verb.arguments != len(arguments):
		return failure(invalid(fmt.Errorf("%s takes %d arguments, not %d", name, verb.arguments, len(arguments))))
	}
	result, err := verb.call(s.Branch, arguments)
	if err != nil {
		return failure(err)
	}
	return append(fields{[]byte("ok")}, result...)
}

func invalid(err error) error {
	return &agent.Error{Code: agent.Code(syscall.EINVAL), Message: err.Error()}
}

func failure(err error) fields { return fields{[]byte(agent.Code(err)), []byte(err.Error())} }
