package replica_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/check/storetest"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestEditsLeadFromAnyVersionToAnyLaterOne(t *testing.T) {
	log, random := storetest.NewLog(1), rand.New(rand.NewPCG(1, 4))
	d := newDisk(t, log)
	var bases []uint64
	for step := range 300 {
		if step%100 == 0 {
			d.take(log.AddFile(rewritten, bytes.Repeat([]byte("a line of text\n"), 100)))
			bases = append(bases, log.Head())
		}
		d.take(log.AddEdits(rewritten, 2))
		for range 5 {
			base, newest := bases[len(bases)-1], log.Head()
			if len(bases) > 1 && random.IntN(20) == 0 {
				base, newest = bases[len(bases)-2], base-1
			}
			to := newest - random.Uint64N(min(3, newest-base))
			from := to - 1 - random.Uint64N(min(to-base, 1<<random.IntN(7)))
			want := log.Versions[to].Files[rewritten]
			request := &pb.EditsRequest{Path: rewritten, After: from - base, Version: to, BaseVersion: base, Through: to - base, Size: uint64(len(want))}
			content := rope.New(log.Versions[from].Files[rewritten])
			for edits := must(d.Edits(request)).Edits; len(edits) > 0; {
				encoded, size := protowire.ConsumeBytes(edits)
				next := &pb.Edit{}
				ok(next.UnmarshalVT(encoded))
				content, edits = must(edit.Apply(content, next)), edits[size:]
			}
			if !bytes.Equal(content.Bytes(), want) {
				t.Fatalf("the edits from version %d do not make version %d", from, to)
			}
		}
	}
	log.Horizon = log.Head()
	d.take(log.AddEdits(rewritten, 1))
	d.tidy()
	if reply := must(d.Edits(&pb.EditsRequest{Path: rewritten, Version: bases[0] + 5, BaseVersion: bases[0], Through: 5})); len(reply.Edits) > 0 {
		t.Error("edits that were collected were sent")
	}
}
