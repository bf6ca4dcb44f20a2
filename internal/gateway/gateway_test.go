package gateway

import (
	"crypto/tls"
	"errors"
	"io"
	"maps"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/api/apiconnect"
	"github.com/branchyard/branchyard/internal/cluster/admission"
	"github.com/branchyard/branchyard/internal/cluster/failover"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestACallerNeverSharesACallThatBeganBeforeIt(t *testing.T) {
	started, answer := make(chan struct{}), make(chan int)
	shared := &sharedCall[int]{call: func() (int, error) {
		started <- struct{}{}
		return <-answer, nil
	}}
	early := shared.join()
	<-started
	late, later := shared.join(), shared.join()
	answer <- 1
	<-started
	answer <- 2
	for i, result := range []*sharedResult[int]{early, late, later} {
		if <-result.done; result.value != min(i+1, 2) {
			t.Errorf("caller %d got the answer of call %d", i, result.value)
		}
	}
}

func TestARunIsOfferedOnceToEachWorkerWhoseDiskIsFull(t *testing.T) {
	peers := rpc.NewPool(&tls.Config{}, nil)
	defer peers.Close()
	config := &pb.Config{}
	for i := range 250 {
		config.Nodes = append(config.Nodes, &pb.Node{Name: strconv.Itoa(i), Address: strconv.Itoa(i), Role: identity.Worker})
	}
	p := newPlacer("gateway", peers)
	p.update(config)

	var full []string
	// Each answer is slow enough for the rests of the earlier workers to be over.
	for now, spare := time.Unix(1000, 0), true; spare; now = now.Add(failover.Cooldown) {
		w := p.place(now, "tenant", needsSandbox, full...)
		if slices.Contains(full, w.name) {
			t.Fatalf("worker %s was tried again after %d", w.name, len(full))
		}
		p.release(now, w, "tenant", false)
		full = append(full, w.name)
		spare = p.restIfSpare(now, w, full)
	}
	if len(full) != len(config.Nodes) {
		t.Errorf("only %d workers were tried", len(full))
	}
}

func TestPlacementFollowsCoresAndPassesOverAWorkerThatRests(t *testing.T) {
	peers := rpc.NewPool(&tls.Config{}, nil)
	defer peers.Close()
	p, now := newPlacer("gateway", peers), time.Unix(1000, 0)
	p.update(&pb.Config{Nodes: []*pb.Node{
		{Name: "small", Address: "small", Role: identity.Worker, Cores: 1},
		{Name: "large", Address: "large", Role: identity.Worker, Cores: 3},
		{Name: "lost", Role: identity.Worker, Lost: true}, {Name: "draining", Role: identity.Worker, Draining: true}, {Name: "store", Role: identity.Store},
	}})
	place := func(tenant string) map[string]int {
		counts := map[string]int{}
		for range 100 {
			counts[p.place(now, tenant, needsSandbox).name]++
		}
		return counts
	}
	for _, tenant := range []string{"first", "second"} {
		if got := place(tenant); !maps.Equal(got, map[string]int{"small": 25, "large": 75}) {
			t.Errorf("the %s tenant's runs went to %v", tenant, got)
		}
	}
	p.rest(now, p.place(now, "third", needsSandbox))
	if got := place("fourth"); len(got) != 1 {
		t.Errorf("with one worker resting, runs went to %v", got)
	}
	if now = now.Add(failover.Cooldown); len(place("fifth")) != 2 {
		t.Error("the worker did not come back")
	}
	behind := p.place(now, "sixth", needsSandbox)
	p.release(now, behind, "sixth", true)
	for range 2 {
		if p.place(now, "sixth", needsSandbox) == behind {
			t.Errorf("one of a tenant's first runs went to %s, which is behind", behind.name)
		}
	}
	if got := place("sixth"); got[behind.name] != 1 { // which keeps the tenant's share there
		t.Errorf("with %s behind, runs went to %v", behind.name, got)
	}
	if now = now.Add(admission.BehindFor); len(place("seventh")) != 2 {
		t.Error("a worker that has said nothing more is still taken to be behind")
	}
}

func TestBackwardsCoversEachKeptVersionOnce(t *testing.T) {
	for _, newest := range []uint64{0, 1, 127, 128, 5000} {
		for _, horizon := range []uint64{0, min(1, newest), newest / 3, newest} {
			next, reads := newest, 0
			err := backwards(newest, scanLimit, func(first, last uint64) (bool, error) {
				if reads++; last != next || first > last {
					t.Fatalf("from %d: got %d to %d, want a range up to %d", newest, first, last, next)
				}
				if first < horizon {
					return false, storeclient.ErrCollected
				}
				next = first - 1
				return false, nil
			})
			if next+1 != horizon || err != nil || reads > 30 {
				t.Errorf("from %d to %d: stopped above %d after %d reads, with %v", newest, horizon, next, reads, err)
			}
		}
	}
}

func TestBadImportsAreRefusedWithTheRightCode(t *testing.T) {
	type files = []*api.ImportFile
	for name, test := range map[string]struct {
		files files
		cut   bool
		want  connect.Code
	}{
		"escape":         {files: files{{Path: "ok/../../a"}}, want: connect.CodeInvalidArgument},
		"absolute":       {files: files{{Path: "/ok/a"}}, want: connect.CodeInvalidArgument},
		"stray content":  {files: files{{Data: []byte("x")}}, want: connect.CodeInvalidArgument},
		"setuid":         {files: files{{Path: "ok/a", Mode: 0o4755}}, want: connect.CodeInvalidArgument},
		"device":         {files: files{{Path: "ok/a", Mode: syscall.S_IFCHR}}, want: connect.CodeInvalidArgument},
		"empty link":     {files: files{{Path: "ok/a", Mode: syscall.S_IFLNK}}, want: connect.CodeInvalidArgument},
		"huge":           {files: files{{Path: "ok/a", Size: 1 << 63}}, want: connect.CodeInvalidArgument},
		"short":          {files: files{{Path: "ok/a", Size: spoolAbove + 1}, {Path: "ok/b"}}, want: connect.CodeInvalidArgument},
		"long":           {files: files{{Path: "ok/a", Size: 1}, {Data: []byte("xy")}}, want: connect.CodeInvalidArgument},
		"outside prefix": {files: files{{Path: "other"}}, want: connect.CodePermissionDenied},
		"cut off":        {files: files{{Path: "ok/a"}}, cut: true, want: connect.CodeUnavailable},
	} {
		source := &upload{
			receive: func() (*api.ImportRequest, error) { return nil, io.EOF },
			message: &api.ImportRequest{Files: test.files, Last: !test.cut},
			rules:   access.Rules{Tenant: &api.Tenant{WritePrefixes: []string{"ok"}}}, dir: t.TempDir(),
			given: map[keys.Key]bool{}, hold: func([]string) error { return nil },
		}
		files, _, err := source.part()
		discard(files)
		if err == nil || public(err).Code() != test.want {
			t.Errorf("%s: got %v, want %v", name, err, test.want)
		}
	}
}

func TestAnImportThatReadsVeryManyFilesDependsOnlyOnTheirDirectory(t *testing.T) {
	i := &importer{reads: make([]keys.Key, 1<<20)}
	for _, path := range []string{"vendor/a/b/1", "vendor/a/b/2", "vendor/c/3", "vendor/4"} {
		i.read(path)
	}
	if beyond := i.reads[1<<20:]; !slices.Equal(beyond, []keys.Key{keys.Tree("vendor/a/b"), keys.Tree("vendor")}) {
		t.Errorf("it depends on %v, and the whole workspace is %v", beyond, keys.Tree(""))
	}
}

func TestARefusalTellsPlainHTTPClientsWhenToReturn(t *testing.T) {
	answer := public(errors.Join(refused{&api.Refusal{Quota: api.QuotaShare, RetryAfterMs: 1001}}))
	if got := answer.Meta().Get("Retry-After"); got != "2" || answer.Code() != connect.CodeResourceExhausted || len(answer.Details()) != 1 {
		t.Errorf("got %v with Retry-After %q", answer, got)
	}
}

func TestATenantCannotBeAllowedALongerAttemptThanWorkersGive(t *testing.T) {
	longest := uint32(limits.MaxTimeout.Milliseconds())
	if err := checkTenant(&api.Tenant{MaxTimeoutMs: longest}); err != nil {
		t.Errorf("the longest time limit is refused: %v", err)
	}
	if err := checkTenant(&api.Tenant{MaxTimeoutMs: longest + 1}); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("a longer one gives %v", err)
	}
}

