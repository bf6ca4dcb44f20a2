package ledger

import (
	"github.com/branchyard/branchyard/internal/workspace/cost"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// callWork is what any call is charged, in key lookups.
const callWork = 16

func chunkCost(chunk *pb.ChunkSummary) uint32 {
	return uint32((uint64(cost.MutationWork*(len(chunk.Puts)+len(chunk.Deletes))) + chunk.Bytes/cost.BytesPerWork) / cost.Unit)
}

// work returns what a call is charged in the fair queue, whatever its answer.
func work(request *pb.Request) uint64 {
	switch call := request.Call.(type) {
	case *pb.Request_Submit:
		commit := call.Submit.GetCommit()
		return cost.Work(len(commit.GetReads())+len(call.Submit.GetShared().GetSeen().GetReads())+len(call.Submit.GetSearched().GetScope()), commit.GetMutations()) + uint64(searchBytes(commit))/cost.BytesPerWork
	case *pb.Request_AddChunk:
		return cost.Work(0, call.AddChunk.GetMutations())
	case *pb.Request_Check:
		turn := call.Check.GetTurn()
		return callWork + uint64(len(call.Check.GetKeys())+len(turn.GetReads())+callWork*len(turn.GetChanges())) + uint64(turn.GetCargo().SizeVT()+turn.GetOffer().SizeVT())/cost.BytesPerWork
	case *pb.Request_Reserve:
		return callWork + uint64(footprintSize(call.Reserve.GetWanted())+len(call.Reserve.GetServed()))
	case *pb.Request_Retry:
		return callWork + uint64(footprintSize(call.Retry.GetFootprint()))
	case *pb.Request_Recall:
		return callWork + uint64(len(call.Recall.GetRuns()))
	case *pb.Request_Inspect:
		return cost.Unit + uint64(min(call.Inspect.GetRuns(), listedRuns))
	}
	return callWork
}

func footprintSize(f *pb.Footprint) int {
	return len(f.GetReads()) + len(f.GetWrites())
}

func searchBytes(commit *pb.Commit) (size int) {
	for _, search := range commit.GetSearches() {
		size += search.SizeVT()
	}
	return size
}
