package verify

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/pki"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestAStoreThatAnswersOnlyProbesIsLeftOut(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	tls := must(must(must(pki.NewAuthority()).Issue("node", identity.Gateway, "")).Mutual())
	server, listener, peers := rpc.NewServer(tls), must(net.Listen("tcp", "127.0.0.1:0")), rpc.NewPool(tls, nil)
	defer peers.Close()
	storeapi.Audit.Handle(server, func(context.Context, *pb.AuditRequest) (*pb.AuditReply, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	go server.Serve(ctx, listener)
	hung := holder{name: "store", wire: peers.To(listener.Addr().String()), limit: 200 * time.Millisecond}
	if err := audit(ctx, hung, &pb.AuditRequest{}, nil); !errors.Is(err, rpc.ErrUnreachable) || ctx.Err() != nil {
		t.Fatalf("the audit ended with %v", err)
	}
}
