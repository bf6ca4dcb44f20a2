package openbranch

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/sandbox"
)

func TestNoRequestFinishesAWriteOnceItsCallerHasWaitedOutItsTicket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		out, in, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		defer out.Close()
		p := &process{pipes: &sandbox.Pipes{Input: in}, writesFile: true}
		feed := func(request *api.ExecInputRequest) *api.BranchReply {
			reply := &api.BranchReply{}
			if err := p.feed(request, time.Time{}, reply); err != nil {
				t.Fatal(err)
			}
			return reply
		}
		reply := feed(&api.ExecInputRequest{Data: []byte("draft")})
		late := &api.ExecInputRequest{Offset: reply.InputTaken, Last: true, Ticket: reply.Ticket}
		delay := time.Duration(reply.TicketMs) * time.Millisecond
		time.Sleep(delay)
		for range 2 { // the caller may have sent it twice
			if reply = feed(late); reply.InputClosed {
				t.Fatal("a late request ended the input")
			}
		}
		time.Sleep(delay) // a caller that is only slow goes on
		if late.Ticket = reply.Ticket; !feed(late).InputClosed {
			t.Error("a request with the newest ticket did not end the input")
		}
	})
}
