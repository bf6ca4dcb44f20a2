package sim

import (
	"fmt"
	"slices"

	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// newStoreClient returns the real client of the stores, for the life that has a link.
func (l *link) newStoreClient() *storeclient.Client {
	dial := func(address string) storeclient.SimulatedStore {
		at := slices.IndexFunc(l.config.Nodes, func(n *pb.Node) bool { return n.Address == address })
		name := l.config.Nodes[at].Name
		at = slices.IndexFunc(l.sim.stores, func(n *storeNode) bool { return n.Name == name })
		return storeWire{l, l.sim.stores[at]}
	}
	config := func() *pb.Config { return l.config }
	return storeclient.NewSimulated(l.machine.Runtime(), dial, config, l.sim.shape.cacheBytes)
}

// A storeWire implements storeclient.SimulatedStore.
type storeWire struct {
	from *link
	to   *storeNode
}

func (w storeWire) Silent() bool {
	return !w.from.machine.Reaches(w.to.Machine) || !w.to.Reaches(w.from.machine)
}

func (w storeWire) Go(request any, done func(any, error)) {
	switch request := request.(type) {
	case *pb.LookupRequest:
		callStore(w, request, serve(w.to, w.from.sim.Bug.lookup), done)
	case *pb.ListRequest:
		callStore(w, request, serve(w.to, (*replica.Replica).List), done)
	case *pb.ReadRequest:
		callStore(w, request, serve(w.to, (*replica.Replica).Read), done)
	case *pb.EditsRequest:
		callStore(w, request, serve(w.to, (*replica.Replica).Edits), done)
	case *pb.VersionsRequest:
		callStore(w, request, serve(w.to, (*replica.Replica).Versions), done)
	case *pb.MessagesRequest:
		callStore(w, request, serve(w.to, (*replica.Replica).Messages), done)
	case *pb.ReceiptRequest:
		callStore(w, request, serve(w.to, (*replica.Replica).Receipt), done)
	case *pb.EndedRequest:
		callStore(w, request, serve(w.to, (*replica.Replica).Ended), done)
	case *pb.HistoryRequest:
		callStore(w, request, serve(w.to, (*replica.Replica).History), done)
	case *pb.ScanRequest:
		callStore(w, request, serve(w.to, (*replica.Replica).Scan), done)
	case *pb.StageRequest:
		for _, piece := range request.Pieces {
			w.from.sim.auditor.staged[[2]uint64{piece.Serial, uint64(piece.Ordinal)}] = slices.Clone(piece.Data)
		}
		callStore(w, request, w.to.stage, done)
	default:
		panic(fmt.Sprintf("storeWire.Go has no case for a %T", request))
	}
}

// callStore calls done once: with the first reply, or when the connection has broken.
func callStore[Request message[Request], Reply message[Reply]](
	w storeWire, request Request, handle func(Request, func(Reply, error)), done func(any, error),
) {
	answered := false
	answer := func(reply Reply, err error) {
		if !answered {
			answered = true
			done(reply, err)
		}
	}
	var none Reply
	w.from.machine.After(callTimeout, func() { answer(none, rpc.ErrUnreachable) })
	copyLate(w.from, w.to.Machine, request, handle)
	send(w.from.machine, w.to.Machine, request, handle, answer)
}
