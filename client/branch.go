package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

const (
	sandboxProgram = "/.branchyard/bin/branchyard"
	inputChunk     = 256 << 10
	// killPatience is how long Exec tries to kill a command once its context has ended.
	killPatience = 5 * time.Second
)

// Branch is a run that is driven from outside. It is safe for concurrent use.
type Branch struct {
	client *Client
	// ID is the run's.
	ID string
	// OnMove, if set, is called by the first Exec after the branch has moved to another worker. The notice says what was
	// lost, which is at least its processes.
	OnMove func(notice string)
	// OnMask, if set, is called once by each Exec or refresh in whose output a secret is replaced by "***".
	// Otherwise Exec says so on the command's standard error. Use Read for a file's exact bytes.
	OnMask func()
}

// EndedError says that a command could not run, or not to its end, because the run has ended.
type EndedError struct{ Receipt *api.Receipt }

func (e *EndedError) Error() string {
	return fmt.Sprintf("the branch %q is no longer open: it was %s. %s", e.Receipt.Id, e.Receipt.Outcome, e.Receipt.Detail)
}

// Open starts a run that has no command of its own, and stays open for Exec. Its errors are those of Start.
func (c *Client) Open(ctx context.Context, spec *api.RunSpec) (*Branch, error) {
	spec.Open = true
	if _, err := c.Start(ctx, spec); err != nil {
		return nil, err
	}
	return c.Branch(spec.Id), nil
}

// Branch returns a branch that was opened before, perhaps by another process.
func (c *Client) Branch(id string) *Branch { return &Branch{client: c, ID: id} }

// Exec runs a command in the branch's sandbox, once, and returns its exit code. Any of the streams may be nil.
// If ctx ends or a stream fails, the command is killed. A Read of stdin may still be under way when Exec returns.
func (b *Branch) Exec(ctx context.Context, command []string, stdin io.Reader, stdout, stderr io.Writer) (int, error) {
	telling := *b
	if b.OnMask == nil && stderr != nil {
		telling.OnMask = func() { fmt.Fprintln(stderr, "branchyard: a secret in the output was replaced by ***") }
	}
	return telling.exec(ctx, &api.ExecRequest{Command: command}, stdin, stdout, stderr)
}

// Read streams a file of the branch to w, byte for byte. It is a read like any command's. After an error, discard what w got.
// A path starts at the workspace's root, and links are followed as long as they stay in it.
func (b *Branch) Read(ctx context.Context, path string, w io.Writer) error {
	return b.fileCall(ctx, path, &api.ExecRequest{ReadFile: api.QuotePath(path)}, nil, w)
}

// Write replaces a file of the branch by all of content, or creates it and its directories. It is a write like any
// command's. The file stays as it is unless content ends without an error. After any error, it is safe to write again.
// If the cluster is out of reach, an error waits a few seconds, until the write can no longer take effect.
func (b *Branch) Write(ctx context.Context, path string, content io.Reader) error {
	if content == nil {
		return fmt.Errorf("%w: there is no content to write to %q", ErrInvalid, path)
	}
	return b.fileCall(ctx, path, &api.ExecRequest{WriteFile: api.QuotePath(path)}, content, nil)
}

func (b *Branch) fileCall(ctx context.Context, path string, request *api.ExecRequest, in io.Reader, out io.Writer) error {
	if err := limits.CheckPath(path); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	var stderr bytes.Buffer
	code, err := b.exec(ctx, request, in, out, &stderr)
	if err != nil || code == 0 {
		return err
	}
	said := cmp.Or(string(bytes.TrimSpace(stderr.Bytes())), fmt.Sprintf("the call for %q was killed (exit code %d)", path, code))
	return &answerError{map[int]error{2: ErrNotFound, 3: ErrDenied}[code], said} // see api.ExecRequest
}

func (b *Branch) exec(ctx context.Context, request *api.ExecRequest, stdin io.Reader, stdout, stderr io.Writer) (int, error) {
	request.Id, request.Call, request.HasInput = b.ID, NewID(), stdin != nil
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var ticketEnds atomic.Pointer[time.Time]
	kill := sync.OnceFunc(func() {
		killing, cancel := context.WithTimeout(context.WithoutCancel(ctx), killPatience)
		defer cancel()
		_, err := unary(killing, b.client, service.ExecInput, &api.ExecInputRequest{Id: b.ID, Call: request.Call, Kill: true})
		if end := ticketEnds.Load(); err != nil && end != nil {
			time.Sleep(time.Until(*end))
		}
	})
	defer context.AfterFunc(ctx, kill)() // a Write may be waiting
	if stdin != nil {
		go func() {
			if err := b.feed(ctx, request.Call, stdin, &ticketEnds); err != nil {
				fail(fmt.Errorf("passing on the input: %w", err))
			}
		}()
	}
	for onMove, onMask := b.OnMove, b.OnMask; ; {
		reply, err := unary(ctx, b.client, service.Exec, request)
		if reply.GetMoved() != "" && onMove != nil {
			onMove(reply.Moved)
			onMove = nil
		}
		if reply.GetMasked() && onMask != nil {
			onMask()
			onMask = nil
		}
		for _, frame := range reply.GetOutput() {
			to := stdout
			if frame.Stderr {
				to = stderr
			}
			if to != nil && err == nil {
				_, err = to.Write(frame.Data)
			}
			request.Command, request.Received = nil, request.Received+uint64(len(frame.Data))
		}
		switch {
		case err != nil:
			fail(err) // which ends the input
			kill()
			return 0, context.Cause(ctx)
		case reply.Receipt != nil:
			return 0, &EndedError{reply.Receipt}
		case reply.ExitCode != nil:
			return int(*reply.ExitCode), nil
		}
	}
}

