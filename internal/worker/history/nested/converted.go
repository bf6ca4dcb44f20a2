package nested

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"

	"github.com/branchyard/branchyard/internal/base/lazy"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
)

var expandedIdent = lazy.Regexp(`\$Id: [0-9a-f]{40} \$`)

// isCheckoutOf allows for what git converts in any repository but the workspace's: line ends, `ident` and LFS pointers.
// The size in the index tells its conversions from the agent's.
func (r *repository) isCheckoutOf(name string, file, stored side) bool {
	if file.Node == stored.Node {
		return true
	}
	if r.IsLinked() || file.own == nil || file.Mode != stored.Mode || r.indexedSize(name) != uint32(file.size()) {
		return false
	}
	if file.size() <= mergedSize {
		content := bytes.ReplaceAll(file.content(), []byte("\r\n"), []byte("\n"))
		if gitformat.Hash(gitformat.KindBlob, content) == stored.ID ||
			gitformat.Hash(gitformat.KindBlob, expandedIdent().ReplaceAllLiteral(content, []byte("$Id$"))) == stored.ID {
			return true
		}
	}
	sum := sha256.New()
	_, err := io.Copy(sum, io.NewSectionReader(file.own, 0, file.size()))
	return err == nil && bytes.HasSuffix(stored.content(), fmt.Appendf(nil, "\noid sha256:%x\nsize %d\n", sum.Sum(nil), file.size()))
}

func (r *repository) indexedSize(name string) uint32 {
	if r.sizes == nil {
		r.sizes, _ = gitformat.IndexedSizes(r.file(r.GitDir + "/index")) // a file that it lacks counts as an edit
	}
	return r.sizes[name]
}
