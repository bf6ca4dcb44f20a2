package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/api/apiconnect"
)

// A gateway answers as its script says.
type gateway struct {
	apiconnect.UnimplementedBranchyardHandler
	*script
	frozen atomic.Bool
}

// A call's context has its connection, and a function that begins a good reply and then closes that.
type (
	connectionKey struct{}
	hangUpKey     struct{}
)

func serve(s *script, config *tls.Config) *httptest.Server {
	_, handler := apiconnect.NewBranchyardHandler(&gateway{script: s})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), hangUpKey{}, func() {
			w.Header().Set("Content-Type", r.Header.Get("Content-Type"))
			_ = http.NewResponseController(w).Flush() // a client that has left needs no headers
			_ = r.Context().Value(connectionKey{}).(net.Conn).Close()
		})))
	}))
	server.Config.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, connection)
	}
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Config.Protocols.SetHTTP2(true)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	if server.TLS = config; config != nil {
		server.StartTLS()
	} else {
		server.Start()
	}
	return server
}

func committed(id string) *api.Receipt {
	return &api.Receipt{Id: id, Tenant: api.DefaultTenant, Outcome: api.Committed}
}

func campaign(name string) *api.Campaign {
	return &api.Campaign{Name: name, Tenant: api.DefaultTenant, State: api.CampaignRunning}
}

func word(holds bool, text string) string {
	if holds {
		return text
	}
	return ""
}

// fenced says whether a position was taken after the last call.
func (g *gateway) fenced(position uint64) string { return word(position == g.head(), "fenced") }

func (g *gateway) GetHead(ctx context.Context, _ *api.Empty) (*api.Head, error) {
	if g.frozen.Load() {
		return nil, g.fail(ctx, "freeze")
	}
	return &api.Head{Position: g.head()}, nil
}

func (g *gateway) Run(ctx context.Context, r *api.RunRequest) (*api.RunResult, error) {
	return &api.RunResult{Id: r.Spec.Id}, g.fail(ctx, g.next("Run", r.Spec.Id, word(r.Resent, "resent")))
}

func (g *gateway) QueueRun(ctx context.Context, r *api.RunSpec) (*api.RunResult, error) {
	return &api.RunResult{Id: r.Id}, g.fail(ctx, g.next("QueueRun", r.Id))
}

func (g *gateway) GetRun(ctx context.Context, r *api.GetRunRequest) (*api.RunState, error) {
	return &api.RunState{Receipt: committed(r.Id)}, g.fail(ctx, g.next("GetRun", r.Id))
}

func (g *gateway) Kill(ctx context.Context, r *api.KillRequest) (*api.RunState, error) {
	return &api.RunState{Receipt: committed(r.Id)}, g.fail(ctx, g.next("Kill", r.Id, r.Fence.GetId(), g.fenced(r.Fence.GetPosition())))
}

func (g *gateway) SetTenant(ctx context.Context, r *api.SetTenantRequest) (*api.Tenant, error) {
	return r.Tenant, g.fail(ctx, g.next("SetTenant", r.Tenant.Name, r.Fence.GetId(), g.fenced(r.Fence.GetPosition())))
}

func (g *gateway) StartCampaign(ctx context.Context, r *api.StartCampaignRequest) (*api.StartCampaignResult, error) {
	return &api.StartCampaignResult{Campaign: campaign(r.Name)}, g.fail(ctx, g.next("StartCampaign", r.Name, g.fenced(r.FencePosition)))
}

func (g *gateway) ControlCampaign(ctx context.Context, r *api.ControlCampaignRequest) (*api.Campaign, error) {
	return campaign(r.Name), g.fail(ctx, g.next("ControlCampaign", r.Name, r.FenceId, g.fenced(r.FencePosition)))
}

func (g *gateway) Commit(ctx context.Context, r *api.CommitRequest) (*api.BranchReply, error) {
	switch answer := g.next("Commit", r.Id, r.Call, word(r.Heard && r.Confirms, "heard")); answer {
	case "pending":
		return &api.BranchReply{}, nil
	case "conflict":
		return &api.BranchReply{Conflict: &api.BranchConflict{Stale: []*api.StalePath{{Path: "a"}}}}, nil
	default:
		return &api.BranchReply{Receipt: committed(r.Id)}, g.fail(ctx, answer)
	}
}

