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
