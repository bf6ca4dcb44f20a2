package sequencer_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/sequencer"
	"github.com/branchyard/branchyard/internal/sequencer/consensus"
	"github.com/branchyard/branchyard/internal/sequencer/ledger"
	"github.com/branchyard/branchyard/internal/sequencer/wal"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// lone is a sequencer with no peers, whose disk works only when the test lets it.
type lone struct {
	consensus.Host
	core *sequencer.Core
	now  time.Time
	jobs []func()
}

func (l *lone) Go(work func() error, done func()) {
	l.jobs = append(l.jobs, func() { must(0, work()); done() })
}

func (*lone) Beside(work func()) func() { return work }

func (l *lone) Later(work, done func()) { l.jobs = append(l.jobs, work, done) }

func (*lone) Reply(landed []*ledger.Decided) {
	for _, decided := range landed {
		decided.Deliver()
	}
}

func (l *lone) tick() {
	l.now = l.now.Add(consensus.TickInterval)
	l.core.Tick(l.now)
	l.core.Advance(l.now)
}

// ask returns where the answer will appear.
func (l *lone) ask(request *pb.Request) chan *pb.Response {
	answer := make(chan *pb.Response, 1)
	l.core.Handle(l.now, ledger.NewCall(request, func(response *pb.Response) { answer <- response.CloneVT() }))
	l.tick()
	return answer
}

func (l *lone) work() {
	for ; len(l.jobs) > 0; l.jobs = l.jobs[1:] {
		l.jobs[0]()
	}
	l.tick()
}

func (l *lone) await(answer chan *pb.Response) *pb.Response {
	for len(answer) == 0 {
		l.work()
	}
	return <-answer
}

func TestNothingIsAnsweredAheadOfTheLog(t *testing.T) {
	l, self := &lone{}, &pb.Member{Name: "only", Address: "here"}
	l.core = must(sequencer.Open(sequencer.Config{
		Self: self, Seeds: []*pb.Member{self}, Bootstrap: true, Life: 1, Shards: 1, FS: vfs.NewMem(), Dir: "log",
		WAL: wal.DefaultOptions(1), SnapshotBytes: 1 << 20, Host: l, Logger: slog.New(slog.DiscardHandler),
	}))
	beat := &pb.Heartbeat{Node: &pb.Node{Release: upgrade.This, Name: "worker", Role: identity.Worker, Incarnation: 1}, First: true, Ready: true}
	for l.await(l.ask(&pb.Request{Call: &pb.Request_Heartbeat{Heartbeat: beat}})).Status != pb.Response_OK {
		l.work()
	}
	start := func(id string) *pb.Attempt {
		accept := &pb.Accept{Run: id, Node: "worker", Incarnation: 1, AbsentAtIndex: 1 << 62, Nonce: 1}
		accepted := l.await(l.ask(&pb.Request{Tenant: api.DefaultTenant, Call: &pb.Request_Accept{Accept: accept}}))
		return &pb.Attempt{Run: id, Serial: accepted.Start.GetSerial(), Number: 1, Incarnation: 1}
	}
	write := func(path string, by *pb.Attempt) chan *pb.Response {
		file := &pb.Mutation{Key: path, Creates: true, Mode: 0o100644, Body: &pb.Body{Sha256: make([]byte, 32)}}
		submit := &pb.Submit{Commit: &pb.Commit{Mutations: []*pb.Mutation{file}}}
		return l.ask(&pb.Request{Tenant: api.DefaultTenant, Attempt: by, Call: &pb.Request_Submit{Submit: submit}})
	}
	reader, writer := start("reader"), start("writer")
	check := func(call *pb.Check) chan *pb.Response {
		return l.ask(&pb.Request{Tenant: api.DefaultTenant, Attempt: reader, Call: &pb.Request_Check{Check: call}})
	}
	landed := l.await(write("landed", start("first")))

	written := write("unsynced", writer)
	clean, stale := check(&pb.Check{Keys: []keys.Key{keys.File("other")}}), check(&pb.Check{Keys: []keys.Key{keys.File("unsynced")}})
	for what, answer := range map[string]chan *pb.Response{
		"the commit": written, "a clean check": clean, "a stale check": stale,
		"an amendment":      check(&pb.Check{Amend: &pb.Amend{Snapshot: "snap", SnapshotSerial: 9}}),
		"a list of changes": l.ask(&pb.Request{Call: &pb.Request_GetChanges{GetChanges: &pb.GetChanges{}}}),
	} {
		if len(answer) > 0 {
			t.Fatalf("%s was answered before the sync", what)
		}
	}
	if answer := l.await(clean); answer.Status != pb.Response_OK || answer.Head != 2 || landed.Head != 1 {
		t.Errorf("with version %d committed, the clean check was answered %v", landed.Head, answer)
	}
	if answer := l.await(stale); answer.Status != pb.Response_CONFLICT || answer.Head != 2 {
		t.Errorf("the stale check was answered %v", answer)
	}
}
