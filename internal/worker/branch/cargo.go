package branch

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/filetime"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// CargoOf returns the changes that a sealed branch would land, or nil if they take more than so many bytes.
func CargoOf(b *Branch, room int64) (*pb.Cargo, error) {
	cargo, sources := &pb.Cargo{}, map[*pb.Body]*file{}
	b.mu.Lock()
	if b.sealed.LoggedBytes+b.sealed.FileBytes > room {
		b.mu.Unlock()
		return nil, nil
	}
	for _, m := range b.sealed.Mutations {
		carried := &pb.Mutation{Op: m.Op, Key: m.Key, Creates: m.Creates, Retypes: m.Retypes, Mode: m.Mode, MtimeNs: m.MtimeNs, Age: m.Age}
		carried.Edit, carried.Value, carried.Amount = m.Edit, m.Value, m.Amount
		if m.Op == pb.Mutation_PUT_FILE {
			carried.Body = &pb.Body{Inline: make([]byte, m.Body.Size)}
			sources[carried.Body] = b.paths[m.Key].file
		}
		cargo.Mutations = append(cargo.Mutations, carried)
	}
	b.mu.Unlock()
	for _, m := range cargo.Mutations {
		if data := m.Body.GetInline(); len(data) > 0 {
			if _, err := io.ReadFull(io.NewSectionReader(sealedFile{b, sources[m.Body]}, 0, int64(len(data))), data); err != nil {
				return nil, err
			}
		}
	}
	encoded, err := cargo.MarshalVT()
	digest := sha256.Sum256(encoded)
	cargo.Digest = digest[:]
	return cargo, err
}

// ErrMisfit means that some runs' changes cannot land one after another.
var ErrMisfit = errors.New("the changes do not fit together")

// WithOthers returns the branch of a check that has a sealed branch's changes between those of other runs. It has none of
// the agent's reads, and must never be sealed or committed: see Checkout.Seen. The sealed one must outlive it.
func WithOthers(ctx context.Context, world World, guard Guard, own *Branch, ahead *pb.Ahead) (*Branch, error) {
	options := own.options.apart()
	options.Guard, options.Operator, options.Version = guard, false, ahead.Version
	b := New(ctx, world, options)
	b.mu.Lock()
	b.times.View = filetime.Checkout(b.started, ahead.Version)
	err := cargoLoader{b}.loadAll(own, ahead)
	b.checking = true
	b.leave()
	if err != nil {
		b.Close()
		return nil, err
	}
	return b, nil
}

// A cargoLoader makes runs' changes on a new branch, whatever the tenant may read or write: the leader holds each run to that.
type cargoLoader struct{ *Branch }

func (b cargoLoader) loadAll(own *Branch, ahead *pb.Ahead) error {
	defer b.liftQuota()()
	b.guard.pinned = true // the edits are for this version
	defer func() { b.guard.pinned = false }()
	mutations, lentFiles, err := lendChanges(own, ahead.Own)
	if err != nil {
		return err
	} else if ahead.Misfit || isOvertaken(own, ahead.Cargoes) {
		return ErrMisfit
	}
	cargoes := slices.Concat(ahead.Cargoes, []*pb.Cargo{{Mutations: mutations}}, ahead.Passengers)
	if err := b.fetchPaths(cargoes); err != nil {
		return err
	}
	under := newUnderlay(b.Branch)
	for i, cargo := range cargoes {
		if err := b.loadCargo(cargo, lentFiles); err != nil {
			return err
		} else if i < len(ahead.Cargoes) {
			under.commit(cargo)
		}
	}
	return nil
}

// isOvertaken reports whether some changes would make a sealed branch's reads stale.
func isOvertaken(b *Branch, cargoes []*pb.Cargo) (stale bool) {
	reads := slices.Sorted(slices.Values(StakeOf(b).Reads))
	for _, cargo := range cargoes {
		for _, m := range cargo.Mutations {
			keys.Changed(m, func(key keys.Key, _ bool) {
				_, read := slices.BinarySearch(reads, key)
				stale = stale || read
			})
		}
	}
	return stale
}

// lendChanges returns a sealed branch's mutations with their edits replaced by rebased ones, and where each file's bytes are.
func lendChanges(b *Branch, edits *pb.Cargo) ([]*pb.Mutation, map[*pb.Mutation]origin, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.failure != nil {
		return nil, nil, b.failure
	}
	mutations, files, rebased := slices.Clone(b.sealed.Mutations), map[*pb.Mutation]origin{}, edits.GetMutations()
	for i, m := range mutations {
		switch m.Op {
		case pb.Mutation_PUT_FILE:
			f := b.paths[m.Key].file
			files[m] = origin{lent{sealedFile: sealedFile{b, f}}, m.Key, &pb.Entry{Kind: pb.Entry_FILE, Size: uint64(f.size())}}
		case pb.Mutation_EDIT_FILE:
			if len(rebased) == 0 || rebased[0].Key != m.Key {
				return nil, nil, ErrMisfit
			}
			mutations[i], rebased = rebased[0], rebased[1:]
		}
	}
	return mutations, files, nil
}

