package ledger

import (
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Nearly every run is accepted and commits. The messages that say so are made with its calls, on other threads.

// acceptMessages are used once, if the run is accepted.
type acceptMessages struct {
	start    pb.Start
	response pb.Response
	record   pb.Record
	kind     pb.Record_Accepted
}

func newAcceptMessages(accepted *pb.Accepted) *acceptMessages {
	m := &acceptMessages{}
	m.kind.Accepted, m.record.Kind, m.response.Start = accepted, &m.kind, &m.start
	return m
}

// endMessages are used once, when the run ends.
type endMessages struct {
	end      pb.End
	response pb.Response
	record   pb.Record
	kind     pb.Record_End
}

func newEndMessages(receipt *api.Receipt, output *pb.Body) *endMessages {
	m := &endMessages{}
	m.end.Receipt, m.end.Output, m.end.MarksReverts = receipt, output, true
	m.kind.End, m.record.Kind = &m.end, &m.kind
	m.response.Status, m.response.Receipt = pb.Response_ENDED, receipt
	return m
}
