package branch

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A reread pays a debt on the agent's behalf. It records the read at the branch's version, and returns a diff from what
// the agent saw. Unlike the agent's own reads it never moves the snapshot, or the diff would stop short of it.
type reread = func(*differ) (string, error)

func (d *debt) onRefresh(read reread) { d.rereads = append(d.rereads, read) }

// rereadPath is for an entry that was as old is. It needs no round trip if what survey found still holds.
func (r *rebase) rereadPath(e, old *entry, surveyed *change) reread {
	b, head := r.Branch, r.head
	before, level := origin{r.before, e.path, old.base}, cmp.Or(old.reliance, excusable)
	return func(diffs *differ) (string, error) {
		after := origin{snapshot: b.snapshot, path: e.path}
		if surveyed != nil && b.version == head {
			after = surveyed.after
		} else if found, err := b.snapshot.Lookup(b.ctx, []string{e.path}, true); err != nil {
			return "", b.fail(err)
		} else {
			after.stored = found[0]
		}
		if !e.changed {
			b.learn(e.path, after.stored, level)
			b.notice(e.path)
		}
		was, is := before.stored, after.stored
		if surveyed == nil && was.GetKind() == is.Kind && (is.Kind != pb.Entry_FILE || was.Version == is.Version) {
			return "", nil
		}
		diff, err := diffs.paths(before, after)
		if err != nil || is.Kind != pb.Entry_DIRECTORY || was.GetKind() == is.Kind {
			return diff, err
		}
		e.probed = true // the agent may have looked for anything in it, with no record but that the directory was missing
		names, err := b.rereadListing(e, nil)(diffs)
		return diff + names, err
	}
}

func (b *Branch) rereadListing(e *entry, old []*pb.Entry) reread {
	return func(diffs *differ) (string, error) {
		if !e.namesRead {
			listing, err := b.askNames(e.path)
			if err != nil {
				return "", b.fail(err)
			}
			e.listing, e.listedAt, e.namesRead = listing, b.version, true
			b.count(keys.Names(e.path))
		}
		deeper, err := b.readProbed(e, diffs)
		return diffs.texts(keys.Child(e.path, ""), b.listingText(e.path, old), b.listingText(e.path, e.listing)) + deeper, err
	}
}

// readProbed lists each directory that is new under a probed one. Whatever appears there later then changes a listing.
func (b *Branch) readProbed(e *entry, diffs *differ) (string, error) {
	var text strings.Builder
	for _, stored := range e.listing {
		if !e.probed || stored.Kind != pb.Entry_DIRECTORY || !b.rules.CanSee(keys.Child(e.path, stored.Name)) {
			continue
		}
		if err := b.checkRoom(); err != nil {
			return "", err
		}
		if child := b.entryAt(keys.Child(e.path, stored.Name)); !child.probed {
			child.probed = true
			diff, err := b.rereadListing(child, nil)(diffs)
			if err != nil {
				return "", err
			}
			text.WriteString(diff)
		}
	}
	return text.String(), nil
}

// listingText shows the names that the tenant may see, marked as by ls -F.
func (b *Branch) listingText(dir string, listing []*pb.Entry) []byte {
	text := []byte{}
	for _, stored := range listing {
		mark := ""
		if stored.Kind == pb.Entry_DIRECTORY {
			mark = "/"
		} else if stored.Mode&agent.ModeType == agent.ModeLink {
			mark = "@"
		}
		if b.rules.CanSee(keys.Child(dir, stored.Name)) {
			text = fmt.Appendf(text, "%s%s\n", agent.QuoteName(stored.Name), mark)
		}
	}
	return text
}

func (r *rebase) rereadValue(key keys.Key, name string) reread {
	b, diff := r.Branch, r.valueDiff(key, name)
	return func(diffs *differ) (string, error) {
		b.record(key, name)
		return diff(diffs)
	}
}

// valueDiff is rereadValue, but records no read.
func (r *rebase) valueDiff(key keys.Key, name string) reread {
	b, before, text := r.Branch, r.before, r.valueText(key, name)
	return func(diffs *differ) (string, error) {
		if text == nil {
			return "", nil
		}
		old, err := text(before)
		if err != nil {
			return "", b.fail(err)
		}
		now, err := text(b.snapshot)
		return diffs.texts(name, old, now), b.stored(err)
	}
}

func (r *rebase) rereadSearch(s *recordedSearch) reread {
	b, seen := r.Branch, r.seen
	return func(diffs *differ) (string, error) {
		if err := s.Follow(b.ctx, b.options.Searches, b.version); err != nil {
			return "", b.fail(err)
		}
		if s.Portable && s.Linked != "" {
			return fmt.Sprintf("# its result no longer counts: %v\n", errLinked(s.Linked)), nil
		}
		hidden := make(map[string]agent.Hit, len(s.edited))
		for path, edited := range s.edited {
			hidden[path] = edited.hidden
		}
		given, now, err := s.Accept(b.ctx, b.options.Searches, seen, hidden)
		if err != nil {
			return "", b.fail(err)
		}
		for _, hit := range slices.Concat(given, now) {
			delete(s.edited, hit.Path)
		}
		clear(s.shown)
		for p := range s.own {
			s.own[p] = s.Keeps(p.path, p.kind)
		}
		if _, recorded := b.otherNames[s.key]; !recorded {
			b.record(s.key, s.Name())
			b.keep(s)
		}
		return diffs.texts(s.Name(), b.hitsText(given), b.hitsText(now)), nil
	}
}

// hitsText shows hits as grep does. It leaves out those that the tenant has lost the right to read since it searched.
func (b *Branch) hitsText(hits []agent.Hit) []byte {
	text := []byte{}
	for _, hit := range hits {
		if !b.rules.CanRead(hit.Path) && (hit.Kind != agent.HitDirectory || !b.rules.CanSee(hit.Path)) {
			continue
		}
		path := agent.QuoteName(hit.Path)
		for _, line := range hit.Lines {
			if text = fmt.Appendf(text, "%s:", path); line.Number > 0 {
				text = fmt.Appendf(text, "%d:", line.Number)
			}
			text = append(text, asLine(line.Text, true)...)
		}
		if len(hit.Lines) == 0 && hit.Count > 1 {
			text = fmt.Appendf(text, "%s:%d\n", path, hit.Count)
		} else if len(hit.Lines) == 0 {
			text = fmt.Appendf(text, "%s\n", path)
		}
	}
	return text
}
