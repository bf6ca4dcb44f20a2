package gitbridge

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/workspace/access"
)

// The workspace's side of a mirror
//
// What a mirror pushes has the files of the workspace's head, and descends from every commit of the host's that the
// workspace has. It starts from an anchor: the newest commit on the host that has exactly the files of some version.
// A person's commit is one if no run landed before its import, so the host gets a merge only where both sides moved.
// Where the versions since the anchor cannot or should not be written one by one, a single commit stands for them.

// Outgoing is the workspace's side, as commits in the mirror's repository.
type Outgoing struct {
	// Tip is "" if the workspace has nothing to add.
	Tip      string
	Commits  int
	Squashed bool
	Skipped  []string
}

// ErrNotOurs says that someone else has added to a branch.
var ErrNotOurs = errors.New("the branch does not end with an export")

var (
	errDropped = errors.New("a version imported a commit that the host has dropped")
	errTooMany = errors.New("there are too many versions to write each")
)

// Write writes what the workspace has and the host's branch lacks: one commit for each version, unless there are
// more than squashAbove.
func (c *Comparison) Write(squashAbove int) (*Outgoing, error) {
	v := newVerifier(c.i.workspace, c.i.objects)
	anchor, err := c.findAnchor(v)
	if err != nil {
		return nil, err
	}
	return c.write(anchor, c.Shared, squashAbove)
}

// WriteOnto is Write for another branch, whose tip an earlier call wrote.
func (c *Comparison) WriteOnto(tip string, squashAbove int) (*Outgoing, error) {
	v := newVerifier(c.i.workspace, c.i.objects)
	anchor, err := v.claim(tip)
	if err == nil {
		err = v.verify(anchor)
	}
	if errors.Is(err, errForeign) {
		return nil, ErrNotOurs
	} else if err != nil {
		return nil, err
	}
	if anchor, err = v.keptAnchor(anchor); err != nil {
		return nil, err
	}
	return c.write(anchor, []string{tip}, squashAbove)
}

// findAnchor returns nil if there is none, and the zero export if the history starts with the workspace's own.
func (c *Comparison) findAnchor(v *verifier) (*export, error) {
	i, newest := c.i, &export{}
	noted := notes{}
	maps.Copy(noted, i.notes)
	maps.Copy(noted, i.reverted)
	for commits, before := c.Shared, i.head+1; len(commits) > 0; {
		id := slices.MaxFunc(commits, func(a, b string) int { return cmp.Compare(noted[a].version, noted[b].version) })
		n := noted[id]
		onHost, err := i.repo.holds(i.revision, id)
		if err != nil {
			return nil, err
		} else if !onHost || n.version <= i.exportVersion || n.version >= before {
			newest = nil
			break
		}
		if anchor, err := v.asAnchor(id, n.version); anchor != nil || err != nil {
			return anchor, err
		}
		if commits, err = i.repo.present(n.Bases...); err != nil {
			return nil, err
		}
		before = n.version
	}
	if i.export == "" {
		return newest, nil
	}
	newest, err := v.claim(i.export)
	if err == nil {
		err = v.verify(newest)
	}
	if err != nil {
		return nil, err
	}
	return v.keptAnchor(newest)
}

// asAnchor returns an imported commit as an anchor, or nil if the workspace had other files after that import.
func (v *verifier) asAnchor(id string, version uint64) (*export, error) {
	repo, anchor := v.objects.repo, &export{id: id, version: version}
	commit, err := v.commit(version)
	if anchor.collected = commit == nil; err != nil || anchor.collected {
		if err != nil && !isFreed(err) {
			return nil, err
		}
		return v.keptAnchor(anchor)
	}
	entry := writtenAs(id, fmt.Sprintf("%s %x", v.prefix, commit.Hash))
	if known, err := repo.writtenTips(); err != nil || slices.Contains(known, entry) {
		return anchor, err
	}
	if same, err := v.sameFiles(anchor, true); err != nil || !same {
		return nil, err
	}
	return anchor, repo.addWrittenTip(entry)
}

// keptAnchor moves an anchor up to the history that the cluster has, or returns nil.
func (v *verifier) keptAnchor(e *export) (*export, error) {
	if !e.collected && !e.inherited {
		return e, nil
	}
	after := e.version
	if e.inherited {
		after = restoredVersion
	}
	version, stands, err := v.standsUntil(e.id, after)
	if err != nil || !stands {
		return nil, err
	}
	return &export{id: e.id, version: version}, nil
}

