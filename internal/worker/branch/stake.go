package branch

import (
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A Stake says which other runs a branch might conflict with. It is for planning, and proves nothing.
type Stake struct {
	Reads []keys.Key
	// Changes and Dirs, which hold what it changes, are empty until it is sealed.
	Changes []keys.Key
	Dirs    map[string]bool
}

// StakeOf returns a branch's, as it is now.
func StakeOf(b *Branch) Stake {
	b.mu.Lock()
	defer b.mu.Unlock()
	stake := Stake{Dirs: map[string]bool{}}
	if b.sealed == nil {
		b.eachServed(func(key keys.Key, name string, _ bool) {
			if e := b.paths[name]; e == nil || key != keys.File(name) || !b.mayBeExcused(e) {
				stake.Reads = append(stake.Reads, key)
			}
		})
		return stake
	}
	stake.Reads = b.sealed.Reads
	change := func(key keys.Key, _ bool) { stake.Changes = append(stake.Changes, key) }
	for _, m := range b.sealed.Mutations {
		keys.Changed(m, change)
		stake.Dirs[keys.Parent(m.Key)] = true
		for dir := keys.Parent(m.Key); m.Creates && dir != "" && b.paths[dir].bare(); dir = keys.Parent(dir) {
			keys.Changed(&pb.Mutation{Op: pb.Mutation_ADD_DIR, Key: dir}, change)
		}
	}
	return stake
}
