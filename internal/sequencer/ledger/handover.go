package ledger

import (
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Handing a hot file over
//
// Runs in line for a file with no rule commit one after another, so every step between two of their commits
// limits the rate. The next holder would wait for a store to apply the last commit, and then read from it.
// But a holder's small files travel in the log, so the reply that starts the next can carry them. That reply
// is released only once the commit is saved. Nothing here is state: without it the worker asks a store.
const handoverFiles, handoverBytes = 16, 32 << 10

// noteForHandover remembers a commit that others may be waiting for.
func (sc *scheduler) noteForHandover(commit *pb.Commit) {
	if sc.lastContested = nil; len(commit.Mutations) <= handoverFiles {
		sc.lastContested = commit
	}
}

// handover returns the head's entries for those of the held files that the last contested commit put in the log.
func (sc *scheduler) handover(held []keys.Key) (files []*pb.Entry) {
	commit, room := sc.lastContested, uint64(handoverBytes)
	for _, m := range commit.GetMutations() {
		if m.Op != pb.Mutation_PUT_FILE || m.Body.GetSerial() != 0 || len(m.Body.GetDelta()) > 0 || m.Body.GetSize() > room {
			continue
		}
		if key := keys.File(m.Key); slices.Contains(held, key) && len(sc.state.appendStale(nil, commit.Version, key)) == 0 {
			room -= m.Body.GetSize()
			files = append(files, &pb.Entry{
				Kind: pb.Entry_FILE, Name: m.Key, Version: commit.Version, BaseVersion: commit.Version, Mode: m.Mode, MtimeNs: m.MtimeNs,
				Size: m.Body.GetSize(), Body: &pb.Body{Size: m.Body.GetSize(), Sha256: m.Body.GetSha256()},
				Content: m.Body.GetInline(), HasContent: true, Age: m.Age,
			})
		}
	}
	return files
}
