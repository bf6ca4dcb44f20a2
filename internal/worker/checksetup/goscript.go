package checksetup

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strconv"
	"sync"

	"github.com/branchyard/branchyard/internal/worker/gocheck"
	"github.com/branchyard/branchyard/internal/worker/sandbox/gotool"
)

// Any other check may run the workspace's code, which is never let near Go's tools. But it may ask for a go command to be
// run by package in other sandboxes. That is no more than an operator's check could name, and is answered only if it
// would have ended the same way in the check's own.

// ServeScript answers one request of such a check. cache is the folder that has what the check changed in /cache.
// startsAgain is called if Go has run in vain.
func (g *GoCheck) ServeScript(ctx context.Context, cache string, request [][]byte, in *bufio.Reader, out io.Writer, startsAgain func(why error)) {
	script, words := gotool.Conn{In: in, Out: bufio.NewWriter(out)}, gotool.Words(request)
	said, code, ok := &transcript{}, 0, false
	if len(words) > 0 && words[0] == gotool.Go {
		if call, isCall := gotool.CallOf(words[1:]); isCall {
			ctx, cancel := script.UntilHangUp(ctx)
			defer cancel()
			code, ok = g.call(ctx, call, cache, said, startsAgain)
		}
	}
	if !ok {
		_ = script.Say(gotool.Declined) // it may have gone
		return
	}
	for _, frame := range append(said.frames, []string{gotool.Exited, strconv.Itoa(code)}) {
		if script.Say(frame...) != nil {
			return
		}
	}
}

func (g *GoCheck) call(ctx context.Context, call *gotool.Call, cache string, said *transcript, startsAgain func(error)) (code int, ok bool) {
	g.calling.Lock()
	defer g.calling.Unlock()
	if _, _, err := g.Outcome(); err != nil || len(call.Arguments) == 0 || !g.Checkout.IsUntouched() || gocheck.HasChangedModules(cache) {
		return 0, false
	}
	if call.Arguments, ok = withTools(call.Arguments[0], call.Arguments[1:]); !ok {
		return 0, false
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	g.Stop, g.OutlastsFailure = stop, true
	g.TestEnv = slices.DeleteFunc(slices.Clone(call.Env), func(pair string) bool { return !gotool.ScriptVariable.MatchString(pair) })
	code, saw, err := g.Alone(ctx, &gocheck.Command{
		Argv: gotool.Guarded(`exec "$@"`, call.Argv()...), Stdout: said.of(gotool.Printed), Stderr: said.of(gotool.Complained),
		Tools: func(request [][]byte, in *bufio.Reader, out io.Writer) { g.Serve(ctx, request, in, out) },
	})
	const highestOfGo = 2
	switch {
	case err != nil:
	case code == gotool.NotHereCode:
		return 0, false
	case code > highestOfGo || saw == nil || saw.FirstWrite() != "" || said.bytes > mostSaid || !g.Checkout.IsUntouched():
		err = errors.New("the go command did more than build and test")
	default:
		if holds, _, holdsErr := saw.HoldsOn(g.Checkout); !holds {
			err = cmp.Or(holdsErr, errors.New("a commit changed what go read"))
		}
	}
	if err != nil {
		g.GiveUp(err)
	}
	if _, _, err = g.Outcome(); err != nil {
		startsAgain(err)
	}
	return code, err == nil
}

// mostSaid bounds a transcript.
const mostSaid = 16 << 20

// A transcript holds a command's output back until it is known to count, since a script may read it.
type transcript struct {
	mu     sync.Mutex
	frames [][]string
	bytes  int
}

func (t *transcript) of(stream string) io.Writer { return transcriptStream{t, stream} }

type transcriptStream struct {
	*transcript
	name string
}

func (s transcriptStream) Write(p []byte) (int, error) {
	const frameBytes = 64
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bytes += len(p) + frameBytes; s.bytes <= mostSaid {
		s.frames = append(s.frames, []string{s.name, string(p)})
	}
	return len(p), nil
}
