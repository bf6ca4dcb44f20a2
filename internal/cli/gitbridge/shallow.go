package gitbridge

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
	"github.com/branchyard/branchyard/internal/workspace/githistory"
)

func (r repository) shallowCommits() ([]string, error) {
	dir, err := r.commonDir()
	if err != nil {
		return nil, err
	}
	listed, err := os.ReadFile(filepath.Join(dir, "shallow"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return strings.Fields(string(listed)), err
}

// deepened returns those ends of earlier shallow clones that the revision's history goes past. This clone ends at own.
func (p *packer) deepened(unfetched, own []string) ([]string, error) {
	passed, err := p.repo.present(slices.DeleteFunc(slices.Clone(unfetched), func(id string) bool { return slices.Contains(own, id) })...)
	if len(passed) == 0 {
		return nil, err
	}
	history, err := p.repo.revList(p.revision, nil)
	return slices.DeleteFunc(passed, func(id string) bool { return !slices.Contains(history, id) }), err
}

// stillShallow returns those of some commits that the packs have, without all their parents as far as this clone can tell.
func (p *packer) stillShallow(packs []githistory.Pack, ends []string) (shallow []string, err error) {
	if len(ends) == 0 {
		return nil, nil
	}
	indexes := make([]gitformat.Pack, len(packs))
	for n, pack := range packs {
		var index bytes.Buffer
		if err := p.copy(pack.Index, &index); err != nil {
			return nil, err
		}
		indexes[n].Index = bytes.NewReader(index.Bytes())
	}
	lacks := func(id gitformat.ID) bool {
		return !slices.ContainsFunc(indexes, func(pack gitformat.Pack) bool {
			offset, _ := pack.Find(id) // an index that is cut short has nothing
			return offset > 0
		})
	}
	present, err := p.repo.present(ends...)
	if err != nil {
		return nil, err
	}
	for _, end := range slices.Compact(slices.Sorted(slices.Values(ends))) {
		if id, _ := gitformat.ParseID(end); lacks(id) {
			continue
		}
		if slices.Contains(present, end) {
			text, err := p.repo.run("cat-file", "commit", end)
			if err != nil {
				return nil, err
			}
			if commit, err := gitformat.ParseCommit([]byte(text)); err == nil && !slices.ContainsFunc(commit.Parents, lacks) {
				continue
			}
		}
		shallow = append(shallow, end)
	}
	return shallow, nil
}
