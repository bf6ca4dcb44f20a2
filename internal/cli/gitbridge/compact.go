package gitbridge

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/branchyard/branchyard/internal/workspace/githistory"
)

// listedImports is how many of the newest a manifest lists. The commits of older ones stay in their packs.
const listedImports = 3000

// compact joins the newest packs if there are too many. It stops at one that is much larger than they are, so that
// each object is joined only a few times.
func (p *packer) compact(packs []githistory.Pack) ([]githistory.Pack, error) {
	if len(packs) <= githistory.MaxPacks {
		return packs, nil
	}
	first := len(packs) - 2
	size := packs[first].Data.Size + packs[first+1].Data.Size
	for ; first > 0 && packs[first-1].Data.Size <= min(2*size, githistory.MaxFileSize/2-size); first-- {
		size += packs[first-1].Data.Size
	}
	newest := githistory.Manifest{Packs: packs[first:]}
	joined, err := p.join(newest.Files())
	if err == nil && joined.Data.Size > githistory.MaxFileSize {
		err = fmt.Errorf("it has grown past %d packs of %d MiB", githistory.MaxPacks, githistory.MaxFileSize>>20)
	}
	if imports := newest.Imports(); len(imports) > 0 {
		joined.Import, joined.Earlier = imports[len(imports)-1], imports[:len(imports)-1]
	} else {
		joined.Import, joined.TagsOnly = packs[first].Import, true
	}
	packs = append(packs[:first], joined)
	for n, room := first, listedImports; n >= 0; n-- {
		packs[n].Earlier = packs[n].Earlier[max(0, len(packs[n].Earlier)-room):]
		room -= len(packs[n].Earlier)
	}
	return packs, err
}

// join makes one pack of all the objects in some others, which this clone need not have.
func (p *packer) join(files []githistory.File) (pack githistory.Pack, err error) {
	scratch := repository{ctx: p.repo.ctx, dir: filepath.Join(p.dir, "joined")}
	if err := create(scratch.ctx, scratch.dir, "main"); err != nil {
		return pack, err
	}
	for _, file := range files {
		to, err := os.Create(filepath.Join(scratch.dir, ".git/objects/pack", file.Name))
		if err == nil {
			err = errors.Join(p.copy(file, to), to.Close())
		}
		if err != nil {
			return pack, err
		}
	}
	ids, err := scratch.run("cat-file", "--batch-all-objects", "--unordered", "--batch-check=%(objectname)")
	if err != nil {
		return pack, err
	}
	return p.write(scratch, ids+"\n")
}

// copy reads a file that the packer has written, or else a stored one.
func (p *packer) copy(file githistory.File, to io.Writer) error {
	own, err := os.Open(filepath.Join(p.dir, file.Name))
	if errors.Is(err, fs.ErrNotExist) {
		return p.fetch(file, to)
	} else if err != nil {
		return err
	}
	defer own.Close()
	_, err = io.Copy(to, own)
	return err
}
