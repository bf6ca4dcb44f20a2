package branch

import (
	"cmp"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// CheckSize returns an error if the effects do not fit in one commit or chunk.
func (e *Effects) CheckSize() error {
	return cmp.Or(
		limits.Check("the number of changes in one commit", int64(len(e.Mutations)), limits.CommitPaths),
		limits.Check("the size of one commit's paths, edits and values", e.LoggedBytes, limits.LoggedBytes),
		limits.Check("the size of one commit's files", e.FileBytes, limits.CommitBytes))
}

// HalfFull reports whether half of any limit of a commit or chunk is reached. One more change always fits in the other half.
func HalfFull(changes int, loggedBytes, fileBytes int64) bool {
	return changes >= limits.CommitPaths/2 || loggedBytes >= limits.LoggedBytes/2 || fileBytes >= limits.CommitBytes/2
}

// Split divides the effects into chunks, and the rest: what only the commit itself can carry.
func (e *Effects) Split() (chunks []*Effects, rest *Effects) {
	emptied := map[string]bool{}
	for _, m := range e.Mutations {
		for dir := keys.Parent(m.Key); m.Op == pb.Mutation_DELETE_FILE && !emptied[dir]; dir = keys.Parent(dir) {
			emptied[dir] = true
		}
	}
	rest, contents := &Effects{Fork: e.Fork, Reads: e.Reads}, e.Contents
	for _, m := range e.Mutations {
		to := rest
		if keys.FitsChunk(m) && (m.Op != pb.Mutation_PUT_FILE || !emptied[m.Key]) {
			if n := len(chunks); n == 0 || HalfFull(len(chunks[n-1].Mutations), chunks[n-1].LoggedBytes, chunks[n-1].FileBytes) {
				chunks = append(chunks, &Effects{Fork: e.Fork})
			}
			to = chunks[len(chunks)-1]
		}
		to.Mutations = append(to.Mutations, m)
		to.LoggedBytes += int64(len(m.Key) + len(m.Value) + m.Edit.SizeVT())
		if m.Op == pb.Mutation_PUT_FILE {
			to.Contents, to.FileBytes, contents = append(to.Contents, contents[0]), to.FileBytes+int64(m.Body.Size), contents[1:]
		}
	}
	return chunks, rest
}
