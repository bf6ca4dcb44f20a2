package delta

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func text(random *rand.Rand, size, letters int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte('a' + random.IntN(letters))
	}
	return data
}

func staged(content []byte) *pb.Entry {
	return &pb.Entry{BaseVersion: 9, Content: content, Body: &pb.Body{Serial: 300, Ordinal: 2, Size: uint64(len(content))}}
}

func rewritten(content, delta []byte) *pb.Entry {
	return &pb.Entry{BaseVersion: 10, Content: content, Body: &pb.Body{Size: uint64(len(content)), Delta: delta}}
}

func TestEveryVersionFollowsFromTheBaseAndFromEachEarlierOne(t *testing.T) {
	made := 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		letters := []int{1, 2, 26}[seed%3]
		versions := []*pb.Entry{staged(text(random, random.IntN(6000), letters))}
		for range 20 {
			last := versions[len(versions)-1]
			content := last.Content
			for range random.IntN(4) {
				at := random.IntN(len(content) + 1)
				content = slices.Concat(content[:at], text(random, random.IntN(40), letters), content[min(len(content), at+random.IntN(80)):])
			}
			delta := Make(last, content)
			if delta == nil {
				break
			}
			next := rewritten(content, delta)
			if got, err := Apply(nil, versions[0].Content, delta); err != nil || !bytes.Equal(got, content) || Check(next.Body) != nil {
				t.Fatalf("seed %d: version %d does not follow from the base: %v", seed, len(versions), err)
			}
			for i, earlier := range versions {
				if got, err := Advance(earlier, delta); err != nil || !bytes.Equal(got, content) {
					t.Fatalf("seed %d: version %d does not follow from version %d: %v", seed, len(versions), i, err)
				}
			}
			versions, made = append(versions, next), made+1
		}
	}
	if made < 10_000 {
		t.Errorf("only %d rewrites made a delta", made)
	}
}

func TestRewritingOnePlaceDoesNotGrowTheDelta(t *testing.T) {
	rest := text(rand.New(rand.NewPCG(1, 0)), 2000, 26)
	file := staged(append([]byte("0\n"), rest...))
	for count := range 20_000 {
		content := append(fmt.Appendln(nil, count*7), rest...)
		if file = rewritten(content, Make(file, content)); len(file.Body.Delta) == 0 || len(file.Body.Delta) > 24 {
			t.Fatalf("rewrite %d has a delta of %d bytes", count, len(file.Body.Delta))
		}
	}
}

func TestWhatIsStaged(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	old := text(random, 9000, 26)
	for name, c := range map[string]struct {
		file    *pb.Entry
		content []byte
		delta   bool
	}{
		"the same bytes":    {staged(old), old, true},
		"three places":      {staged(old), slices.Concat(old[:10], text(random, 90, 26), old[10:4000], old[5000:8000], text(random, 200, 26), old[8100:]), true},
		"other bytes":       {staged(old), text(random, 9000, 26), false},
		"a long insertion":  {staged(old), slices.Concat(old, text(random, MaxSize, 26)), false},
		"a small remainder": {staged(old), old[:100], false},
		"an inline file":    {rewritten(old, nil), old, false},
		"a merged file":     {&pb.Entry{Content: old, Edits: 1, Body: staged(old).Body}, old, false},
		"no content":        {&pb.Entry{Body: staged(old).Body}, old, false},
	} {
		if got := Make(c.file, c.content) != nil; got != c.delta {
			t.Errorf("%s: a delta was made: %t", name, got)
		}
	}
}

// Logs and rows hold these bytes.
func TestTheEncodingIsFixed(t *testing.T) {
	if got := hex.EncodeToString(Make(staged([]byte("one two three")), []byte("one 2 three"))); got != "ac02020d0904030132" {
		t.Errorf("the delta is now %s", got)
	}
}

func FuzzDamagedDeltas(f *testing.F) {
	base := staged([]byte("one two three"))
	good := Make(base, []byte("one 2 three"))
	for i := range good {
		f.Add(good[:i])
		f.Add(slices.Concat(good[:i], []byte{0x7f}, good[i+1:]))
	}
	f.Fuzz(func(t *testing.T, delta []byte) {
		applied, failure := Apply(nil, base.Content, delta)
		if advanced, err := Advance(base, delta); err == nil && (failure != nil || !bytes.Equal(applied, advanced)) {
			t.Errorf("Apply gives %q, %v, and Advance gives %q", applied, failure, advanced)
		}
	})
}

func BenchmarkMake(b *testing.B) {
	random := rand.New(rand.NewPCG(3, 0))
	for _, size := range []int{2 << 10, 64 << 10} {
		file := staged(text(random, size, 16))
		for name, content := range map[string][]byte{"line": append([]byte("17\n"), file.Content[2:]...), "replaced": text(random, size, 16)} {
			b.Run(fmt.Sprint(name, "/", size), func(b *testing.B) {
				for b.Loop() {
					Make(file, content)
				}
			})
		}
	}
}
