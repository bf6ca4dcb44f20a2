package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/pki"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// historyFrom returns a client of one store that only tells history.
func historyFrom(t *testing.T, tell func(context.Context, *pb.HistoryRequest) (*pb.HistoryReply, error)) *storeclient.Client {
	t.Helper()
	peers, address := serveOnLoopback(t, identity.Store, func(server *rpc.Server) { storeapi.History.Handle(server, tell) })
	config := &pb.Config{
		Epoch: 1, Shards: []*pb.Shard{{Replicas: []string{identity.Store}}},
		Nodes: []*pb.Node{{Name: identity.Store, Role: identity.Store, Address: address}},
	}
	return storeclient.New(peers, func() *pb.Config { return config }, 1<<20)
}

func TestNoRunIsListedTwiceWhenHistoryGoesBetweenPages(t *testing.T) {
	// The oldest versions are collected once the first page of 1 to 8 has been read.
	g := &gateway{stores: historyFrom(t, func(_ context.Context, request *pb.HistoryRequest) (*pb.HistoryReply, error) {
		reply, last := &pb.HistoryReply{}, request.Last
		if len(request.Page) > 0 || request.First < 5 && last < 8 {
			return nil, storeapi.ErrCollected
		} else if request.First < 5 {
			reply.NextPage, last = []byte("7"), 6
		}
		for version := max(request.First, 1); version <= last; version++ {
			reply.Ends = append(reply.Ends, &pb.End{Head: version, Serial: version, Receipt: &api.Receipt{Id: fmt.Sprint(version)}})
		}
		return reply, nil
	})}
	filter, err := newRunFilter(&api.ListRunsRequest{}, "")
	list := &api.RunList{}
	if err == nil {
		err = g.listEnded(t.Context(), &caller{operator: true}, &pb.Response{Head: 8}, filter, list)
	}
	var ids []string
	for _, receipt := range list.Ended {
		ids = append(ids, receipt.Id)
	}
	if err != nil || fmt.Sprint(ids) != "[8 7 6 5]" {
		t.Errorf("it lists %v, and %v", ids, err)
	}
}

// serveOnLoopback starts a node with some handlers, and returns a gateway's way to it.
func serveOnLoopback(t *testing.T, role string, handle func(*rpc.Server)) (_ *rpc.Pool, address string) {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	authority, err := pki.NewAuthority()
	check(err)
	as := func(role string) *tls.Config {
		credentials, err := authority.Issue(role, role, "127.0.0.1")
		check(err)
		config, err := credentials.Mutual()
		check(err)
		return config
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	server, peers := rpc.NewServer(as(role)), rpc.NewPool(as(identity.Gateway), nil)
	t.Cleanup(peers.Close)
	handle(server)
	go server.Serve(t.Context(), listener)
	return peers, listener.Addr().String()
}
