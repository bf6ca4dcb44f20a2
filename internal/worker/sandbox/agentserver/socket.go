// Package agentserver serves the agent protocol: typed calls on a branch, from an untrusted program.
// docs/agents.md describes the protocol, and package agent is its client.
package agentserver

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"sync"
	"syscall"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/memorypool"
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
	agent.Deliverer
	// LastRefresh is agent.Client's.
	LastRefresh() ([]agent.Stale, error)
	// AppendLines is agent.Client's.
	AppendLines(path string, data []byte) error
	// RestartUnheard says that whoever called Submit or SubmitOrRestart had gone before the next attempt began.
	RestartUnheard()
	// Stale returns what the current repair has to fix.
	Stale() ([]agent.Stale, error)
	// Poll is one step of waiting for a message. Unless it finds one, it reads nothing.
	Poll(mailbox string) (message []byte, found bool, err error)
}

// Server serves one program's connections.
type Server struct {
	Branch Branch
	// Memory is charged for each large request while it is read and answered, and for each large reply until it is sent.
	Memory memorypool.Share
	// Receiving, unless nil, is called as a call begins to wait for a message, and done as it stops.
	Receiving func() (done func())
	// Refused, unless nil, hears of each error that a call is answered with.
	Refused func(error)
	// One large request or reply is in memory at a time, however many connections there are.
	large sync.Mutex
}

// Serve answers one connection's requests in order, until it closes or sends something that is not a frame.
func (s *Server) Serve(connection io.ReadWriter) {
	meter := &meter{Reader: connection, large: &s.large, share: s.Memory}
	defer meter.reset()
	reader := bufio.NewReader(meter)
	for {
		request, err := agent.ReadFrame(reader, maxRequestFields, maxRequestBytes)
		if errors.Is(err, agent.ErrProtocol) {
			_ = send(connection, failure(invalid(err))) // the connection ends either way
		} else if errors.Is(err, limits.ErrExceeded) {
			_ = send(connection, s.refuse(err))
		}
		if err != nil {
			return
		}
		var reply fields
		if string(request[0]) == waitVerb {
			reply = s.receiveWait(request[1:], connection, meter)
		} else {
			meter.lock()
			reply = s.answer(string(request[0]), request[1:])
		}
		if s.deliver(string(request[0]), reply, connection, meter) != nil {
			return
		}
	}
}

// deliver sends a reply. The branch hears if it told of a repair or a restart, and did not get through.
func (s *Server) deliver(verb string, reply fields, connection io.Writer, meter *meter) error {
	defer meter.reset()
	restarted := (verb == restartVerb || verb == submitVerb) && len(reply) > 1 && string(reply[0]) == "ok"
	var refusal error
	if size(reply) > largeFrame {
		if refusal = meter.cover(size(reply)); refusal != nil {
			reply = s.refuse(refusal)
		}
	} else if !restarted { // otherwise no other call may come first
		meter.reset()
	}
	err := send(connection, reply)
	if (err != nil || refusal != nil) && restarted {
		s.Branch.RestartUnheard()
	}
	return err
}

// Each write wakes the agent, so a reply should leave in one. The buffers are shared, since most agents are thinking.
var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 128<<10) }}

func send(connection io.Writer, reply fields) error {
	writer := writers.Get().(*bufio.Writer)
	defer writers.Put(writer)
	defer writer.Reset(nil)
	writer.Reset(connection)
	return agent.WriteFrame(writer, reply)
}

// meter takes a lock, and memory, once a request has grown large.
type meter struct {
	io.Reader
	large *sync.Mutex
	read  int
	holds bool
	share memorypool.Share
	taken int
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

// cover makes sure that this many bytes are taken from the share.
func (m *meter) cover(bytes int) error {
	lacking := max(0, bytes-m.taken)
	err := m.share.Take(int64(lacking))
	if err == nil {
		m.taken += lacking
	}
	return err
}

func (m *meter) Read(p []byte) (int, error) {
	if m.read > largeFrame {
		m.lock()
		if err := m.cover(m.read); err != nil {
			return 0, err
		}
	}
	n, err := m.Reader.Read(p)
	m.read += n
	return n, err
}

func (m *meter) reset() {
	if m.holds {
		m.large.Unlock()
	}
	m.share.Give(int64(m.taken))
	m.read, m.holds, m.taken = 0, false, 0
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
		return s.refuse(err)
	}
	return replyOf(result, nil)
}

func (s *Server) refuse(err error) fields {
	if s.Refused != nil {
		s.Refused(err)
	}
	return failure(err)
}

func replyOf(result fields, err error) fields {
	if err != nil {
		return failure(err)
	}
	return append(fields{[]byte("ok")}, result...)
}

func invalid(err error) error {
	return &agent.Error{Code: agent.Code(syscall.EINVAL), Message: err.Error()}
}

func failure(err error) fields { return fields{[]byte(agent.Code(err)), []byte(err.Error())} }
