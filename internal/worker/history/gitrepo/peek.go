package gitrepo

import (
	"context"

	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
)

// A Peek reads the trunk's objects for the worker itself, even once the branch is sealed. Loading a directory for git may
// record reads, so it loads them apart. It is not safe for concurrent use.
type Peek struct {
	// from is nil if there is no repository in use.
	from, apart *Repository
	copies      map[*trunk]*trunk
}

// NewPeek takes a repository or nil. It holds memory until ctx ends.
func NewPeek(ctx context.Context, r *Repository) *Peek {
	if r == nil || r.current.Load() == nil {
		return &Peek{}
	}
	p := &Peek{from: r, apart: New(ctx, r.Options), copies: map[*trunk]*trunk{}}
	p.apart.oldLayout = r.oldLayout
	return p
}

func (p *Peek) copyOf(t *trunk) *trunk {
	if p.copies[t] == nil {
		copied := p.apart.emptyTrunk(t.base, t.head, t.imported)
		copied.name, copied.label, copied.view, copied.hasSubmodules = t.name, t.label, t.view, t.hasSubmodules
		copied.commits, copied.changes, copied.bulk = t.commits, t.changes, t.bulk
		copied.built.Store(t.built.Load())
		p.copies[t] = copied
	}
	return p.copies[t]
}

// Object returns one that the run has not written.
func (p *Peek) Object(id gitformat.ID) (kind string, content []byte, err error) {
	if p.from == nil {
		return "", nil, errNoObject
	}
	holder := p.apart
	if holder.objects.source(id) == nil {
		holder = p.from
	}
	switch source := holder.objects.source(id).(type) {
	case commitContent:
		return gitformat.KindCommit, source, nil
	case *blob:
		content, err = holder.readBlob(id)
		return gitformat.KindBlob, content, err
	case *directory:
		if holder == p.from {
			if source, err = p.copyOf(source.t).directory(source.path, source.position); err != nil {
				return "", nil, err
			}
		}
		tree, err := source.tree()
		return gitformat.KindTree, tree.Encode(), err
	}
	return p.from.objects.importedHistory().read(id)
}

// File returns what the trunk's tip has at a path.
func (p *Peek) File(path string) (gitformat.Node, error) {
	if p.from == nil {
		return gitformat.Node{}, nil
	}
	node, err := p.copyOf(p.from.current.Load().trunk).node(path)
	file, _ := node.Split()
	return file, err
}

// Tip returns the commit that the working tree started from, or the zero id if the repository is not an agent's.
func (p *Peek) Tip() gitformat.ID {
	if p.from == nil || p.from.Checkout != nil || !p.from.has(readyPath) {
		return gitformat.ID{}
	}
	return p.from.current.Load().trunk.tip().id
}

// NamesAVersion reports whether a word starts from the number of one, or from an imported tag.
func (p *Peek) NamesAVersion(word string) bool {
	return p.from.namesAVersion(p.from.current.Load().trunk, startOf(word))
}
