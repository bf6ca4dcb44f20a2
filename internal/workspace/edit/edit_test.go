package edit

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func put(offset, remove uint64, insert string, options ...func(*pb.Splice)) *pb.Splice {
	s := &pb.Splice{Offset: offset, Remove: remove, Insert: []byte(insert), Order: []byte(insert)}
	for _, option := range options {
		option(s)
	}
	return s
}

func exclusive(s *pb.Splice) { s.Exclusive = true }
func unordered(s *pb.Splice) { s.Order = nil }
func fact(s *pb.Splice)      { s.Fact = true }
func atEnd(s *pb.Splice)     { s.AtEnd = true }

func reads(name string) func(*pb.Splice) {
	return func(s *pb.Splice) { s.Reads = append(s.Reads, name) }
}

func entry(name string) func(*pb.Splice) {
	return func(s *pb.Splice) { s.Reads, s.Writes = append(s.Reads, name), append(s.Writes, name) }
}

func TestEditsOfOneBase(t *testing.T) {
	type edits = [][]*pb.Splice
	for name, test := range map[string]struct {
		edits edits
		want  string
	}{
		"apart":                      {edits{{put(0, 1, "AA")}, {put(4, 1, "")}}, "AAbcd"},
		"adjoining":                  {edits{{put(1, 1, "B")}, {put(2, 1, "C")}, {put(2, 0, "-")}}, "aB-Cde"},
		"adjoining an exclusive":     {edits{{put(1, 1, "B", exclusive)}, {put(2, 1, "C")}}, "version 2 changed the same part of the file"},
		"overlapping":                {edits{{put(1, 2, "")}, {put(2, 2, "")}}, "version 2 changed the same part of the file"},
		"inside a removal":           {edits{{put(1, 2, "")}, {put(2, 0, "x")}}, "version 2 changed the same part of the file"},
		"around an insertion":        {edits{{put(2, 0, "x")}, {put(1, 2, "")}}, "version 2 changed the same part of the file"},
		"sorted by order":            {edits{{put(1, 0, "2")}, {put(1, 0, "1"), put(1, 0, "4")}, {put(1, 0, "3")}}, "a1234bcde"},
		"sorted across a removal":    {edits{{put(1, 1, "")}, {put(2, 0, "2")}, {put(1, 0, "1")}}, "a12cde"},
		"equal orders":               {edits{{put(1, 0, "2", unordered)}, {put(1, 0, "1", unordered)}}, "a21bcde"},
		"appends":                    {edits{{put(5, 0, "2", atEnd)}, {put(5, 0, "1", atEnd)}, {put(5, 0, "1", atEnd)}}, "abcde211"},
		"a splice after an append":   {edits{{put(5, 0, "2", atEnd)}, {put(0, 1, "")}}, "version 2 changed the same part of the file"},
		"a stale read":               {edits{{put(0, 1, "A", entry("a"))}, {put(4, 0, "", reads("a"))}}, "version 2 changed a"},
		"equal counts":               {edits{{put(0, 1, "6", entry("a"))}, {put(0, 1, "6", entry("a"))}}, "version 2 changed a"},
		"equal facts":                {edits{{put(0, 1, "A", entry("a"), fact)}, {put(0, 1, "A", entry("a"), fact), put(4, 1, "E", reads("a"))}}, "AbcdE"},
		"different facts":            {edits{{put(0, 1, "A", entry("a"), fact)}, {put(0, 1, "B", entry("a"), fact)}}, "version 2 changed a"},
		"removals of other bytes":    {edits{{put(0, 1, "", entry("a"), fact)}, {put(3, 1, "", entry("a"), fact)}}, "version 2 changed a"},
		"a removal against the move": {edits{{put(0, 1, "", entry("a"), fact)}, {put(0, 1, "", entry("a"), fact), put(5, 0, "a", entry("a"), fact)}}, "version 2 changed a"},
	} {
		t.Run(name, func(t *testing.T) {
			var history History
			content, got := rope.New([]byte("abcde")), ""
			for i, splices := range test.edits {
				rebased, err := history.Rebase(&pb.Edit{BaseVersion: 1, BaseSize: 5, Splices: splices})
				if err != nil {
					got = err.Error()
					break
				}
				history.Add(uint64(i+2), rebased)
				if content, err = Apply(content, rebased); err != nil {
					t.Fatal(err)
				}
				got = string(content.Bytes())
			}
			if got != test.want {
				t.Errorf("got %q, want %q", got, test.want)
			}
		})
	}
}