func (c *Comparison) write(anchor *export, parents []string, squashAbove int) (*Outgoing, error) {
	last, err := c.i.lastCommit(c.Version)
	if err != nil || last == nil {
		return &Outgoing{}, err
	}
	if anchor != nil {
		out, err := c.writeEach(anchor, last.Version, squashAbove)
		if err == nil {
			var descends bool
			if descends, err = c.i.repo.holdsAll(cmp.Or(out.Tip, anchor.id), parents); descends {
				return out, nil
			}
		}
		if err != nil && !errors.Is(err, errDropped) && !errors.Is(err, errTooMany) && !isFreed(err) {
			return nil, err
		}
	}
	return c.writeOne(cmp.Or(anchor, &export{}), parents, last)
}

// isFreed reports whether an error may say that versions are no longer kept.
func isFreed(err error) bool {
	return errors.Is(err, client.ErrIncomplete) || errors.Is(err, client.ErrInvalid)
}

func (r repository) holdsAll(commit string, others []string) (bool, error) {
	for _, other := range others {
		if has, err := r.holds(commit, other); !has {
			return false, err
		}
	}
	return true, nil
}

// writeEach writes a commit for each version since the anchor.
func (c *Comparison) writeEach(anchor *export, last uint64, limit int) (*Outgoing, error) {
	spans, err := c.spans(anchor.version, last, limit)
	if err != nil || len(spans) == 0 {
		return &Outgoing{}, err
	}
	return c.stream(anchor.id, func(s *stream) error {
		for _, span := range spans {
			if err := s.writeHistory(span.after, span.last, nil); err != nil {
				return err
			}
		}
		return nil
	})
}

// A span is the versions in (after, last].
type span struct{ after, last uint64 }

// spans returns the versions that concern the directory, so that a mirror fetches nothing of the rest.
func (c *Comparison) spans(after, last uint64, limit int) (spans []span, err error) {
	i := c.i
	commits, err := i.LogWith(i.ctx, &api.LogRequest{Path: api.QuotePath(i.prefix), At: &last, After: after}, limit+1)
	if err != nil {
		return nil, err
	} else if len(commits) > limit {
		return nil, errTooMany
	}
	// The log of a directory has only changes to files.
	before, beforeErr := readSubmodules(i.ctx, i.Client, after, i.prefix)
	now, err := readSubmodules(i.ctx, i.Client, last, i.prefix)
	if err := cmp.Or(beforeErr, err); err != nil || !maps.Equal(before, now) {
		return []span{{after, last}}, err
	}
	var versions []uint64
	for _, commit := range commits {
		versions = append(versions, commit.Version)
	}
	for dir, imported := range i.imported { // these may have changed no file
		for _, n := range imported {
			if access.Within(dir, i.prefix) && after < n.version && n.version <= last {
				versions = append(versions, n.version)
			}
		}
	}
	for _, version := range slices.Compact(slices.Sorted(slices.Values(versions))) {
		if len(spans) == 0 || spans[len(spans)-1].last < version-1 {
			spans = append(spans, span{after: version - 1})
		}
		spans[len(spans)-1].last = version
	}
	return spans, nil
}

// writeOne writes one commit with the files of the last version, unless its only parent has just those.
func (c *Comparison) writeOne(anchor *export, parents []string, last *api.Commit) (*Outgoing, error) {
	first, others := "", parents
	if len(parents) > 0 {
		first, others = parents[0], parents[1:]
	}
	out, err := c.stream(first, func(s *stream) (err error) {
		if s.kept, err = s.repo.readTree(anchor.id); err != nil {
			return err
		}
		s.keptAt, s.otherParents = anchor.version, others
		return s.writeSquashed(anchor.version, last)
	})
	if err != nil {
		return nil, err
	}
	if out.Tip, err = c.i.repo.unlessEmpty(out.Tip, first); out.Tip == "" {
		return &Outgoing{}, err
	}
	out.Squashed = true
	return out, nil
}

func (c *Comparison) stream(parent string, write func(*stream) error) (*Outgoing, error) {
	report := &ExportReport{}
	s, err := startStream(c.i.workspace, c.i.objects, parent, report)
	if err != nil {
		return nil, err
	}
	s.mirroring = mirroring{forMirror: true, hostTip: c.i.revision}
	tip, err := s.finish(write(s))
	if err == nil && tip != "" {
		err = s.repo.addWrittenTip(writtenAs(tip, s.view()))
	}
	return &Outgoing{Tip: tip, Commits: report.Commits, Skipped: report.Skipped}, err
}

// mirroring is what a stream knows if it writes for a mirror.
type mirroring struct {
	forMirror bool
	// No revision outside the history of hostTip becomes a parent.
	hostTip string
	// otherParents are those of a snapshot, after the stream's own.
	otherParents []string
	// kept has the files that a snapshot need not read again, unless they have changed since keptAt.
	kept   tree
	keptAt uint64
}
