package client

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/api/apiconnect"
)

// fake is a gateway that fails its first calls as told.
type fake struct {
	apiconnect.UnimplementedBranchyardHandler
	mutex    sync.Mutex
	failures []error
	ids      []string
	files    []*api.File
}

func (f *fake) next(id string) (err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.ids = append(f.ids, id); len(f.failures) > 0 {
		err, f.failures = f.failures[0], f.failures[1:]
	}
	return err
}

func (*fake) GetContext(context.Context, *api.KeyRequest) (*api.ContextEntry, error) {
	return nil, connect.NewError(connect.CodeNotFound, errors.New("no such key"))
}

func (*fake) Ping(context.Context, *api.Empty) (*api.Caller, error) { return &api.Caller{}, nil }

func (f *fake) Run(_ context.Context, request *api.RunRequest) (*api.RunResult, error) {
	return &api.RunResult{Id: request.Spec.Id}, f.next(request.Spec.Id)
}

func (f *fake) RunMany(_ context.Context, stream *connect.BidiStream[api.RunRequests, api.RunResults]) error {
	for {
		batch, err := stream.Receive()
		if err != nil {
			return err
		}
		for _, request := range batch.Requests {
			if err := f.next(request.Spec.Id); err != nil {
				return err
			}
			if err := stream.Send(&api.RunResults{Results: []*api.RunResult{{Tag: request.Tag, Id: request.Spec.Id}}}); err != nil {
				return err
			}
		}
	}
}

// RunAttached starts from the first frame each time, and gets one further.
func (f *fake) RunAttached(_ context.Context, request *api.RunRequest, stream *connect.ServerStream[api.RunEvent]) error {
	failure, event := f.next(request.Spec.Id), &api.RunEvent{}
	for i := range f.ids {
		event.Output = append(event.Output, &api.OutputFrame{Data: []byte{'a' + byte(i)}})
	}
	if failure == nil {
		event.Result = &api.RunResult{}
	}
	return errors.Join(stream.Send(event), failure)
}

func (f *fake) Export(_ context.Context, _ *api.ExportRequest, stream *connect.ServerStream[api.FileBatch]) error {
	if err := f.next(""); err != nil {
		return errors.Join(stream.Send(&api.FileBatch{Files: f.files[:1]}), err)
	}
	return stream.Send(&api.FileBatch{Files: f.files})
}

// Replay has four changes in each version. A call that fails gets one further than the last.
func (f *fake) Replay(_ context.Context, request *api.ReplayRequest, stream *connect.ServerStream[api.ReplayBatch]) error {
	failure, batch := f.next(""), &api.ReplayBatch{}
	for i := 4 * request.After; i < 4*request.Last && (failure == nil || int(i) < len(f.ids)); i++ {
		change := &api.FileChange{Version: 1 + i/4, Path: string(rune('a' + i))}
		if i%4 == 3 {
			change.Commit = &api.Commit{}
		}
		batch.Changes = append(batch.Changes, change)
	}
	return errors.Join(stream.Send(batch), failure)
}