func TestAFactThatWasUndoneConflicts(t *testing.T) {
	var history History
	set := &pb.Edit{BaseVersion: 1, BaseSize: 5, Splices: []*pb.Splice{put(0, 1, "A", entry("a"), fact)}}
	history.Add(2, set)
	history.Add(3, &pb.Edit{BaseVersion: 2, BaseSize: 5, Splices: []*pb.Splice{put(0, 1, "a", entry("a"), fact)}})
	if _, err := history.Rebase(set); err == nil || err.Error() != "version 3 changed a" {
		t.Errorf("got %v", err)
	}
}

func TestBadEditsAreRefused(t *testing.T) {
	for name, splices := range map[string][]*pb.Splice{
		"missing":       {nil},
		"past the end":  {put(4, 2, "")},
		"wrapping":      {put(2, 1<<64-1, "")},
		"out of order":  {put(3, 1, ""), put(1, 1, "")},
		"overlapping":   {put(1, 2, ""), put(2, 1, "")},
		"append + more": {put(1, 1, ""), put(5, 0, "x", atEnd)},
	} {
		if err := Validate(&pb.Edit{BaseSize: 5, Splices: splices}); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if err := Validate(Append(1, 5, make([]byte, limits.EditSize))); !errors.Is(err, limits.ErrExceeded) {
		t.Errorf("a huge edit: got %v", err)
	}
	var history History
	history.Add(2, Append(1, limits.FileSize-1, []byte("x")))
	if _, err := history.Rebase(Append(1, limits.FileSize-1, []byte("x"))); !errors.Is(err, limits.ErrExceeded) {
		t.Errorf("two appends that fit only alone: got %v", err)
	}
	if _, err := history.Rebase(&pb.Edit{BaseVersion: 2, BaseSize: 7}); !errors.Is(err, ErrInvalid) {
		t.Errorf("a wrong base size: got %v", err)
	}
}

// TestOffsetsFollowTheirBytes numbers every byte of a file. Wherever a splice is carried, through whatever blocks,
// forgetting and snapshots, it must remove the bytes that it was aimed at, and conflict only if they are not all there.
func TestOffsetsFollowTheirBytes(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	file := make([]int32, 30_000)
	for i := range file {
		file[i] = int32(i)
	}
	next := int32(len(file))
	type aimed struct {
		edit  *pb.Edit
		bytes []int32
	}
	const steps, oldest = 20_000, 9000
	due := map[int][]aimed{}
	history, version, versions, merged := &History{}, uint64(1), []uint64{}, 0
	for step := range steps {
		offset, remove := random.IntN(len(file)-4), 1+random.IntN(3)
		delay := random.IntN([]int{1, 50, oldest}[step%3])
		due[step+delay] = append(due[step+delay], aimed{
			&pb.Edit{BaseVersion: version, BaseSize: uint64(len(file)), Splices: []*pb.Splice{put(uint64(offset), uint64(remove), "xxxx"[:1+random.IntN(3)], entry(fmt.Sprint(step)))}},
			slices.Clone(file[offset : offset+remove]),
		})
		versions = append(versions, version)
		for _, a := range due[step] {
			at := slices.Index(file, a.bytes[0])
			intact := at >= 0 && slices.Equal(file[at:min(len(file), at+len(a.bytes))], a.bytes)
			rebased, err := history.Rebase(a.edit)
			if intact != (err == nil) || (intact && rebased.Splices[0].Offset != uint64(at)) {
				t.Fatalf("step %d: the bytes are at %d (intact: %v), and Rebase gave %v, %v", step, at, intact, rebased, err)
			}
			if intact {
				var inserted []int32
				for range rebased.Splices[0].Insert {
					inserted, next = append(inserted, next), next+1
				}
				file, version, merged = slices.Replace(file, at, at+len(a.bytes), inserted...), version+2, merged+1
				history.Add(version, rebased)
			}
		}
		if step > oldest && step%1000 == 0 {
			history.ForgetBelow(versions[step-oldest])
		}
		if step == 12_345 {
			var err error
			if history, err = Restore(history.Snapshot().Encode()); err != nil {
				t.Fatal(err)
			}
		}
	}
	if merged < steps/2 || history.Len() > oldest+1000 || len(history.writers) != history.Len() {
		t.Errorf("%d merged, and %d edits with %d names are remembered", merged, history.Len(), len(history.writers))
	}
	if _, err := history.Rebase(&pb.Edit{BaseVersion: 1, BaseSize: 30_000}); err == nil {
		t.Error("an edit whose base is forgotten was accepted")
	}
}

// TestBlocksGiveTheSameAnswers crowds insertions of a few orders, and rare removals, into a few places.
func TestBlocksGiveTheSameAnswers(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	var history History
	sizes := []uint64{4}
	for range 2000 {
		base := max(0, len(sizes)-1-random.IntN(700))
		s := put(sizes[base]-random.Uint64N(4), 0, "aaaaaaaaaaaaaaab"[random.IntN(16):][:1])
		if s.Exclusive = random.IntN(300) == 0; random.IntN(50) == 0 && s.Offset < sizes[base] {
			s.Remove = 1
		}
		want, fits := int64(s.Offset), true
		for _, r := range history.records[base:] {
			shift, passes := shiftOver(r.Splices, want, s)
			want, fits = want+shift, fits && passes
		}
		rebased, err := history.Rebase(&pb.Edit{BaseVersion: uint64(base), BaseSize: sizes[base], Splices: []*pb.Splice{s}})
		if fits != (err == nil) || (fits && rebased.Splices[0].Offset != uint64(want)) {
			t.Fatalf("got %v, %v, and one edit at a time gives %d, %v", rebased, err, want, fits)
		}
		if fits {
			history.Add(uint64(len(sizes)), rebased)
			sizes = append(sizes, Size(rebased))
		}
	}
}

func FuzzRebase(f *testing.F) {
	for _, splices := range [][]*pb.Splice{{put(1, 0, "z"), put(1, 0, "a")}, {put(1, 0, "m", entry("m"), fact), put(2, 2, "")}} {
		encoded, _ := (&pb.Edit{Splices: splices}).MarshalVT()
		f.Add(encoded, encoded, encoded)
	}
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		var history History
		content := rope.New([]byte("abcdefgh"))
		for i, encoded := range [][]byte{first, second, third} {
			e := &pb.Edit{}
			err := e.UnmarshalVT(encoded)
			if e.BaseVersion, e.BaseSize = 1, 8; err != nil || Validate(e) != nil {
				continue
			}
			if e, err = history.Rebase(e); err != nil {
				continue
			}
			history.Add(uint64(i+2), e)
			if content, err = Apply(content, e); err != nil {
				t.Fatalf("a rebased edit does not apply: %v", err)
			}
		}
	})
}

// BenchmarkRebase commits one edit that is 10,000 others behind.
func BenchmarkRebase(b *testing.B) {
	const behind, size = 10_000, 1 << 20
	random := rand.New(rand.NewPCG(1, 1))
	for _, test := range []struct {
		name   string
		splice func(n uint64) *pb.Splice
	}{
		{"append", func(uint64) *pb.Splice { return put(0, 0, "x", atEnd) }},
		{"scattered", func(n uint64) *pb.Splice { return put(random.Uint64N(size), 0, "x", entry(fmt.Sprint(n))) }},
		{"one place", func(n uint64) *pb.Splice { return put(100+max(n, behind)-behind, 0, "x") }},
	} {
		b.Run(test.name, func(b *testing.B) {
			var history History
			var count uint64
			commit := func() {
				base := max(count, behind) - behind
				rebased, err := history.Rebase(&pb.Edit{BaseVersion: base, BaseSize: size + base, Splices: []*pb.Splice{test.splice(count)}})
				if err != nil {
					b.Fatal(err)
				}
				count++
				history.Add(count, rebased)
				history.ForgetBelow(base)
			}
			for range 2 * behind {
				commit()
			}
			for b.Loop() {
				commit()
			}
		})
	}
}
