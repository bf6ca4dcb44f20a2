package openbranch

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/poller"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/worker/sandbox"
	"github.com/branchyard/branchyard/internal/worker/sandbox/supervisor"
)

// maxReport bounds a frame from the supervisor.
const maxReport = 256

// Run runs a command in a sandbox.
type Run = func(context.Context, *sandbox.Command) (sandbox.Result, error)

// A link is the connection to one supervisor. A run has another after each sandbox that it loses.
type link struct {
	tenant string
	open   *lifecycle.Open
	log    [2]io.Writer // the run's standard output and error
	conn   *poller.Conn
	// stop ends the sandbox.
	stop func()
	// ctx ends when the supervisor does.
	ctx     context.Context
	sending sync.Mutex
	working sync.WaitGroup
	sandbox controls
	// Guarded by Branch.mu.
	piped int // commands whose pipes are open
	// awaited has what the supervisor has yet to answer, by the names that it was given, and named counts those.
	awaited map[string]*process
	named   int
	emptied bool // the worker has killed every process since the last command began

	// restarted is set if an earlier supervisor had the same sandbox, files and attempt.
	restarted bool
	// The rest is for restart, and guarded by Branch.mu. started is set once a caller's command has been,
	// and last once the branch has been submitted or has moved away.
	started, last bool
	cutOff        []*command
}

// Supervising returns run, for a command that is the branch's supervisor.
func (b *Branch) Supervising(open *lifecycle.Open, run Run) Run {
	return func(ctx context.Context, command *sandbox.Command) (sandbox.Result, error) {
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		var linked, closed atomic.Bool
		var current *link
		var restarted bool
		command.Restart = func() bool {
			restarted = b.restart(current)
			current = nil
			linked.Store(false)
			return restarted
		}
		command.Pausing = &pauseInTurn{still: &b.still, server: command.Pausing}
		typedCalls := command.Socket
		command.Socket = func(conn io.ReadWriteCloser) {
			// Nothing else runs in the sandbox until the supervisor has connected.
			if linked.Swap(true) {
				typedCalls(conn)
				return
			}
			l := &link{tenant: command.Tenant, open: open, log: [2]io.Writer{command.Stdout, command.Stderr}, conn: conn.(*poller.Conn), stop: stop}
			l.restarted, current = restarted, l
			closed.Store(b.serve(ctx, l))
		}
		result, err := run(ctx, command)
		if closed.Load() {
			return result, lifecycle.ErrClosed
		}
		result.ExitCode = max(result.ExitCode, 1) // only the caller may commit
		return result, err
	}
}

// serve makes the commits that are asked for until the supervisor ends, and reports whether the caller closed the branch.
func (b *Branch) serve(ctx context.Context, l *link) (closed bool) {
	var hangUp context.CancelFunc
	l.ctx, hangUp = context.WithCancel(ctx)
	l.working.Go(func() {
		defer hangUp()
		b.listen(l)
	})
	defer func() {
		b.update(func() { b.link = nil })
		l.conn.Close()
		l.working.Wait()
		l.sandbox.resume()
	}()

	b.mu.Lock()
	defer b.mu.Unlock()
	l.sandbox, l.awaited = controls{branch: b, link: l}, map[string]*process{}
	if !l.restarted && !b.begin(l) {
		return false
	}
	l.open.SetSandbox(&l.sandbox)
	b.link, b.began, b.hearing.due = l, true, b.hearing.due && !b.untold
	b.notify()
	for b.await(l.ctx, b.hasOrder) && l.ctx.Err() == nil {
		if b.hearing.due {
			b.passOnHearing(l)
			continue
		}
		if b.pending == nil && !b.closed {
			if b.leave(l) {
				l.last = true
				b.await(l.ctx, func() bool { return false })
			}
			continue
		}
		if b.pending == nil {
			l.stop()
			return true
		}
		conflict, message, mends := b.conflict, b.pending.message, b.pending.mends
		if b.mayBeRepaired(l) {
			b.unlocked(func() {
				b.still.Lock()
				defer b.still.Unlock()
				conflict = l.open.Commit(message, mends)
			})
		}
		if conflict == nil {
			l.last = true
			b.await(l.ctx, func() bool { return false })
			break
		}
		b.lose(conflict)
	}
	return false
}

// begin readies a new sandbox, and takes note of how the branch has come there. It reports whether the branch goes on there.
func (b *Branch) begin(l *link) bool {
	var unpacking error
	if l.open.HasScratch() {
		b.unlocked(func() { unpacking = b.runOwn(l, io.Discard, "scratch", "restore") })
	}
	notice := l.open.Furnished(unpacking)
	if l.open.Arriving() {
		return b.takeOver(l, cmp.Or(unpacking, l.ctx.Err()))
	}
	b.moveNotice = lifecycle.JoinNotices(b.moveNotice, notice)
	if conflict := l.open.Inherited(); conflict != nil {
		b.lose(conflict)
	} else if b.worked {
		b.lose(&api.BranchConflict{Restarted: true})
	}
	return true
}

func (b *Branch) hasOrder() bool {
	return b.hearing.due || b.pending != nil || b.closed || b.move != nil && !b.extending
}

// listen hears of commands' exits, until the connection ends or has anything else.
func (b *Branch) listen(l *link) {
	for reports := bufio.NewReader(l.conn); ; {
		report, err := agent.ReadFrame(reports, 3, maxReport)
		if err != nil || len(report) != 3 || string(report[0]) != supervisor.Exited {
			return
		}
		code, _ := strconv.ParseUint(string(report[2]), 10, 8) // it is the sandbox's word anyway
		b.update(func() {
			if p := l.awaited[string(report[1])]; p != nil && p.code == nil {
				p.code = new(int32(code))
			}
		})
	}
}

// name returns the name by which the supervisor reports a process's exit, until forget is called. The lock is not held.
func (b *Branch) name(l *link, p *process) (name string, forget func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	l.named++
	name = strconv.Itoa(l.named)
	l.awaited[name] = p
	return name, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		delete(l.awaited, name)
	}
}

// send gives the supervisor an order, and with it the pipes, if any.
func (l *link) send(pipes *sandbox.Pipes, order ...string) {
	fields := make([][]byte, len(order))
	for i := range order {
		fields[i] = []byte(order[i])
	}
	var frame bytes.Buffer
	_ = agent.WriteFrame(bufio.NewWriter(&frame), fields) // a buffer takes everything
	l.sending.Lock()
	defer l.sending.Unlock()
	var err error
	if pipes != nil {
		err = pipes.Send(l.conn, frame.Bytes())
	} else {
		_, err = l.conn.Write(frame.Bytes())
	}
	if err != nil {
		l.conn.Close() // which ends the supervisor, and so the attempt
	}
}
