package agentserver

import (
	"errors"
	"fmt"
	"io"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/freeze"
)

// A snapshot is of one moment
//
// Only the sandbox packs its folders, and only the worker saves the branch. So that nothing changes in between, pauseVerb stops
// every other process until the connection's next call, or its end. If that call is snapshotVerb, the pause lasts through it.
// The connection keeps the server's turn all the while, since a process that was stopped in its own turn would never end it.
const pauseVerb, resumeVerb, snapshotVerb = "pause_others", "resume_others", "snapshot"

// SetPauser is called before the server's sandbox starts its program.
func (s *Server) SetPauser(pauser freeze.Pauser) { s.pauser = pauser }

// A pause is one connection's. The zero pause is over.
type pause struct{ resume func() }

func (p *pause) end() {
	if p.resume != nil {
		p.resume()
		p.resume = nil
	}
}

// pauseOthers spares the process that made the connection. The caller has the server's turn.
func (s *Server) pauseOthers(arguments fields, connection io.Writer) (p pause, err error) {
	var peer *unix.Ucred
	useSocket(connection, func(fd int) { peer, _ = unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED) }) // or it is nil
	if len(arguments) > 0 {
		return p, invalid(errors.New(pauseVerb + " takes no arguments"))
	} else if peer == nil || s.pauser == nil {
		return p, invalid(errors.New("only an agent's sandbox pauses for a snapshot, and a check cannot take one"))
	}
	if p.resume, err = s.pauser.PauseAllBut(int(peer.Pid)); err != nil {
		return p, fmt.Errorf("the worker cannot pause the sandbox's other processes: %w", err)
	}
	return p, nil
}
