package logfeed

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestTurnsGoToTheHindmostAndTheForemost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewCatchUp(&Recent{}, 1, 0)
		if err := c.Begin(t.Context(), 1); err != nil {
			t.Fatal(err)
		}
		gone, leave := context.WithCancel(t.Context())
		turns := make(chan uint64, 9)
		for from, ctx := range map[uint64]context.Context{10: gone, 20: t.Context(), 30: t.Context(), 40: t.Context(), 50: t.Context()} {
			go func() {
				if c.Begin(ctx, from) == nil {
					turns <- from
				}
			}()
		}
		synctest.Wait()
		leave()
		var order []uint64
		for range 4 {
			if synctest.Wait(); len(turns) > 0 {
				t.Fatal("there is one turn, and", <-turns, "got another")
			}
			c.End()
			order = append(order, <-turns)
		}
		if !slices.Equal(order, []uint64{20, 50, 30, 40}) {
			t.Error("the order is", order)
		}
	})
}

func TestTheLogStaysParsedOnlyWhileStoresCatchUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, entries = 1 << 20, 2 * usualBytes >> 20
		var recent Recent
		encoded, _ := (&pb.Batch{Records: []*pb.Record{{Kind: &pb.Record_Accepted{Accepted: &pb.Accepted{Run: string(make([]byte, size))}}}}}).MarshalVT()
		kept := func() (count int) {
			for index := uint64(entries); index > 0; index-- {
				count += len(recent.CutKnown(Set{true, false}, index, index, 0))
			}
			return count
		}
		readAll := func() {
			for index := range uint64(entries) {
				if _, err := recent.Cut(Set{true, false}, index+1, encoded); err != nil {
					t.Fatal(err)
				}
			}
		}
		if readAll(); kept() < CatchUpBytes/size || kept() > usualBytes/size {
			t.Error("with no store behind, it keeps", kept(), "MiB")
		}
		c := NewCatchUp(&recent, 1, 4*entries*size)
		if err := c.Begin(t.Context(), 1); err != nil {
			t.Fatal(err)
		}
		readAll()
		if c.End(); kept() != entries {
			t.Error("while a store catches up, it keeps", kept(), "MiB")
		}
		if cuts := recent.CutKnown(Set{true, true}, 3, entries, 5*int64(len(encoded))); len(cuts) != 5 || !slices.Equal(cuts[4], encoded) {
			t.Error("a reply with room for 5 whole batches has", len(cuts))
		}
		if time.Sleep(2 * keepFor); kept() > usualBytes/size {
			t.Error("afterwards, it keeps", kept(), "MiB")
		}
	})
}