// fetchPaths looks up all that some cargoes change, in one round trip.
func (b cargoLoader) fetchPaths(cargoes []*pb.Cargo) error {
	paths := map[string]bool{}
	for _, cargo := range cargoes {
		for _, m := range cargo.Mutations {
			for path := m.Key; m.Op <= pb.Mutation_DELETE_FILE && path != "" && !paths[path]; path = keys.Parent(path) {
				paths[path] = true
			}
		}
	}
	return b.fetch(slices.Sorted(maps.Keys(paths)), served)
}

// loadCargo makes the removals first, and then writes the files in their order, as a checkout would.
func (b cargoLoader) loadCargo(cargo *pb.Cargo, lentFiles map[*pb.Mutation]origin) error {
	removes := false
	for _, m := range cargo.Mutations {
		if m.Op != pb.Mutation_DELETE_FILE {
			continue
		}
		e, err := b.resolve(m.Key, strict)
		if err != nil {
			return err
		} else if !e.isFile() {
			return ErrMisfit
		}
		b.setAgain(e, nil, false)
		removes = true
	}
	if removes {
		if err := b.dropEmptiedDirs(); err != nil {
			return err
		}
	}
	for _, m := range slices.SortedStableFunc(slices.Values(cargo.Mutations), byTime) {
		var err error
		switch m.Op {
		case pb.Mutation_DELETE_FILE, pb.Mutation_RECEIVE: // a run that receives is in no batch, and a check of a mailbox has no record
		case pb.Mutation_PUT_FILE:
			err = b.putFile(m, lentFiles[m])
		case pb.Mutation_EDIT_FILE:
			err = b.editFile(m)
		default:
			if kindOf(m) == contextKind {
				b.data.cancel(contextKind+m.Key, func(*pb.Mutation) bool { return true })
			}
			err = b.data.add(kindOf(m), &pb.Mutation{Op: m.Op, Key: m.Key, Value: m.Value, Amount: m.Amount})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b cargoLoader) putFile(m *pb.Mutation, lentFile origin) error {
	for dir := keys.Parent(m.Key); dir != ""; dir = keys.Parent(dir) {
		if e := b.paths[dir]; e != nil && e.isFile() {
			return ErrMisfit
		}
	}
	e, err := b.resolve(m.Key, strict)
	if err != nil {
		return err
	} else if e.isDir() {
		return ErrMisfit
	}
	f := &file{mode: m.Mode, origin: lentFile}
	if lentFile.stored == nil {
		err = f.own.write(&b.space, m.Body.GetInline(), 0)
	}
	e = b.setAgain(e, f, m.Age.GetFillsTarget())
	e.tracked, e.replaced = true, true
	b.takeAge(f, m.Age.GetBuilt(), filetime.Carried(m.Age, m.MtimeNs))
	return err
}

func (b cargoLoader) editFile(m *pb.Mutation) error {
	e, err := b.resolve(m.Key, served)
	if err != nil {
		return err
	} else if !e.isFile() || uint64(b.fileOf(e).size()) != m.Edit.BaseSize {
		return ErrMisfit
	}
	f := e.file
	if splices := m.Edit.Splices; len(splices) == 1 && splices[0].Offset == m.Edit.BaseSize { // this fetches nothing
		err = b.writeAt(f, splices[0].Insert, f.size())
	} else if len(splices) > 0 {
		err = b.splice(f, m.Edit)
	}
	e.file = nil // or setting it again would free it
	b.setAgain(e, f, m.Age.GetFillsTarget())
	b.takeAge(f, m.Age.GetBuilt(), filetime.Carried(m.Age, m.MtimeNs))
	return err
}

func (b cargoLoader) splice(f *file, change *pb.Edit) error {
	before, err := b.readAll(f)
	if err != nil {
		return err
	}
	after, err := edit.Apply(rope.New(before), change)
	if err != nil {
		return err
	}
	return b.replaceContent(f, after.Bytes())
}

// HasEffects reports whether the check has made changes that would land.
func (c *Checkout) HasEffects() (bool, error) {
	files, err := c.ChangedFiles()
	b := c.branch
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(files) > 0 || !maps.Equal(c.values, b.data.digests()), err
}

// Seen returns what a check on a branch from WithOthers has read of the version under all the changes.
// A file that was only edited for it counts as read unless it is replaced.
func (c *Checkout) Seen() (*pb.SharedCheck, error) {
	b := c.branch
	return call(b, nil, "list the reads in", ".", func() (*pb.SharedCheck, error) {
		shared := &pb.SharedCheck{Seen: &pb.Commit{Fork: b.version}}
		b.eachServed(func(key keys.Key, name string, _ bool) {
			if e := b.paths[name]; e != nil && key == keys.File(name) && e.reliance == served && e.wasFile() && c.committed[name] != nil && len(b.searches) == 0 {
				key = keys.Base(name)
			}
			shared.Seen.Reads = append(shared.Seen.Reads, key)
		})
		for _, s := range b.searches {
			shared.Seen.Searches = append(shared.Seen.Searches, s.Spec)
		}
		if len(b.searches) > 0 {
			shared.Searched = &pb.Searched{Version: b.version, Scope: b.scopeKeys()}
		}
		return shared, nil
	})
}
