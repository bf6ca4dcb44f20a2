package hashchain

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func example() *pb.End {
	return &pb.End{
		Receipt: &api.Receipt{Id: "run", Tenant: "team"},
		Commit: &pb.Commit{Version: 7, Fork: 5, Reads: []uint64{1, 2}, Mutations: []*pb.Mutation{
			{Key: "a", Mode: 0o100644, MtimeNs: 9, Body: &pb.Body{Size: 2, Sha256: []byte("digest"), Inline: []byte("hi")}},
			{Op: pb.Mutation_EDIT_FILE, Key: "b", Edit: &pb.Edit{Splices: []*pb.Splice{{Offset: 1, Insert: []byte("x")}}}},
			{Op: pb.Mutation_SEND, Key: "box", Value: []byte("text")},
		}},
	}
}

func hash(end *pb.End) []byte { return new(Hasher).Commit([]byte("previous"), end, nil) }

// Stored histories hold these hashes, so the encoding must never drift.
func TestTheEncodingIsFixed(t *testing.T) {
	if got := hex.EncodeToString(hash(example())); got != "bcc8cabd990d2bfaafbb6b1196169924ee366e2d64e3cbce342e5a1c76b8f6f9" {
		t.Errorf("the hash is now %s", got)
	}
}

func TestWhereABodyIsKeptDoesNotMatter(t *testing.T) {
	staged := example()
	body := staged.Commit.Mutations[0].Body
	body.Inline, body.Serial, body.Ordinal = nil, 4, 2
	if !bytes.Equal(hash(staged), hash(example())) {
		t.Error("staging changed the hash")
	}
}

func TestEverythingElseDoes(t *testing.T) {
	var hasher Hasher
	seen := map[string]string{string(hash(example())): "nothing"}
	note := func(name string, sum []byte) {
		if other, found := seen[string(sum)]; found {
			t.Errorf("changing %s gives the same hash as changing %s", name, other)
		}
		seen[string(sum)] = name
	}
	for name, change := range map[string]func(*pb.End, []*pb.Mutation){
		"a boundary":      func(e *pb.End, _ []*pb.Mutation) { e.Receipt.Id, e.Receipt.Tenant = "runt", "eam" },
		"the version":     func(e *pb.End, _ []*pb.Mutation) { e.Commit.Version++ },
		"the fork":        func(e *pb.End, _ []*pb.Mutation) { e.Commit.Fork++ },
		"a read":          func(e *pb.End, _ []*pb.Mutation) { e.Commit.Reads[1]++ },
		"an empty policy": func(e *pb.End, _ []*pb.Mutation) { e.Commit.Policy = new("") },
		"the order":       func(_ *pb.End, m []*pb.Mutation) { m[0], m[1] = m[1], m[0] },
		"a mode":          func(_ *pb.End, m []*pb.Mutation) { m[0].Mode++ },
		"a body":          func(_ *pb.End, m []*pb.Mutation) { m[0].Body.Sha256[0]++ },
		"an offset":       func(_ *pb.End, m []*pb.Mutation) { m[1].Edit.Splices[0].Offset++ },
		"a value":         func(_ *pb.End, m []*pb.Mutation) { m[2].Value[0]++ },
	} {
		end := example()
		change(end, end.Commit.Mutations)
		note(name, hash(end))
	}
	note("the previous hash", hasher.Commit(nil, example(), nil))
	for _, path := range []string{"x", "y"} {
		chunks := hasher.Chunk(nil, &pb.Chunk{Mutations: []*pb.Mutation{{Key: path}}})
		note("chunk "+path, hasher.Commit([]byte("previous"), example(), chunks))
	}
}
