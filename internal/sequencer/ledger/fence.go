package ledger

import (
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Late calls
//
// A caller that gives up on one gateway and succeeds at another leaves a copy of its call behind, which may arrive at
// any later time. Runs have ids and receipts to make that harmless. Every other call that changes something carries a
// fence: its subject, and a position from before it was sent. Deciding such a call is logged even if it changes nothing
// or fails, since its caller will act on the answer, and that supersedes every call on the subject with an earlier position.

// rememberedFences is how many decisions are kept. A call from before the oldest is superseded, whatever its subject.
const rememberedFences = 4096

func (s *State) decision(fence *pb.Fence) *pb.Fenced {
	decided := &pb.Fenced{Subject: xxhash.Sum64String(fence.Subject), Index: s.index}
	if fence.Id != "" {
		decided.Id = xxhash.Sum64String(fence.Id)
	}
	return decided
}

// isClosed looks only at the decisions since the fence's position.
func (s *State) isClosed(fence *pb.Fence) bool {
	subject := xxhash.Sum64String(fence.Subject)
	for _, f := range slices.Backward(s.fenced) {
		if f.Index < fence.Position {
			return false
		} else if f.Subject == subject {
			return true
		}
	}
	return len(s.fenced) == rememberedFences
}

// passFence returns nil if a fence is open, and otherwise the answer to its call.
func (s *State) passFence(fence *pb.Fence) *pb.Response {
	decided := s.decision(fence)
	repeats := func(f *pb.Fenced) bool { return f.Subject == decided.Subject && f.Id == decided.Id }
	switch {
	case decided.Id != 0 && slices.ContainsFunc(s.fenced, repeats):
		return &pb.Response{Config: s.config}
	case s.isClosed(fence):
		return &pb.Response{Status: pb.Response_SUPERSEDED}
	}
	return nil
}

func (l *Leader) decideFenced(request *pb.Request) *pb.Response {
	decided, response := l.state.decision(request.Fence), l.state.passFence(request.Fence)
	switch {
	case response != nil:
		return response
	case request.GetGetHead().GetClosesFence():
		response = &pb.Response{}
	case request.GetGetHead() != nil:
		return &pb.Response{}
	case request.GetKill() != nil:
		response = l.runs.kill(request.GetKill())
	case request.GetConfigure() != nil:
		response = l.configure(request.GetConfigure())
	default:
		return invalid(errors.New("this call takes no fence"))
	}
	if response.Status != pb.Response_OK {
		decided.Id = 0
	}
	l.log(&pb.Record{Kind: &pb.Record_Fenced{Fenced: decided}})
	return response
}

func (s *State) applyFenced(decided *pb.Fenced) {
	s.fenced = append(s.fenced[max(0, len(s.fenced)+1-rememberedFences):], decided)
}
