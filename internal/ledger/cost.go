package ledger

import "github.com/branchyard/branchyard/internal/pb"

// Work is counted in key lookups. A commit's cost is its work in whole units, so an ordinary commit costs 1,
// and each 8 changes, 64 reads or 256 KiB add 1 more.
const (
	unitWork     = 64
	callWork     = 16
	mutationWork = 8
	bytesPerWork = 4096
)

// storedBytes returns what a mutation adds to the history.
func storedBytes(m *pb.Mutation) uint64 {
	size := uint64(len(m.GetKey())+len(m.GetValue())) + m.GetBody().GetSize()
	for _, splice := range m.GetEdit().GetSplices() {
		size += uint64(len(splice.GetInsert()))
	}
	return size
}

func commitWork(reads int, mutations []*pb.Mutation) uint64 {
	var size uint64
	for _, m := range mutations {
		size += storedBytes(m)
	}
	return unitWork + uint64(reads+mutationWork*len(mutations)) + size/bytesPerWork
}

// Cost returns the size of a commit in the unit of fair shares, not counting the chunks that it publishes.
func Cost(commit *pb.Commit) uint32 {
	return uint32(commitWork(len(commit.GetReads()), commit.GetMutations()) / unitWork)
}

func chunkCost(chunk *pb.ChunkSummary) uint32 {
	return uint32((uint64(mutationWork*(len(chunk.Puts)+len(chunk.Deletes))) + chunk.Bytes/bytesPerWork) / unitWork)
}

// work returns what a call is charged in the fair queue, whatever its answer.
func work(request *pb.Request) uint64 {
	switch call := request.Call.(type) {
	case *pb.Request_Submit:
		commit := call.Submit.GetCommit()
		return commitWork(len(commit.GetReads())+len(call.Submit.GetSearched().GetScope()), commit.GetMutations()) + uint64(searchBytes(commit))/bytesPerWork
	case *pb.Request_AddChunk:
		return commitWork(0, call.AddChunk.GetMutations())
	case *pb.Request_Check:
		return callWork + uint64(len(call.Check.GetKeys()))
	case *pb.Request_Reserve:
		return callWork + uint64(footprintSize(call.Reserve.GetWanted())+len(call.Reserve.GetServed()))
	case *pb.Request_Retry:
		return callWork + uint64(footprintSize(call.Retry.GetFootprint()))
	case *pb.Request_Recall:
		return callWork + uint64(len(call.Recall.GetRuns()))
	case *pb.Request_Inspect:
		return unitWork + uint64(min(call.Inspect.GetRuns(), listedRuns))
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
