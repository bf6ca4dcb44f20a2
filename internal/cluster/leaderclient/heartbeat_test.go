package leaderclient

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/node"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestOneOfManyWorkersConnectsToEachStoreInTurn(t *testing.T) {
	l := &Link{node: &node.Node{Role: identity.Worker, Incarnation: node.NewIncarnation(), Peers: rpc.NewPool(&tls.Config{}, nil)}}
	defer l.node.Peers.Close()
	config := &pb.Config{OmittedWorkers: directWorkers + 1}
	var stores []*net.TCPListener
	for range 4 {
		store, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		stores, config.Nodes = append(stores, store), append(config.Nodes, &pb.Node{Role: identity.Store, Address: store.Addr().String()})
	}
	l.view.Store(&view{config: config})
	for range stores {
		l.connectAhead()
	}
	for _, store := range stores {
		_ = store.SetDeadline(time.Now().Add(time.Minute))
		conn, err := store.Accept()
		if err != nil {
			t.Fatal(err)
		}
		conn.Close()
	}
}
