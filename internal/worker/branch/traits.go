package branch

import (
	"maps"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A TraitKeeper is a Mirror that knows more of the files than the branch does.
type TraitKeeper interface {
	// Traits returns nil if it knows no more.
	Traits() *pb.MountTraits
	SetTraits(*pb.MountTraits)
}

// leftTraits are those of a mirror that has gone, which the branch keeps for its next.
type leftTraits struct {
	traits *pb.MountTraits
	// changed has the paths that it would have been told of since.
	changed map[string]bool
}

func (b *Branch) traitKeeper() (keeper TraitKeeper) {
	if mirror := b.mirror.Load(); mirror != nil {
		keeper, _ = (*mirror).(TraitKeeper)
	}
	return keeper
}

// keepTraits comes before the mirror goes.
func (b *Branch) keepTraits() {
	keeper := b.traitKeeper()
	if keeper == nil {
		return
	}
	var left *leftTraits
	if traits := keeper.Traits(); traits != nil {
		left = &leftTraits{traits, map[string]bool{}}
	}
	b.left.Store(left)
}

// keptTraits returns those of the last mirror that still hold, or nil.
func (b *Branch) keptTraits() *pb.MountTraits {
	left := b.left.Load()
	if left == nil {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	traits := left.traits.CloneVT()
	maps.DeleteFunc(traits.Toggled, func(path string, _ uint32) bool { return b.paths[path] == nil || !b.paths[path].isDir() })
	return linkingOnly(traits, func(path string) bool { return !left.changed[path] && b.hasFile(path) })
}

// linkingOnly takes all other names out of the hard links.
func linkingOnly(traits *pb.MountTraits, stays func(path string) bool) *pb.MountTraits {
	traits.Linked = slices.DeleteFunc(traits.Linked, func(file *pb.MountTraits_Linked) bool {
		file.Paths = slices.DeleteFunc(file.Paths, func(path string) bool { return !stays(path) })
		return len(file.Paths) < 2
	})
	return traits
}

func (b *Branch) hasFile(path string) bool { return b.paths[path] != nil && b.paths[path].isFile() }

// HasFile reports whether the branch knows of a file at a path. It records nothing.
func (f FS) HasFile(path string) bool {
	f.Branch.mu.Lock()
	defer f.Branch.mu.Unlock()
	return f.Branch.hasFile(path)
}

// Traits returns what the mirror knows of the files that have been saved, or nil.
func (b *Branch) Traits(saved *pb.SavedBranch) *pb.MountTraits {
	get := b.keptTraits
	if keeper := b.traitKeeper(); keeper != nil {
		get = keeper.Traits
	}
	traits, isFile := get(), map[string]bool{}
	if traits == nil {
		return nil
	}
	for _, e := range saved.Entries {
		isFile[e.Path] = e.File != nil || !e.Changed && e.Base.GetKind() == pb.Entry_FILE
	}
	return linkingOnly(traits, func(path string) bool { return isFile[path] })
}

// SetTraits gives the mirror of a branch that has just been loaded the result of Traits.
func (b *Branch) SetTraits(traits *pb.MountTraits) {
	if keeper := b.traitKeeper(); keeper != nil && traits != nil {
		keeper.SetTraits(traits)
	}
}
