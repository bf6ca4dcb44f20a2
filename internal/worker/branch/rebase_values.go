package branch

import (
	"fmt"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// moveValues forgets the stale reads that belong to no entry, and drops the changes that rested on them.
func (r *rebase) moveValues() error {
	listed, err := r.listedWrites()
	if err != nil {
		return err
	}
	for _, item := range listed {
		d := r.owe(item.Path, 1+item.Version)
		if err := r.dropValues(d, anyChange); err != nil {
			return err
		}
	}
	for prefix := range r.listed {
		if r.changedAt[keys.ContextRange(prefix)] != 0 {
			r.listed[prefix] = false
		}
	}
	searches := r.forgetStaleSearches()
	var stale []keys.Key
	r.otherReads = slices.DeleteFunc(r.otherReads, func(key keys.Key) bool {
		if r.changedAt[key] != 0 {
			stale = append(stale, key)
		}
		return r.changedAt[key] != 0
	})
	r.values = map[string]keys.Key{}
	for _, key := range stale {
		name := r.otherNames[key]
		delete(r.otherNames, key)
		r.readCount--
		if searches[key] {
			continue
		}
		d := r.owe(name, r.changedAt[key])
		r.oweKey(key, name)
		d.onRefresh(r.rereadValue(key, name))
		r.values[name] = key
		if err := r.dropValues(d, func(m *pb.Mutation) bool { return r.dropsValue(key, m) }); err != nil {
			return err
		}
	}
	return nil
}

// dropsValue reports whether a change is dropped when a key of its name is stale. Increments and sends commute, so
// an agent that is told the new value may keep them.
func (r *rebase) dropsValue(stale keys.Key, m *pb.Mutation) bool {
	switch {
	case !r.refreshing:
		return true
	case m.Op == pb.Mutation_RECEIVE:
		return stale == keys.Oldest(m.Key)
	}
	return stale == keys.Context(m.Key)
}

// dropValues drops some of the changes to a debt's name, and hands them back.
func (r *rebase) dropValues(d *debt, drops func(*pb.Mutation) bool) error {
	var changes []*pb.Mutation
	for _, m := range r.data.byName[d.Path] {
		if !drops(m) {
			continue
		}
		diff, err := r.ownValueDiff(d.Path, m)
		if err != nil {
			return err
		}
		d.Dropped, d.OwnDiff, changes = true, d.OwnDiff+diff, append(changes, m.CloneVT())
		r.space.dropped += int64(m.SizeVT())
	}
	if len(changes) > 0 {
		dropped := r.droppedAt(d.Path, r.seen)
		if len(writtenNames(r.data.byName[d.Path])) == 0 { // a receive does not take the place of earlier sends
			changes = append(changes, slices.DeleteFunc(dropped.Changes, isReceive)...)
		}
		dropped.Changes = changes
	}
	r.data.cancel(d.Path, drops)
	return nil
}

func isReceive(m *pb.Mutation) bool { return m.Op == pb.Mutation_RECEIVE }

// droppedReceive begins the line that hands a receive back.
const droppedReceive = "# received the oldest "

// omitReceives takes the dropped receives out of a debt's report.
func (d *debt) omitReceives() {
	lines := slices.DeleteFunc(strings.SplitAfter(d.OwnDiff, "\n"), func(line string) bool { return strings.HasPrefix(line, droppedReceive) })
	d.OwnDiff = strings.Join(lines, "")
}

func (r *rebase) ownValueDiff(name string, m *pb.Mutation) (string, error) {
	switch m.Op {
	case pb.Mutation_ADD_COUNTER:
		return fmt.Sprintf("# added %d\n", m.Amount), nil
	case pb.Mutation_RECEIVE:
		return fmt.Sprintf("%s%d\n", droppedReceive, m.Amount), nil
	case pb.Mutation_SEND:
		return r.own.texts(name, nil, asLine(m.Value, true)), nil
	}
	old, found, err := r.before.ContextGet(r.ctx, m.Key)
	return r.own.texts(name, asLine(old, found), asLine(m.Value, m.Op == pb.Mutation_PUT_CONTEXT)), r.stored(err)
}

// listedWrites returns the context keys that the branch has written, that the agent saw only in a listing, and that
// another run has changed.
func (r *rebase) listedWrites() (stale []agent.Stale, err error) {
	for _, m := range r.data.mutations {
		var changedAt uint64
		if m.Key != "" && kindOf(m) == contextKind {
			keys.Changed(m, func(key keys.Key, _ bool) { changedAt = max(changedAt, r.changedAt[key]) })
		}
		if changedAt == 0 || r.changedAt[keys.Context(m.Key)] != 0 {
			continue
		}
		var versions [2]uint64
		for i, at := range []Snapshot{r.before, r.after} {
			listed, err := at.ContextList(r.ctx, m.Key, false)
			if err != nil {
				return nil, r.fail(err)
			} else if len(listed) > 0 && listed[0].Name == m.Key {
				versions[i] = listed[0].Version
			}
		}
		if versions[0] != versions[1] {
			stale = append(stale, agent.Stale{Path: contextKind + m.Key, Version: versions[1]})
		}
	}
	return stale, nil
}

// forgetStaleSearches drops the searches whose results have changed, owes them, and returns their keys.
func (r *rebase) forgetStaleSearches() map[keys.Key]bool {
	forgotten := map[keys.Key]bool{}
	r.searches = slices.DeleteFunc(r.searches, func(s *recordedSearch) bool {
		changedAt := r.changedAt[s.key]
		if changedAt == 0 {
			return false
		}
		r.space.searches -= s.memory
		d := &debt{Stale: agent.Stale{Path: s.Name(), Version: changedAt - 1}, search: s}
		d.onRefresh(r.rereadSearch(s))
		r.owedSearches, r.forgotten = append(r.owedSearches, s), append(r.forgotten, d)
		forgotten[s.key] = true
		return true
	})
	return forgotten
}

// valueText returns how to show, at any version, what a key that belongs to no path stands for.
// It returns nil for an entry of a file, which the file's diff shows.
func (b *Branch) valueText(key keys.Key, name string) func(Snapshot) ([]byte, error) {
	_, short, _ := strings.Cut(name, ":")
	dir := strings.TrimSuffix(short, "*")
	switch key {
	case keys.Context(short):
		return func(at Snapshot) ([]byte, error) {
			value, found, err := at.ContextGet(b.ctx, short)
			return asLine(b.rules.ShownContext(short, value), found), err
		}
	case keys.Counter(short):
		return func(at Snapshot) ([]byte, error) {
			value, err := at.Counter(b.ctx, short)
			return fmt.Appendln(nil, value), err
		}
	case keys.ContextRange(dir + "/"):
		return func(at Snapshot) ([]byte, error) { return b.contextText(at, dir) }
	case keys.Oldest(short), keys.Newest(short):
		return func(at Snapshot) ([]byte, error) { return b.mailboxText(at, short) }
	}
	return nil
}

// contextText shows the keys under a prefix. If their values are too large, it shows their versions.
func (b *Branch) contextText(at Snapshot, dir string) (text []byte, err error) {
	prefix := keys.Child(dir, "")
	entries, err := at.ContextList(b.ctx, prefix, false)
	var size uint64
	for _, e := range entries {
		size += e.Size
	}
	if err == nil && size <= diffFileSize {
		entries, err = at.ContextList(b.ctx, prefix, true)
	}
	for _, e := range entries {
		switch {
		case !b.rules.CanUseContext(e.Name):
		case size <= diffFileSize:
			text = fmt.Appendf(text, "%s: %s", e.Name, asLine(b.rules.ShownContext(e.Name, e.Content), true))
		default:
			text = fmt.Appendf(text, "%s: as of version %d\n", e.Name, e.Version)
		}
	}
	return text, err
}

// mailboxText shows a mailbox's oldest messages, and counts the rest.
func (b *Branch) mailboxText(at Snapshot, mailbox string) (text []byte, err error) {
	messages, total, err := at.Messages(b.ctx, mailbox, 0, messagePage)
	for _, message := range messages {
		text = append(text, asLine(message, true)...)
	}
	if total > len(messages) {
		text = fmt.Appendf(text, "and %d more\n", total-len(messages))
	}
	return text, err
}
