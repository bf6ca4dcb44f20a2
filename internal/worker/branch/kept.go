package branch

import (
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Keep returns a copy of all of the branch's work, with the writes that it dropped and has not made again. Bodies are
// inline, and have no hash yet. afford hears of the size before anything is copied, and may refuse.
func (b *Branch) Keep(afford func(bytes int64) error) (kept *pb.Kept, ignored Ignored, err error) {
	if err := b.changeDebts(b.showsDropped, b.dropShown); err != nil {
		return nil, ignored, err
	}
	b.mu.Lock()
	defer b.leave()
	effects := b.sealed
	if effects == nil {
		if err = b.refusal(); err == nil {
			effects, err = b.netEffects(true)
		}
		if err != nil {
			return nil, ignored, err
		}
	}
	written := writtenNames(effects.Mutations)
	kept = &pb.Kept{Fork: effects.Fork, OwnMailboxes: effects.OwnMailboxes, Renames: b.renamesAmong(written)}
	builtFrom, namesBytes := b.builtFrom(effects)
	kept.BuiltFrom = builtFrom
	redone := b.redoneNames(effects.Mutations)
	kept.Dropped = b.copyDropped(func(name string) bool { return !redone[name] || b.isOwed(name) })
	if err := affordDropped(kept.Dropped, effects.LoggedBytes+effects.FileBytes+namesBytes, afford); err != nil {
		return nil, ignored, err
	}
	contents := make(map[*pb.Mutation]Content, len(effects.Contents))
	for _, content := range effects.Contents {
		contents[content.Mutation] = content
	}
	for _, m := range effects.Mutations {
		copied := m.CloneVT()
		if content, isFile := contents[m]; isFile {
			if source, isLarge := content.Source.(sealedFile); isLarge {
				if content.Data, err = b.readAll(source.file); err != nil {
					return nil, ignored, err
				}
			}
			copied.Body = &pb.Body{Size: uint64(len(content.Data)), Inline: content.Data}
		}
		kept.Mutations = append(kept.Mutations, copied)
	}
	return kept, effects.Ignored, nil
}

// renamesAmong returns the groups of written paths that renames tie together.
func (b *Branch) renamesAmong(written map[string]bool) (groups []*pb.Kept_Renames) {
	seen := map[*entry]bool{}
	for _, first := range b.entries {
		if len(first.renames) == 0 || seen[first] {
			continue
		}
		group := &pb.Kept_Renames{}
		for todo := []*entry{first}; len(todo) > 0; todo = todo[1:] {
			if e := todo[0]; !seen[e] {
				if seen[e], todo = true, append(todo, e.renames...); written[e.name()] {
					group.Paths = append(group.Paths, e.path)
				}
			}
		}
		if len(group.Paths) > 1 {
			groups = append(groups, group)
		}
	}
	return groups
}

// TieRenames has the ends of the renames among kept changes stay or go together, as in the branch that made them.
func (b *Branch) TieRenames(kept *pb.Kept) {
	b.mu.Lock()
	defer b.leave()
	for _, group := range kept.Renames {
		for i := 1; i < len(group.Paths); i++ {
			one, other := b.entryAt(group.Paths[i-1]), b.entryAt(group.Paths[i])
			one.renames, other.renames = append(one.renames, other), append(other.renames, one)
		}
	}
}
