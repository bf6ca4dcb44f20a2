package openbranch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/worker/sandbox"
	"github.com/branchyard/branchyard/internal/worker/sandbox/supervisor"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

const (
	// orderPatience is how long the supervisor has to pause or kill the other processes.
	orderPatience = 5 * time.Second
	// maxComplaint bounds what is kept of the standard error of the worker's own command.
	maxComplaint = 1 << 10
)

var (
	errSupervisorSilent = errors.New("the branch's supervisor does not answer")
	errResumed          = errors.New("the branch has gone on")
)

// controls is a link's lifecycle.Sandbox. The branch's lock is not held during its calls.
type controls struct {
	branch *Branch
	link   *link
	// archives are those that Pack has returned since the last resume. Guarded by Branch.mu.
	archives []*archive
}

// order has the supervisor do something to all other processes, and reports whether each of them obeyed.
func (c *controls) order(verb string) (obeyed bool, err error) {
	b, l, asked := c.branch, c.link, &process{}
	ctx, cancel := context.WithTimeout(l.ctx, orderPatience)
	defer cancel()
	name, forget := b.name(l, asked)
	defer forget()
	l.send(nil, verb, name)
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.await(ctx, func() bool { return asked.code != nil }) {
		return false, errSupervisorSilent
	}
	return *asked.code == 0, nil
}

// Pause kills the processes if they cannot all be stopped, since the files must be of one moment.
func (c *controls) Pause() error {
	still, err := c.order(supervisor.Pause)
	if err == nil && !still {
		return c.Kill()
	}
	return err
}

func (c *controls) Kill() error {
	c.branch.update(func() { c.link.emptied = true })
	_, err := c.order(supervisor.KillAll) // one that has yet to end runs no more of its program
	return err
}

func (c *controls) resume() {
	var archives []*archive
	c.branch.update(func() { archives, c.archives = c.archives, nil })
	for _, a := range archives {
		a.close()
	}
	c.link.send(nil, supervisor.Resume, "")
}

// Pack kills the caller's processes if they leave the sandbox no room to pack in.
func (c *controls) Pack(whole bool) (lifecycle.Pieces, error) {
	run := func(to io.Writer, flags ...string) error {
		err := c.branch.runOwn(c.link, to, append([]string{"scratch", "pack", "--whole=" + strconv.FormatBool(whole)}, flags...)...)
		if errors.Is(err, errNoRoom) {
			err = errors.Join(err, c.Kill())
		}
		return err
	}
	c.branch.update(func() { c.link.started = true })
	err := run(io.Discard, "--check")
	if errors.Is(err, errNoRoom) {
		err = run(io.Discard, "--check")
	}
	if err != nil {
		return nil, c.link.ctx.Err()
	}
	a := newArchive(func(to io.Writer) error { return run(to) })
	c.branch.update(func() { c.archives = append(c.archives, a) })
	return a.piece, nil
}

// An archive is packed while it is read.
type archive struct {
	reader *io.PipeReader
	offset int64
	// wanted tells the packer, once, whether to start.
	wanted chan bool
	done   chan struct{}
}

func newArchive(pack func(io.Writer) error) *archive {
	reader, writer := io.Pipe()
	a := &archive{reader: reader, wanted: make(chan bool, 1), done: make(chan struct{})}
	go func() {
		defer close(a.done)
		if <-a.wanted {
			writer.CloseWithError(pack(writer))
		}
	}()
	return a
}

func (a *archive) want(wanted bool) {
	select {
	case a.wanted <- wanted:
	default:
	}
}

// piece is a lifecycle.Pieces. Calls must not overlap.
func (a *archive) piece(offset int64) ([]byte, error) {
	if offset != a.offset {
		return nil, fmt.Errorf("the archive has been read up to byte %d, not %d", a.offset, offset)
	}
	a.want(true)
	piece, err := io.ReadAll(io.LimitReader(a.reader, lifecycle.PieceBytes))
	a.offset += int64(len(piece))
	return piece, cmp.Or(err, limits.Check("the size of the scratch folders", a.offset, limits.SnapshotBytes))
}

// close lets the packer finish, since it may have lent itself permissions.
func (a *archive) close() {
	a.want(false)
	a.reader.CloseWithError(errResumed)
	<-a.done
}

// errNoRoom marks one of the worker's own commands that was killed or never ran, as for lack of memory or process ids.
var errNoRoom = errors.New("it could not run to its end")

// runOwn runs one of the binary's own commands in the sandbox. The lock is not held.
func (b *Branch) runOwn(l *link, stdout io.Writer, arguments ...string) error {
	var complaint []byte
	pipes, err := sandbox.OpenPipes(l.tenant, false, limits.SnapshotBytes,
		writerFunc(func(data []byte) { _, _ = stdout.Write(data) }), // its reader may have gone
		writerFunc(func(data []byte) {
			complaint = append(complaint, data[:min(len(data), maxComplaint-len(complaint))]...)
		}))
	if err != nil {
		return fmt.Errorf("%w: %w", errNoRoom, err)
	}
	p := &process{pipes: pipes}
	b.follow(l, supervisor.StartOwn, append([]string{program}, arguments...), p)
	pipes.CatchUp()
	pipes.Close()
	switch code := *cmp.Or(p.code, new(killedCode)); code {
	case 0:
		return nil
	case 1:
		return errors.New(strings.TrimPrefix(strings.TrimSpace(strings.ToValidUTF8(string(complaint), "\ufffd")), "branchyard: "))
	default:
		return fmt.Errorf("%w, and exited with code %d", errNoRoom, code)
	}
}
