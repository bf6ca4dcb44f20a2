package queue

import (
	"bytes"
	"compress/gzip"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/tasks"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

// A fakeCluster has every gateway believe that it schedules, as one does that was paused or cut off.
// The agent `false` fails, and any other lasts until release is closed.
type fakeCluster struct {
	release chan struct{}
	// If there is a turn, runs wait at their worker until it is closed.
	turn chan struct{}

	paused         atomic.Bool
	committing     lock
	mutex          sync.Mutex
	version, index uint64
	closed         map[string]uint64 // by subject
	sent           []string
	values         map[string][]byte
	receipts       map[string]*api.Receipt
	held           *uint64
}

func newFakeCluster() *fakeCluster {
	return &fakeCluster{
		release: make(chan struct{}), committing: newLock(tasks.Runtime{}, 1),
		values: map[string][]byte{}, receipts: map[string]*api.Receipt{}, index: 1, closed: map[string]uint64{},
	}
}

func (f *fakeCluster) Tenant(name string) (*api.Tenant, bool) {
	return &api.Tenant{Name: name, Paused: f.paused.Load()}, true
}
func (f *fakeCluster) Window() int                      { return 8 }
func (f *fakeCluster) Check(string, *api.RunSpec) error { return nil }
func (f *fakeCluster) Withdraw(context.Context, string) {}
func (f *fakeCluster) Announce(context.Context, Place)  {}

func (f *fakeCluster) Admit(string) error { return nil }

func (f *fakeCluster) Pass(_ context.Context, _ string, fence *pb.Fence, closes bool) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.closed[fence.Subject] >= fence.Position {
		return failure(connect.CodeUnavailable, "another call came in between")
	}
	if closes {
		f.closed[fence.Subject] = f.index
		f.index++
	}
	return nil
}

func (f *fakeCluster) accept(ctx context.Context, start Start) bool {
	fence := start.Allowed()
	if fence == nil {
		return false
	}
	f.mutex.Lock()
	f.sent = append(f.sent, start.Spec.Id)
	f.mutex.Unlock()
	if start.Sent(); f.turn != nil {
		<-f.turn
	}
	return f.Pass(ctx, "", fence, false) == nil
}

func (f *fakeCluster) Live(context.Context, string, []string) ([]string, error) { return nil, nil }

func (f *fakeCluster) Head(context.Context) (uint64, uint64, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.version, f.index, nil
}

func (f *fakeCluster) Get(_ context.Context, _ string, _ uint64, names ...string) (entries []*pb.Entry, _ error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, name := range names {
		entry := &pb.Entry{Name: name, Kind: pb.Entry_MISSING}
		if value, found := f.values[name]; found {
			entry.Kind, entry.Content = pb.Entry_VALUE, value
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func (f *fakeCluster) List(ctx context.Context, _ string, _ uint64, prefix string, _ bool) ([]*pb.Entry, error) {
	f.mutex.Lock()
	names := slices.Sorted(maps.Keys(f.values))
	f.mutex.Unlock()
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) })
	return f.Get(ctx, "", 0, names...)
}

func (f *fakeCluster) Commit(_ string, _ bool, prepare func(uint64) (*pb.Commit, error)) error {
	_ = f.committing.acquire(context.Background())
	defer f.committing.release()
	commit, err := prepare(0)
	if err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.version++
	for _, hold := range commit.QueueHolds {
		f.held = hold.Version
	}
	for _, m := range commit.Mutations {
		f.values[m.Key] = bytes.Clone(m.Value)
		if m.Op == pb.Mutation_DELETE_CONTEXT {
			delete(f.values, m.Key)
		}
	}
	return nil
}

func (f *fakeCluster) Find(_ context.Context, tenant string, ids []string) (found []Found, _ error) {
	for _, id := range ids {
		if receipt := f.receipt(id); receipt != nil {
			found = append(found, Found{ID: id, Owner: tenant, Kind: summary.KindOfRun(receipt, nil), Receipt: receipt})
		}
	}
	return found, nil
}

func (f *fakeCluster) receipt(id string) *api.Receipt {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.receipts[id]
}

