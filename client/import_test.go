package client

import (
	"context"
	"testing"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
)

// importing is a gateway that is cut off from the leader by an import's first try, and lands any other.
type importing struct {
	cutOffByRun
	headers chan *api.ImportHeader
}

func (g *importing) Import(
	ctx context.Context, stream *connect.ClientStream[api.ImportRequest],
) (*api.ImportResult, error) {
	if !stream.Receive() {
		return nil, errDown
	}
	g.headers <- stream.Msg().Header
	if stream.Msg().Header.Try > 1 {
		return &api.ImportResult{}, nil
	}
	close(g.cut)
	<-ctx.Done()
	return nil, errDown
}

func TestAnImportLeavesAGatewayThatIsCutOff(t *testing.T) {
	t.Parallel()
	headers := make(chan *api.ImportHeader, 100)
	gateway := func() string { return serve(t, &importing{cutOffByRun{cut: make(chan struct{})}, headers}) }
	c := connectTo(t, Options{}, gateway(), gateway())
	if _, err := c.Import(t.Context(), nil, func(func(File, error) bool) {}); err != nil {
		t.Fatal(err)
	}
	first, second := <-headers, <-headers
	if first.Id != second.Id || first.ResendKey == "" || first.ResendKey != second.ResendKey {
		t.Errorf("the tries had the headers %v and %v", first, second)
	}
}
