package budget

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestATenantLeavesRoomForTheNext(t *testing.T) {
	p := New(64)
	for i, want := range []int{32, 16, 8, 4, 2, 1, 1, 0} {
		got := 0
		for p.TryTake(string(rune('a'+i)), 1) {
			got++
		}
		if got != want {
			t.Errorf("tenant %d took %d, not %d", i, got, want)
		}
	}
}

func TestWhatIsLargerThanThePoolGoesAlone(t *testing.T) {
	p := New(64)
	if !p.TryTake("red", 100) || p.TryTake("blue", 1) {
		t.Error("it was refused, or shared the pool")
	}
}

func TestWaitersGoInOrderAndOneThatGivesUpTakesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, got := New(64), make(chan int64, 3)
		p.Force("red", 30)
		for _, bytes := range []int64{5, 20, 1} {
			go func() {
				patience := time.Hour
				if bytes == 5 {
					patience = time.Second
				}
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				if p.Take(ctx, "red", bytes) {
					got <- bytes
				}
			}()
			synctest.Wait()
		}
		if time.Sleep(time.Minute); len(got) > 0 || !p.TryTake("blue", 1) {
			t.Fatal("a call overtook its tenant's, or waited behind another's")
		}
		p.Give("red", 30)
		if granted := <-got + <-got; granted != 21 || p.free != 64-22 {
			t.Errorf("%d were granted, and %d are free", granted, p.free)
		}
	})
}
