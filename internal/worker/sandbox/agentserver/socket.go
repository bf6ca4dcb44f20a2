// Package agentserver serves the agent protocol: typed calls on a branch, from an untrusted program.
// Package agent describes the protocol, and is its client.
package agentserver

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"syscall"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/sandbox/freeze"
	"github.com/branchyard/branchyard/internal/worker/sandbox/gotool"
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
	agent.Mender
	// LastDelivery is agent.Client's.
	LastDelivery() (agent.Delivery, error)
	// AppendLines is agent.Client's.
	AppendLines(path string, data []byte) error
	// RestartUnheard says that whoever called Submit or SubmitOrRestart had gone before the next attempt began.
	RestartUnheard()
	// MayNotHaveHeard says that nobody can tell whether a reply that must be heard was read. The agent has to run again.
	MayNotHaveHeard()
	// Stale returns what the current repair has to fix.
	Stale() ([]agent.Stale, error)
	// Take receives a message. If there is none, putBack is nil, and one that is polling has read nothing.
	Take(mailbox string, polling bool) (message []byte, putBack func(), err error)
	// SealUnder has hold called before the branch is sealed, and release afterwards.
	SealUnder(hold func() (release func()))
}

// A Stopper is a Branch whose agent is ended by a submission that does not land at once.
type Stopper interface {
	// HasStoppedUnlanded reports whether the last one was such. Its reply would be taken for a landing, so it gets none.
	HasStoppedUnlanded() bool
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
	// Tools, unless nil, takes over each connection of package gotool's, with the rest of its first request.
	Tools  func(request [][]byte, in *bufio.Reader, out io.Writer)
	pauser freeze.Pauser
	// One large request or reply is in memory at a time, however many connections there are.
	large sync.Mutex

	settling sync.Mutex
	stakes   []*stake
	exiting  *exiting
}

// Serve answers one connection's requests in order, until it closes or sends something that is not a frame.
func (s *Server) Serve(connection io.ReadWriter) {
	meter := &meter{Reader: connection, large: &s.large, share: s.Memory}
	reader := bufio.NewReader(meter)
	var unread []*stake // the caller sent more requests before it had read these
	decide := func(lost bool) {
		if len(unread) == 0 {
			return
		}
		for _, k := range unread {
			k.decide(lost)
		}
		unread = nil
		s.large.Lock()
		s.settle()
		s.large.Unlock()
	}
	defer decide(true)
	defer meter.reset()
	var paused pause
	defer paused.end()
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
		if s.Tools != nil && string(request[0]) == gotool.Verb {
			meter.isOff = true
			s.Tools(request[1:], reader, connection)
			return
		}
		if string(request[0]) != snapshotVerb {
			paused.end()
		}
		reply, stake := s.call(string(request[0]), request[1:], connection, meter, &paused)
		if s.withholds(string(request[0]), reply) {
			meter.reset()
			_, _ = io.Copy(io.Discard, connection) // until the program is gone
			return
		}
		if string(request[0]) != pauseVerb {
			paused.end()
		} else if paused.resume != nil { // it keeps its turn
			if send(connection, reply) != nil {
				return
			}
			continue
		}
		unread = stillUnread(unread) // before another reply hides that
		sent, err := s.deliver(reply, connection, meter)
		for _, k := range unread {
			k.followed.Store(true)
		}
		if stake != nil {
			if unread = append(unread, stake); !sent {
				decide(true)
			}
		}
		if len(unread) > 0 && err == nil {
			var waiting bool
			if waiting, err = await(unread, reader); err != nil || !waiting {
				decide(waiting)
			}
		}
		if err != nil {
			return
		}
	}
}

func (s *Server) withholds(verb string, reply fields) bool {
	stopper, canStop := s.Branch.(Stopper)
	return canStop && strings.HasPrefix(verb, submitVerb) && string(reply[0]) == "ok" && stopper.HasStoppedUnlanded()
}

// call answers a request. It has a stake if the reply must be heard.
func (s *Server) call(verb string, arguments fields, connection io.Writer, meter *meter, paused *pause) (fields, *stake) {
	if verb == waitVerb {
		return s.receiveWait(arguments, connection, meter)
	}
	meter.lock()
	s.settle()
	switch verb {
	case receiveVerb:
		return s.receive(arguments, connection)
	case pauseVerb:
		var err error
		*paused, err = s.pauseOthers(arguments, connection)
		return replyOf(nil, err), nil
	case resumeVerb: // as any call does
		return replyOf(nil, nil), nil
	case onExitVerb:
		return s.acknowledgeOnExit(arguments, connection), nil
	case acknowledgeVerb:
		if _, err := connection.Write(nil); err != nil { // it gave up before it had passed the result on
			return failure(err), nil
		}
	}
	reply := s.answer(verb, arguments)
	if (verb == restartVerb || verb == submitVerb) && len(reply) > 1 && string(reply[0]) == "ok" {
		s.settling.Lock()
		defer s.settling.Unlock()
		return reply, s.putAtStake(connection, s.Branch.RestartUnheard)
	}
	return reply, nil
}

// deliver sends a reply, or else says that there is no memory for it.
func (s *Server) deliver(reply fields, connection io.Writer, meter *meter) (sent bool, err error) {
	defer meter.reset()
	if size(reply) <= largeFrame {
		meter.reset()
	} else if refusal := meter.cover(size(reply)); refusal != nil {
		return false, send(connection, s.refuse(refusal))
	}
	err = send(connection, reply)
	return err == nil, err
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
	// isOff is set for a connection that carries files, which are not held in memory.
	isOff bool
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
	if m.isOff {
		return m.Reader.Read(p)
	} else if m.read > largeFrame {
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