func TestRefusalsAreLookedForTogetherAndOnlySoManyWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tenant doubts
		var sizes []int
		look := func(ids []string) ([]string, error) {
			sizes = append(sizes, len(ids))
			return ids[len(ids)-1:], nil
		}
		<-tenant.add("alone", look).done
		began := time.Now()
		for range 2 * maxDoubts {
			tenant.add("flood", look)
		}
		last := tenant.add("last", look)
		if waited := time.Since(began); waited != 2*doubtGap {
			t.Errorf("the flood's requests waited %v", waited)
		}
		if <-last.done; !slices.Equal(sizes, []int{1, maxDoubts, maxDoubts, 1}) || !last.known["last"] {
			t.Errorf("the searches had %v ids, and the last found %v", sizes, last.known)
		}
		time.Sleep(2 * doubtGap)
	})
}

func TestACallOverItsQuotaIsReadOnlyIfItNamesARun(t *testing.T) {
	g, who := &gateway{}, &caller{tenant: "red"}
	g.quotas.of("red").calls.used.Store(maxCalls)
	if _, err := g.count(who, apiconnect.BranchyardReadProcedure); public(err).Code() != connect.CodeResourceExhausted {
		t.Errorf("a read got %v", err)
	}
	starts := []string{apiconnect.BranchyardRunProcedure, apiconnect.BranchyardQueueRunProcedure}
	for i := range maxExcessCalls {
		if _, err := g.count(who, starts[i%len(starts)]); err != nil || who.refusal == nil {
			t.Fatalf("a run got %v, with the refusal %v", err, who.refusal)
		}
	}
	if _, err := g.count(who, apiconnect.BranchyardRunProcedure); public(err).Code() != connect.CodeUnavailable {
		t.Errorf("one run too many got %v", err)
	}
}