func serve(t *testing.T, f apiconnect.BranchyardHandler) string {
	_, handler := apiconnect.NewBranchyardHandler(f)
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

// silent returns an address at which, as at a paused process, the kernel accepts and nobody answers.
func silent(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func connectTo(t *testing.T, options Options, addresses ...string) *Client {
	options.Addresses, options.Token = addresses, "by1.cluster.secret"
	c, err := New(options)
	if err != nil {
		t.Fatal(err)
	}
	c.current.Store(0)
	t.Cleanup(c.Close)
	return c
}

var errDown = connect.NewError(connect.CodeUnavailable, errors.New("down"))

func refusal(retryAfterMs uint32) error {
	err := connect.NewError(connect.CodeResourceExhausted, errors.New("full"))
	detail, _ := connect.NewErrorDetail(&api.Refusal{Quota: api.QuotaShare, RetryAfterMs: retryAfterMs})
	err.AddDetail(detail)
	return err
}

func TestARunKeepsItsIDAcrossGateways(t *testing.T) {
	first, second := &fake{failures: []error{errDown}}, &fake{failures: []error{refusal(1)}}
	result, err := connectTo(t, Options{}, serve(t, first), serve(t, second)).Run(t.Context(), &api.RunSpec{})
	if err != nil {
		t.Fatal(err)
	}
	if got, id := slices.Concat(first.ids, second.ids), result.Id; id == "" || !slices.Equal(got, []string{id, id, id}) {
		t.Errorf("the gateways saw %q for run %q", got, id)
	}
}

func TestAReplayGoesOnWhereItBroke(t *testing.T) {
	got := ""
	err := connectTo(t, Options{}, serve(t, &fake{failures: slices.Repeat([]error{errDown}, 6)})).Replay(t.Context(), 0, 3, func(change *api.FileChange) error {
		got += change.Path
		return nil
	})
	if err != nil || got != "abcdefghijkl" {
		t.Fatalf("got %q, %v", got, err)
	}
}

func TestAPausedGatewayIsLeft(t *testing.T) {
	t.Parallel()
	if _, err := connectTo(t, Options{}, silent(t).Addr().String(), serve(t, &fake{})).Run(t.Context(), &api.RunSpec{}); err != nil {
		t.Fatal(err)
	}
}

func TestARefusalIsFinalOnlyIfNoEarlierTryMayHaveLanded(t *testing.T) {
	const anHour = 3_600_000
	for name, test := range map[string]struct {
		options  Options
		failures []error
		unknown  bool
	}{
		"not to be retried":   {Options{NoRetryOnRefusal: true}, []error{refusal(1)}, false},
		"beyond all patience": {Options{}, []error{refusal(anHour)}, false},
		"after a lost answer": {Options{NoRetryOnRefusal: true}, []error{errDown, refusal(anHour)}, true},
	} {
		_, err := connectTo(t, test.options, serve(t, &fake{failures: test.failures})).Run(t.Context(), &api.RunSpec{})
		_, refused := errors.AsType[*RefusedError](err)
		_, unknown := errors.AsType[*UnknownOutcomeError](err)
		if refused == test.unknown || unknown != test.unknown {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestARunThatWasNeverSentIsNotUnknown(t *testing.T) {
	closed := silent(t)
	closed.Close()
	_, err := connectTo(t, Options{}, closed.Addr().String()).Run(t.Context(), &api.RunSpec{})
	if _, unknown := errors.AsType[*UnknownOutcomeError](err); unknown || !errors.Is(err, ErrUnavailable) {
		t.Errorf("got %v", err)
	}
}

func TestOutputIsNotRepeatedAfterAFailure(t *testing.T) {
	var output []byte
	c := connectTo(t, Options{}, serve(t, &fake{failures: []error{errDown, errDown}}))
	_, err := c.RunAttached(t.Context(), &api.RunSpec{}, func(frame *api.OutputFrame) { output = append(output, frame.Data...) })
	if err != nil || string(output) != "abc" {
		t.Errorf("got %q, %v", output, err)
	}
}

func TestAPipelineAnswersEachRunOnceThoughStreamsBreak(t *testing.T) {
	c := connectTo(t, Options{}, serve(t, &fake{failures: []error{nil, errDown}}), serve(t, &fake{failures: []error{errDown}}))
	pipeline, err := c.NewPipeline(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer pipeline.Close()
	var answers sync.WaitGroup
	for range 500 {
		answers.Add(1)
		spec := &api.RunSpec{}
		pipeline.Go(spec, func(result *api.RunResult, err error) {
			if err != nil || result.Id != spec.Id {
				t.Errorf("run %s got %v, %v", spec.Id, result, err)
			}
			answers.Done()
		})
	}
	answers.Wait()
}

func file(path string, mode uint32, data string) *api.File {
	return &api.File{Entry: &api.Entry{Path: path, Mode: mode, Size: uint64(len(data))}, Data: []byte(data)}
}

func TestAnInterruptedReadGivesEachByteOnce(t *testing.T) {
	start := file("a", 0o644, "hello, world")
	start.Data = start.Data[:5]
	c := connectTo(t, Options{}, serve(t, &fake{failures: []error{errDown}, files: []*api.File{start, {Data: []byte(", world")}}}))
	if got, err := c.ReadFile(t.Context(), "a", nil); err != nil || string(got) != "hello, world" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestExportDoesNotWriteThroughALinkWithinItsFolder(t *testing.T) {
	dir := t.TempDir()
	if err := errors.Join(os.MkdirAll(dir+"/real/deep", 0o755), os.Symlink("real", dir+"/link")); err != nil {
		t.Fatal(err)
	}
	_, err := connectTo(t, Options{}, serve(t, &fake{files: []*api.File{file("link/deep/x", 0o644, "x")}})).ExportDir(t.Context(), dir, ExportOptions{})
	if misplaced, _ := os.ReadDir(dir + "/real/deep"); len(misplaced) > 0 || err == nil || !strings.Contains(err.Error(), "is a link") {
		t.Errorf("wrote %v, and returned %v", misplaced, err)
	}
}

func TestExportTakesADirectoryWithAFinalSlash(t *testing.T) {
	dir := t.TempDir()
	_, err := connectTo(t, Options{}, serve(t, &fake{files: []*api.File{file("src/x", 0o644, "x")}})).ExportDir(t.Context(), dir, ExportOptions{Path: "src/"})
	if _, missing := os.Stat(dir + "/x"); err != nil || missing != nil {
		t.Error(err, missing)
	}
}

func TestExportNeverWritesOutsideItsFolder(t *testing.T) {
	outside := t.TempDir()
	for name, files := range map[string][]*api.File{
		"dots":                {file("../"+filepath.Base(outside)+"/x", 0o644, "x")},
		"absolute":            {file(outside+"/x", 0o644, "x")},
		"through a new link":  {file("link", syscall.S_IFLNK, outside), file("link/x", 0o644, "x")},
		"through an old link": {file("old-dir/x", 0o644, "x")},
		"onto an old link":    {file("old-file", 0o644, "x")},
	} {
		dir := t.TempDir()
		if err := errors.Join(os.Symlink(outside, dir+"/old-dir"), os.Symlink(outside+"/x", dir+"/old-file")); err != nil {
			t.Fatal(err)
		}
		_, err := connectTo(t, Options{}, serve(t, &fake{files: files})).ExportDir(t.Context(), dir, ExportOptions{})
		if escaped, _ := os.ReadDir(outside); len(escaped) > 0 || (err == nil) != (name == "onto an old link") {
			t.Fatalf("%s: wrote %v outside, and returned %v", name, escaped, err)
		}
	}
}