func (g *gateway) Exec(ctx context.Context, r *api.ExecRequest) (*api.BranchReply, error) {
	switch answer := g.next("Exec", r.Id, r.Call, "from", r.Received); {
	case answer == "pending":
		return &api.BranchReply{}, nil
	case r.Received == 0:
		return &api.BranchReply{Output: []*api.OutputFrame{{Data: []byte("01")}}}, g.fail(ctx, answer)
	default:
		return &api.BranchReply{Output: []*api.OutputFrame{{Data: []byte("23")}}, ExitCode: new(int32)}, g.fail(ctx, answer)
	}
}

func (g *gateway) ExecInput(context.Context, *api.ExecInputRequest) (*api.BranchReply, error) {
	return &api.BranchReply{InputClosed: true}, nil
}

// Logs begins one frame earlier than it is asked to, as a stream that starts again may.
func (g *gateway) Logs(ctx context.Context, r *api.LogsRequest, to *connect.ServerStream[api.RunEvent]) error {
	var events []*api.RunEvent
	for frame := max(r.FromFrame, 1) - 1; frame < 4; frame++ {
		events = append(events, &api.RunEvent{FirstFrame: frame, Output: []*api.OutputFrame{{Data: fmt.Append(nil, frame)}}})
	}
	return stream(ctx, g, g.next("Logs"), to, append(events, &api.RunEvent{Result: &api.RunResult{Receipt: committed(r.Id)}})...)
}

func file(path string, size uint64, data string) *api.File {
	return &api.File{Entry: &api.Entry{Path: path, Mode: 0o100644, Size: size}, Data: []byte(data)}
}

func (g *gateway) Diff(ctx context.Context, _ *api.DiffRequest, to *connect.ServerStream[api.FileDiff]) error {
	return stream(ctx, g, g.next("Diff"), to,
		&api.FileDiff{Path: "large", Before: file("large", 3, ""), After: file("large", 4, ""), DataOmitted: true},
		&api.FileDiff{Part: []byte("old")}, &api.FileDiff{Part: []byte("ne")}, &api.FileDiff{Part: []byte("w!")},
		&api.FileDiff{Path: "small", After: file("small", 1, "x")})
}

// Export breaks off within a file, and has another order the next time.
func (g *gateway) Export(ctx context.Context, r *api.ExportRequest, to *connect.ServerStream[api.FileBatch]) error {
	files := []*api.File{file("a", 1, "x"), file("b", 4, "12"), {Data: []byte("34")}}
	if r.At != nil {
		files = slices.Concat(files[1:], files[:1])
	}
	var batches []*api.FileBatch
	for _, piece := range files {
		batches = append(batches, &api.FileBatch{Version: 7, Files: []*api.File{piece}})
	}
	return stream(ctx, g, g.next("Export", word(r.At != nil, fmt.Sprint("at ", r.GetAt()))), to, batches...)
}

func (g *gateway) Watch(ctx context.Context, r *api.WatchRequest, to *connect.ServerStream[api.CommitList]) error {
	var lists []*api.CommitList
	for version := r.GetAfter() + 1; version <= 3; version++ {
		lists = append(lists, &api.CommitList{Commits: []*api.Commit{{Version: version}}, Next: version, History: "first"})
	}
	call, _ := connect.CallInfoForHandlerContext(ctx)
	history := call.RequestHeader().Get(api.HistoryHeader)
	return stream(ctx, g, g.next("Watch after", r.GetAfter(), word(history != "", "in "+history)), to, lists...)
}

func (g *gateway) Import(ctx context.Context, from *connect.ClientStream[api.ImportRequest]) (*api.ImportResult, error) {
	if !from.Receive() {
		return nil, from.Err()
	}
	header := from.Msg().Header
	for !from.Msg().Last {
		if !from.Receive() {
			return nil, fmt.Errorf("the import has no last message: %w", from.Err())
		}
	}
	return &api.ImportResult{Receipt: committed(header.Id)}, g.fail(ctx, g.next("Import", header.Id, header.ResendKey, "try", header.Try))
}
