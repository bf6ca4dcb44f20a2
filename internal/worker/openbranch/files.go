package openbranch

import (
	"cmp"
	"context"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/sandbox/filecall"
)

// Reading and writing files
//
// Each is a command of the runtime's own, so it meets lost replies, conflicts and moves as any command does. It differs
// in that it gets no secrets, and that its standard output is neither masked nor logged.

// writeGrace is how long a kill waits for a write that has had all of its input.
const writeGrace = 4 * time.Second

// argvOf returns the command that a request stands for.
func (b *Branch) argvOf(request *api.ExecRequest) (argv []string, isFileCall bool) {
	quoted := cmp.Or(request.ReadFile, request.WriteFile)
	if quoted == "" {
		return request.Command, false
	}
	path, _ := api.UnquotePath(quoted) // the gateway has checked it
	return append([]string{program}, filecall.Arguments(path, request.WriteFile != "", b.socketOnly)...), true
}

// A ticket is the time until which it may end a write's input. The first lasts for firstTicket, and the later ones longer
// each time that one comes too late, as over a slow link. Its holder allows finishingTime for the write itself.
const firstTicket, longestTicket, finishingTime = 2 * time.Second, time.Minute, time.Second

// tickets are one write's.
type tickets struct {
	began time.Time
	life  time.Duration
}

func (t *tickets) issue(reply *api.BranchReply) {
	if t.life == 0 {
		t.began, t.life = time.Now(), firstTicket
	}
	reply.Ticket, reply.TicketMs = uint64(time.Since(t.began)+t.life), uint32((t.life + finishingTime).Milliseconds())
}

// accept is false for a request that is so late that its caller may have reported a failure.
func (t *tickets) accept(ticket uint64) bool {
	if ticket == 0 || t.life == 0 || uint64(time.Since(t.began)) < ticket {
		return true
	}
	t.life = min(2*t.life, longestTicket)
	return false
}

// letFinishWriting comes before a write is killed. Either the write never gets the end of its input, and so leaves the
// file alone, or it has had that, and is given time to finish, or it would leave its partial file in the branch.
func (b *Branch) letFinishWriting(ctx context.Context, c *command) {
	p, hadAll := c.process, false
	b.unlocked(func() {
		p.feeding.Lock()
		defer p.feeding.Unlock()
		hadAll, p.inputClosed = p.inputClosed, true
	})
	if hadAll {
		ctx, cancel := context.WithTimeout(ctx, writeGrace)
		defer cancel()
		b.await(ctx, func() bool { return c.process == nil })
	}
}
