package agentserver

import (
	"errors"
	"io"
	"strconv"
	"time"

	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// These calls need their connection, so they are not among the verbs. A wait outlasts a turn on the branch.
const receiveVerb, waitVerb = "receive", "receive_wait"

func (s *Server) receive(arguments fields, connection io.Writer) (fields, *stake) {
	if len(arguments) != 1 {
		return failure(invalid(errors.New(receiveVerb + " takes a mailbox"))), nil
	}
	return s.take(string(arguments[0]), false, connection)
}

// take returns no reply if it is polling, and finds nothing.
func (s *Server) take(mailbox string, polling bool, connection io.Writer) (fields, *stake) {
	s.settling.Lock()
	defer s.settling.Unlock()
	s.settleLocked(false)
	switch message, putBack, err := s.Branch.Take(mailbox, polling); {
	case err != nil:
		return s.refuse(err), nil
	case putBack != nil:
		return replyOf(fields{message}, nil), s.putAtStake(connection, putBack)
	case polling:
		return nil, nil
	}
	return replyOf(nil, nil), nil
}

// receiveWait takes a mailbox and a number of milliseconds. Other connections are served while it waits.
func (s *Server) receiveWait(arguments fields, connection io.Writer, meter *meter) (fields, *stake) {
	if len(arguments) != 2 {
		return failure(invalid(errors.New(waitVerb + " takes a mailbox and a number of milliseconds"))), nil
	}
	milliseconds, err := strconv.ParseUint(string(arguments[1]), 10, 64)
	if err != nil {
		return failure(invalid(errors.New("the time to wait is a whole number of milliseconds, 0 or more"))), nil
	}
	// No attempt outlives the longest time limit.
	patience := time.Duration(min(milliseconds, uint64(limits.MaxTimeout.Milliseconds()))) * time.Millisecond
	mailbox := string(arguments[0])
	if s.Receiving != nil {
		defer s.Receiving()()
	}
	for pause := range sleep.Polls(patience) {
		meter.lock()
		if reply, stake := s.take(mailbox, true, connection); reply != nil {
			return reply, stake
		}
		meter.reset()
		time.Sleep(pause)
		// A write of nothing fails once either end has closed.
		if _, err := connection.Write(nil); err != nil {
			return failure(err), nil
		}
	}
	meter.lock()
	// The agent is about to learn that the mailbox is empty, and that is a read.
	return s.take(mailbox, false, connection)
}
