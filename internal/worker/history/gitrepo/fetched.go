package gitrepo

import (
	"io"
	"strings"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
)

// readFetched returns an object from the packs that git has fetched in this run.
func (r *Repository) readFetched(id gitformat.ID) (kind string, content []byte, err error) {
	paths, err := r.filesUnder(gitcall.OwnObjects + "/pack")
	if err != nil {
		return "", nil, err
	}
	var packs []gitformat.Pack
	for _, path := range paths {
		if stem, isIndex := strings.CutSuffix(path, ".idx"); isIndex {
			// The worker's cache is not for what an agent has made.
			unshared := packObjects{cache: NewCache(0)}
			packs = append(packs, gitformat.Pack{Index: ownFile{r.fs, path}, Data: ownFile{r.fs, stem + ".pack"}, Recent: unshared})
		}
	}
	return readPacked(packs, id)
}

// An ownFile is one that git has written.
type ownFile struct {
	fs   branch.FS
	path string
}

func (f ownFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.fs.ReadAt(f.path, p, offset)
	if n < len(p) && err == nil {
		err = io.EOF
	}
	return n, err
}
