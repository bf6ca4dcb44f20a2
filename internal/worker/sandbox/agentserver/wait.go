package agentserver

import (
	"errors"
	"io"
	"strconv"
	"time"

	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// waitVerb is the one call that outlasts a turn on the branch, so it is not among the verbs.
const waitVerb = "receive_wait"

// receiveWait takes a mailbox and a number of milliseconds. Other connections are served while it waits.
func (s *Server) receiveWait(arguments fields, connection io.Writer, meter *meter) fields {
	if len(arguments) != 2 {
		return failure(invalid(errors.New(waitVerb + " takes a mailbox and a number of milliseconds")))
	}
	milliseconds, err := strconv.ParseUint(string(arguments[1]), 10, 64)
	if err != nil {
		return failure(invalid(errors.New("the time to wait is a whole number of milliseconds, 0 or more")))
	}
	// No attempt outlives the longest time limit.
	patience := time.Duration(min(milliseconds, uint64(limits.MaxTimeout.Milliseconds()))) * time.Millisecond
	mailbox := string(arguments[0])
	if s.Receiving != nil {
		defer s.Receiving()()
	}
	for pause := range sleep.Polls(patience) {
		meter.lock()
		if message, found, err := s.Branch.Poll(mailbox); found || err != nil {
			return replyOf(optional(message, found, err))
		}
		meter.reset()
		time.Sleep(pause)
		// A write of nothing fails once either end has closed. A waiter that has gone must not take a message.
		if _, err := connection.Write(nil); err != nil {
			return failure(err)
		}
	}
	meter.lock()
	// The agent is about to learn that the mailbox is empty, and that is a read.
	return replyOf(optional(s.Branch.Receive(mailbox)))
}
