package gitrepo

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"
	"syscall"

	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
	"github.com/branchyard/branchyard/internal/workspace/githistory"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// imported is the history that came with imports. Its commits have every path, so it is empty for a tenant that may
// not read them all.
type imported struct {
	githistory.Manifest
	packs []gitformat.Pack
	files map[string]importedFile
	// removed says that the operator has removed it since. Git is shown none of it.
	removed bool
}

// openImported returns the history at a version, and serves it to git unless it has been removed.
func (r *Repository) openImported(version uint64) (history *imported, err error) {
	history = &imported{files: map[string]importedFile{}}
	if history.Manifest, err = r.manifestAt(version); err != nil {
		return nil, err
	}
	for _, pack := range history.Packs {
		data, index := importedFile{r, pack.Data, version}, importedFile{r, pack.Index, version}
		history.files[pack.Data.Name], history.files[pack.Index.Name] = data, index
		recent := packObjects{r.Cache, pack.Data.Name}
		history.packs = append(history.packs, gitformat.Pack{Data: data, Index: index, Recent: recent})
	}
	if history.ID != "" {
		head, err := r.Head()
		if err != nil {
			return nil, err
		}
		newest, err := r.manifestAt(max(head, version))
		if err != nil {
			return nil, err
		}
		history.removed = newest.ID != history.ID
	}
	r.objects.mu.Lock()
	defer r.objects.mu.Unlock()
	r.objects.imported = history.unlessRemoved()
	return history, nil
}

func (i *imported) unlessRemoved() *imported {
	if i.removed {
		return &imported{}
	}
	return i
}

// manifestAt returns an empty one in place of one that is damaged.
func (r *Repository) manifestAt(version uint64) (none githistory.Manifest, _ error) {
	if !r.Rules().CanRead("") {
		return none, nil
	}
	value, _, err := r.at(version).ContextGet(r.ctx, githistory.ManifestKey)
	manifest, _ := githistory.Parse(value)
	verdict := cacheKey{space: pb.Space_CONTEXT, name: gitformat.Hash("manifest", value).String()}
	if _, whole := r.Cache.get(verdict); whole || len(manifest.Packs) == 0 {
		return manifest, err
	}
	stored, err := githistory.StoredKeys(r.ctx, r.at(version).ContextList)
	if err != nil || manifest.CheckWhole(stored) != nil {
		return none, err
	}
	r.Cache.put(verdict, []byte("whole"))
	return manifest, nil
}

// leaveHistory adds the files with which git does without a history that an earlier trunk had, and this one has not.
// The earlier trunk's own commits stay, without their parents, since a stash or a branch may rest on one.
func (t *trunk) leaveHistory(earlier *trunk, written files) error {
	old := earlier.imported
	if old.ID == "" || old.ID == t.imported.ID || !t.r.Rules().CanRead("") {
		return nil
	}
	for _, c := range earlier.commits {
		if !slices.ContainsFunc(t.commits, func(kept *commit) bool { return kept.id == c.id }) {
			written[".git/shallow"] = append(written[".git/shallow"], line(c.id)...)
		}
		if c.importedTree == (gitformat.ID{}) {
			continue
		}
		_, content, err := old.read(c.id)
		if err == nil {
			err = t.r.register(c.id, commitContent(content), commitBytes+len(content))
		}
		if err != nil {
			return err
		}
	}
	written[".git/packed-refs"] = t.imported.tags()
	return nil
}

// tags returns the file packed-refs.
func (i *imported) tags() (refs []byte) {
	for _, name := range slices.Sorted(maps.Keys(i.Tags)) {
		refs = fmt.Appendf(refs, "%s refs/tags/%s\n", i.Tags[name], name)
	}
	return refs
}

func (i *imported) read(id gitformat.ID) (kind string, content []byte, err error) {
	return readPacked(i.packs, id)
}

func readPacked(packs []gitformat.Pack, id gitformat.ID) (kind string, content []byte, err error) {
	for _, pack := range packs {
		offset, err := pack.Find(id)
		if err != nil {
			return "", nil, err
		}
		if offset > 0 {
			return pack.Read(offset, maxObjectSize)
		}
	}
	return "", nil, fmt.Errorf("%s: %w", id, errNoObject)
}

// tree returns nothing for the zero id.
func (i *imported) tree(id gitformat.ID) (gitformat.Tree, error) {
	if id == (gitformat.ID{}) {
		return nil, nil
	}
	_, content, err := i.read(id)
	if err != nil {
		return nil, err
	}
	return gitformat.ParseTree(content)
}

func (i *imported) ids(first byte) (all []gitformat.ID, err error) {
	for _, pack := range i.packs {
		ids, err := pack.IDs(first)
		if err != nil {
			return nil, err
		}
		all = append(all, ids...)
	}
	return all, nil
}

// An importedFile reads a pack or its index from the context at one version.
type importedFile struct {
	r       *Repository
	file    githistory.File
	version uint64
}

func (f importedFile) Size() int64 { return f.file.Size }

func (f importedFile) Fill(p []byte, offset int64) (int, error) {
	if !f.r.Rules().CanRead("") {
		return 0, syscall.EACCES
	}
	p = p[:max(0, min(int64(len(p)), f.file.Size-offset))]
	for done := 0; done < len(p); {
		at := offset + int64(done)
		part, err := f.part(f.file.Key(at))
		if err != nil {
			return 0, err
		}
		if at %= githistory.PartSize; at >= int64(len(part)) {
			return 0, fmt.Errorf("the imported %s: %w", f.file.Name, io.ErrUnexpectedEOF)
		}
		done += copy(p[done:], part[at:])
	}
	return len(p), nil
}

func (f importedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.Fill(p, offset)
	if n < len(p) && err == nil {
		err = io.EOF
	}
	return n, err
}

func (f importedFile) part(key string) ([]byte, error) {
	cached := cacheKey{space: pb.Space_CONTEXT, name: key}
	part, found := f.r.Cache.get(cached)
	if found {
		return part, nil
	}
	part, found, err := f.r.at(f.version).ContextGet(f.r.ctx, key)
	if found {
		f.r.Cache.put(cached, part)
	}
	return part, err
}

// packObjects is a gitformat.ObjectCache for the small objects of one pack.
type packObjects struct {
	cache *Cache
	name  string
}

func (p packObjects) Get(offset int64) (string, []byte) {
	object, _ := p.cache.get(cacheKey{pb.Space_CONTEXT, p.name, uint64(offset)})
	kind, content, _ := bytes.Cut(object, []byte(" "))
	return string(kind), content
}

func (p packObjects) Put(offset int64, kind string, content []byte) {
	const largest = 1 << 20
	if len(content) <= largest {
		p.cache.put(cacheKey{pb.Space_CONTEXT, p.name, uint64(offset)}, append([]byte(kind+" "), content...))
	}
}
