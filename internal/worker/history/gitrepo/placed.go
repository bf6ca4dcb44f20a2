package gitrepo

import (
	"errors"
	"slices"

	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// An object of an imported history does not say at which path it is. That is learned as git is served the commit and the
// trees that lead to it, so that showing one of its files is a read like any other.

// A place is a path at which an imported commit has an object.
type place struct {
	path   string
	isTree bool
}

// placeRoot comes before git is served a commit.
func (r *Repository) placeRoot(id gitformat.ID) error {
	if r.objects.source(id) != nil {
		return nil
	}
	commit, err := r.readCommit(id)
	if err != nil {
		return err
	}
	return r.addPlace(commit.Tree, place{"", true})
}

func (r *Repository) addPlace(id gitformat.ID, at place) error {
	before := r.objects.update(id, func(o *object) {
		if !slices.Contains(o.places, at) {
			o.places = append(o.places, at)
		}
	})
	if slices.Contains(before.places, at) {
		return nil
	}
	err := r.take(len(at.path) + pathBytes)
	if before.served && err == nil {
		err = r.notePlace(id, at)
	}
	if err != nil { // so that the next to ask meets it too
		r.objects.update(id, func(o *object) {
			o.places = slices.DeleteFunc(slices.Clone(o.places), func(other place) bool { return other == at })
		})
	}
	return err
}

// notePlace is noteServed for such an object.
func (r *Repository) notePlace(id gitformat.ID, at place) error {
	if !at.isTree {
		return r.dependOn(at.path)
	}
	tree, err := r.readTree(id)
	for name, node := range tree {
		if path := keys.Child(at.path, name); node.Mode != gitformat.ModeSubmodule && !isNoPath(path) {
			err = errors.Join(err, r.addPlace(node.ID, place{path, node.IsTree()}))
		}
	}
	return err
}
