package gitrepo

import (
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/githistory"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// findImports notes which of some commits imported a revision of the history. The other revisions become the roots.
func (t *trunk) findImports(ends []*pb.End) {
	all := t.imported.Imports()
	left := map[string]githistory.Import{}
	for _, imported := range slices.Backward(all) { // of two of one revision, the later only deepened it
		left[imported.Revision] = imported
	}
	t.imports = map[uint64]githistory.Import{}
	for _, end := range ends {
		message := end.Receipt.Message
		revision, hasTrailer := strings.CutPrefix(message[strings.LastIndexByte(message, '\n')+1:], access.GitTrailer)
		if imported, isLeft := left[revision]; hasTrailer && isLeft && landedFilesOf(end, imported) {
			t.imports[end.Commit.Version] = imported
			delete(left, revision)
		}
	}
	for _, imported := range slices.Backward(all) {
		if _, isLeft := left[imported.Revision]; isLeft {
			t.roots = append(t.roots, revisionOf(imported))
			delete(left, imported.Revision)
		}
	}
}

// landedFilesOf reports whether a commit changed files, and was the import that its message says. Anyone can write a message.
func landedFilesOf(end *pb.End, imported githistory.Import) bool {
	puts := func(key string) bool {
		return slices.ContainsFunc(end.Commit.Mutations, func(m *pb.Mutation) bool { return m.Op == pb.Mutation_PUT_CONTEXT && m.Key == key })
	}
	switch isFile := func(m *pb.Mutation) bool { return m.Op <= pb.Mutation_DELETE_FILE }; {
	case end.Commit.Chunks == 0 && !slices.ContainsFunc(end.Commit.Mutations, isFile):
		return false
	case puts(githistory.ManifestKey): // which only the operator can
		return true
	case imported.Landed != nil:
		return *imported.Landed == end.Receipt.EndedUnixNs
	}
	return end.Receipt.Summary == "import" && puts(access.GitImports+imported.Revision+"/")
}

func revisionOf(imported githistory.Import) gitformat.ID {
	id, _ := gitformat.ParseID(imported.Revision) // the manifest has been checked
	return id
}