// feed passes on input until it ends, or the command takes no more. It notes when each of a write's tickets runs out.
func (b *Branch) feed(ctx context.Context, call string, input io.Reader, ticketEnds *atomic.Pointer[time.Time]) error {
	request, buffer := &api.ExecInputRequest{Id: b.ID, Call: call}, make([]byte, inputChunk)
	for ended := false; ; {
		if len(request.Data) == 0 && !ended {
			count, err := input.Read(buffer)
			if request.Data, ended = buffer[:count], err == io.EOF; err != nil && !ended { // a wrapped one is from a source that broke off
				return err
			}
		}
		request.Last = ended && ticketEnds.Load() != nil
		reply, err := unary(ctx, b.client, service.ExecInput, request)
		if err != nil || reply.InputClosed || reply.Receipt != nil {
			return err
		}
		request.Ticket = reply.Ticket
		ticketEnds.Store(new(time.Now().Add(time.Duration(reply.TicketMs) * time.Millisecond)))
		if reply.InputTaken > request.Offset {
			request.Data = request.Data[min(reply.InputTaken-request.Offset, uint64(len(request.Data))):]
			request.Offset = reply.InputTaken
		}
	}
}

// Refresh moves the branch to the head, and returns the change to everything that its commands had read. That counts as
// reading it again. The branch keeps its writes, but for those that are marked as dropped.
func (b *Branch) Refresh(ctx context.Context) (*api.Refreshed, error) {
	var stdout bytes.Buffer
	if err := b.RefreshTo(ctx, &stdout, "--json"); err != nil {
		return nil, err
	}
	refreshed := &api.Refreshed{}
	return refreshed, json.Unmarshal(stdout.Bytes(), refreshed)
}

// RefreshTo is Refresh that writes what `branchyard refresh` prints with these arguments. After an error, the next
// refresh or commit tells of the same changes again.
func (b *Branch) RefreshTo(ctx context.Context, out io.Writer, arguments ...string) error {
	var stderr bytes.Buffer
	command := append([]string{sandboxProgram, "refresh", "--relayed"}, arguments...)
	code, err := b.exec(ctx, &api.ExecRequest{Command: command}, nil, out, &stderr)
	if err != nil {
		return err
	}
	said := string(bytes.TrimSpace(stderr.Bytes()))
	if code != 0 {
		return fmt.Errorf("the branch %q could not refresh: %s", b.ID, said)
	}
	if said != "" {
		_, _ = b.Exec(ctx, []string{sandboxProgram, "refresh", said}, nil, nil, nil) // at worst the result comes again
	}
	return nil
}

// Commit asks to land the branch, with a message unless that is empty. It returns the run's receipt, whatever the outcome,
// or else a conflict: the branch is then still open, to be repaired and committed again.
// After an *UnknownOutcomeError it is safe to call Commit again.
func (b *Branch) Commit(ctx context.Context, message string) (*api.Receipt, *api.BranchConflict, error) {
	return b.commit(ctx, &api.CommitRequest{Message: message})
}

// CommitOrMend is Commit for a caller that can mend a failed check. That leaves the branch open with all of its work,
// and is a conflict that has only FailedCheck set. The same work failing again ends the run, and so does a sixth failure.
func (b *Branch) CommitOrMend(ctx context.Context, message string) (*api.Receipt, *api.BranchConflict, error) {
	return b.commit(ctx, &api.CommitRequest{Message: message, Mends: true})
}

func (b *Branch) commit(ctx context.Context, request *api.CommitRequest) (*api.Receipt, *api.BranchConflict, error) {
	request.Id, request.Call, request.Confirms = b.ID, NewID(), true
	reply, err := settle(ctx, b, service.Commit, request)
	if request.Heard = reply.GetConflict() != nil; request.Heard {
		_, _ = settle(ctx, b, service.Commit, request) // at worst the next Commit repeats the conflict
	}
	return reply.GetReceipt(), reply.GetConflict(), err
}

// Close ends the run as aborted, unless it has ended already, and returns its receipt. Its changes are kept for an Apply.
func (b *Branch) Close(ctx context.Context) (*api.Receipt, error) {
	reply, err := settle(ctx, b, service.Close, &api.CloseRequest{Id: b.ID})
	return reply.GetReceipt(), err
}

// settle repeats a call until it has a receipt or a conflict.
func settle[Request any](ctx context.Context, b *Branch,
	method func(service, context.Context, *Request) (*api.BranchReply, error), request *Request,
) (reply *api.BranchReply, err error) {
	for asked := false; err == nil && reply.GetReceipt() == nil && reply.GetConflict() == nil; asked = true {
		r := &retrier{client: b.client, uncertain: asked}
		err = r.outcome(b.ID, r.do(ctx, func(s service) (err error) {
			reply, err = method(s, ctx, request)
			return err
		}))
	}
	return reply, err
}
