package searchers

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/search"
	"github.com/branchyard/branchyard/internal/workspace/search/searchtest"
)

type tree = map[string]*pb.Entry

func one[T any](t *rapid.T, choices ...T) T { return rapid.SampledFrom(choices).Draw(t, "choice") }

func put(path, text string) *pb.Mutation {
	return &pb.Mutation{Op: pb.Mutation_PUT_FILE, Key: path, Mode: agent.ModeFile | 0o644, Body: &pb.Body{Inline: []byte(text)}}
}

func draw(t *rapid.T, files tree) *pb.Mutation {
	path, text := one(t, "", "d/", "d/e/", "e/")+one(t, "a", "b.go"), one(t, "hay\n", "hay\n", "nee", "dle\n", "needle\n", "")
	switch kind, old := one(t, "put", "put", "append", "append", "remove", "ignore"), files[path]; {
	case kind == "append" && old != nil:
		return &pb.Mutation{Op: pb.Mutation_EDIT_FILE, Key: path, Edit: edit.Append(0, old.Size, []byte(text))}
	case kind == "remove" && old != nil:
		return &pb.Mutation{Op: pb.Mutation_DELETE_FILE, Key: path}
	case kind == "ignore":
		return put(one(t, "", "d/")+".gitignore", one(t, "a\n", "e/\n", ""))
	}
	return put(path, text)
}

func apply(files tree, mutations ...*pb.Mutation) tree {
	files = maps.Clone(files)
	for _, m := range mutations {
		switch old := files[m.Key]; m.Op {
		case pb.Mutation_PUT_FILE:
			files[m.Key] = searchtest.File(string(m.Body.Inline))
		case pb.Mutation_EDIT_FILE:
			text := string(old.Content)
			for _, splice := range m.Edit.Splices {
				text += string(splice.Insert)
			}
			files[m.Key] = searchtest.File(text)
		default:
			delete(files, m.Key)
		}
	}
	return files
}

func sumOf(t *rapid.T, files tree, spec *pb.Search) []byte {
	var versions searchtest.Versions
	versions.Add(files)
	compiled, err := search.Compile(spec)
	if err != nil {
		t.Fatal(err)
	}
	result, _, err := search.Run(t.Context(), versions, compiled, spec, 0)
	if err != nil {
		t.Fatal(err)
	}
	return result.Spec.Sum
}

func TestASearchThatIsLetThroughGivesItsResultAtItsPlace(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			playBatch(t)
		}
	})
}

func playBatch(t *rapid.T) {
	var versions searchtest.Versions
	trees := []tree{{}}
	for range 6 {
		trees[0] = apply(trees[0], draw(t, trees[0]))
	}
	trees = append(trees, apply(trees[0], draw(t, trees[0])))
	files, earlier := trees[1], []*pb.Mutation(nil)
	for range one(t, 1, 2, 3) {
		earlier = append(earlier, draw(t, files))
		files = apply(files, earlier[len(earlier)-1])
	}
	// The leader refuses a batch if a later commit does more to its files than to edit those that it edits.
	late := draw(t, trees[1])
	if trees = append(trees, trees[1]); !slices.ContainsFunc(earlier, func(m *pb.Mutation) bool {
		return m.Key == late.Key && (m.Op != pb.Mutation_EDIT_FILE || late.Op != m.Op)
	}) {
		trees[2] = apply(trees[1], late)
	}
	for _, files := range trees {
		versions.Add(files)
	}
	query := agent.Query{
		Path: one(t, "", "d", "e"), Patterns: one(t, nil, []string{"needle"}, []string{"needle"}), Globs: one(t, nil, []string{"*.go"}),
		Files: one(t, false, true), Dirs: one(t, false, true), After: one(t, 0, 1),
	}
	spec, since := search.SpecOf(query), one[uint64](t, 0, 1)
	given := sumOf(t, trees[since], spec)
	cargoes := []*pb.Cargo{{Mutations: earlier}, {Serial: 7, Searches: []*pb.Search{spec}, Searched: &pb.Searched{Version: since}}}
	batch, changed := New(t.Context(), versions, 1, cargoes)
	for version := uint64(1); version <= 2; version++ {
		if len(changed)+len(batch.Follow(t.Context(), version)) > 0 {
			return
		} else if !bytes.Equal(sumOf(t, apply(trees[version], earlier...), spec), given) {
			t.Fatalf("%+v was let through at version %d, after %v", query, version, earlier)
		}
	}
}

func TestOnlyTheSearchesThatAnEarlierChangeAltersAreLeftOut(t *testing.T) {
	var versions searchtest.Versions
	versions.Add(tree{"a": searchtest.File("one\ntwo\n")})
	var cargoes []*pb.Cargo
	for i, word := range strings.Fields("five one three six two") {
		cargoes = append(cargoes, &pb.Cargo{
			Serial: uint64(i), Mutations: []*pb.Mutation{put("new/"+word, word+"\nthree\n")},
			Searches: []*pb.Search{search.SpecOf(agent.Query{Patterns: []string{word}})}, Searched: &pb.Searched{Scope: []uint64{uint64(9 - i)}},
		})
	}
	batch, changed := New(t.Context(), versions, 0, cargoes)
	if !slices.Equal(changed, []uint64{2}) {
		t.Errorf("%v are left out, want only the search for three", changed)
	}
	if all := batch.Widen(&pb.Searched{Version: 3, Scope: []uint64{9, 1}}); all.Version != 0 || !slices.Equal(all.Scope, []uint64{1, 5, 6, 7, 8, 9}) {
		t.Errorf("the commit would say %v", all)
	}
}