func (f *fakeCluster) Run(ctx context.Context, start Start) (*api.Receipt, error) {
	if !f.accept(ctx, start) {
		return nil, Refused{&api.Refusal{Quota: api.QuotaPaused}}
	}
	if start.Spec.Command[0] == "false" {
		return f.End(ctx, start.Spec, &api.Receipt{Outcome: api.Aborted})
	}
	select {
	case <-f.release:
		return f.End(ctx, start.Spec, &api.Receipt{Outcome: api.Committed})
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (f *fakeCluster) End(_ context.Context, spec *api.RunSpec, ending *api.Receipt) (*api.Receipt, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.receipts[spec.Id] == nil {
		f.receipts[spec.Id] = ending
	}
	return f.receipts[spec.Id], nil
}

// ask repeats a call while the queue is moving, as a client does, and then lets the schedulers settle.
func ask(t *testing.T, s *Service, call *pb.QueueCall) *pb.QueueReply {
	t.Helper()
	call.Tenant = "red"
	reply, err := s.Call(t.Context(), call)
	if connect.CodeOf(err) == connect.CodeUnavailable {
		reply, err = s.Call(t.Context(), call)
	}
	if err != nil {
		t.Fatal(err)
	}
	synctest.Wait()
	return reply
}

func startCall(name string, lines ...string) *pb.QueueCall {
	var file bytes.Buffer
	compressor := gzip.NewWriter(&file)
	_, _ = compressor.Write([]byte(strings.Join(lines, "\n")))
	_ = compressor.Close()
	request := &api.StartCampaignRequest{Name: name, LinesGzip: file.Bytes()}
	return &pb.QueueCall{Call: &pb.QueueCall_Start{Start: request}}
}

func controlCall(name string, action api.ControlCampaignRequest_Action) *pb.QueueCall {
	request := &api.ControlCampaignRequest{Name: name, Action: action}
	return &pb.QueueCall{Call: &pb.QueueCall_Control{Control: request}}
}

func newService(ctx context.Context, cluster Cluster) *Service {
	s := New(ctx, tasks.Runtime{}, cluster, 64<<20)
	s.crew = new(sync.WaitGroup) // which keeps no idle goroutines
	return s
}

// inBubble gives a test a fake cluster and a fake clock, and ends its schedulers afterwards.
func inBubble(t *testing.T, test func(t *testing.T, ctx context.Context, cluster *fakeCluster)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(retryDelay) // for the schedulers to leave
		defer cancel()
		test(t, ctx, newFakeCluster())
	})
}

func TestAReplacedSchedulerDoesNotAnswerFromMemory(t *testing.T) {
	inBubble(t, func(t *testing.T, ctx context.Context, cluster *fakeCluster) {
		replaced, successor := newService(ctx, cluster), newService(ctx, cluster)
		ask(t, replaced, &pb.QueueCall{Call: &pb.QueueCall_List{List: &pb.ListQueued{}}})
		ask(t, successor, startCall("late", `{"id": "a", "command": ["wait"]}`))
		ask(t, replaced, &pb.QueueCall{Call: &pb.QueueCall_CancelAll{CancelAll: &api.Empty{}}})
		if receipt := cluster.receipt("a"); receipt.GetOutcome() != api.Killed {
			t.Fatalf("all was cancelled, but the receipt is %v", receipt)
		}
	})
}

func TestAReplacedSchedulerStartsNothingThatItsSuccessorPaused(t *testing.T) {
	inBubble(t, func(t *testing.T, ctx context.Context, cluster *fakeCluster) {
		replaced, successor := newService(ctx, cluster), newService(ctx, cluster)
		lines := []string{`{"id": "a", "command": ["wait"]}`, `{"id": "b", "command": ["false"], "after": ["a"]}`}
		ask(t, replaced, startCall("c", lines...))
		time.Sleep(10 * time.Second)
		ask(t, successor, controlCall("c", api.ControlCampaignRequest_ACTION_PAUSE))
		close(cluster.release)
		synctest.Wait()
		if cluster.receipt("a") == nil || cluster.receipt("b") != nil {
			t.Fatalf("only a should have ended: %v", cluster.receipts)
		}
	})
}

func TestARetryIsFoundThoughAnotherCampaignHasItsFirstID(t *testing.T) {
	const failing = `{"id": "x", "command": ["false"]}`
	for name, other := range map[string][]string{"done": {failing}, "open": {failing, `{"command": ["wait"]}`}} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, ctx context.Context, cluster *fakeCluster) {
				s := newService(ctx, cluster)
				go s.Serve()
				ask(t, s, startCall("first", failing, `{"command": ["wait"]}`))
				ask(t, s, startCall("other", other...))
				ask(t, s, controlCall("first", api.ControlCampaignRequest_ACTION_PAUSE))
				ask(t, s, controlCall("first", api.ControlCampaignRequest_ACTION_RETRY))
				place, listed := s.Lookup("red", "x.retry1")
				find := &pb.FindQueued{Campaign: place.Campaign, Run: "x.retry1"}
				if runs := ask(t, s, &pb.QueueCall{Call: &pb.QueueCall_Find{Find: find}}).Runs; !listed || len(runs) != 1 {
					t.Fatalf("listed is %v, and the scheduler found %v", listed, runs)
				}

				ask(t, s, &pb.QueueCall{Call: &pb.QueueCall_CancelAll{CancelAll: &api.Empty{}}})
				time.Sleep(saveInterval + pollInterval)
				if place, listed := s.Lookup("red", "x"); listed {
					t.Fatalf("%v is still listed", place)
				}
			})
		})
	}
}
