package tasks

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestEachWaitsForAllAndReturnsTheEarliestError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r Runtime
		start, errs := r.Now(), []error{nil, errors.New("late"), errors.New("early")}
		err := r.Each(len(errs), func(i int) error {
			r.Sleep(t.Context(), time.Duration(len(errs)-i)*time.Second)
			return errs[i]
		})
		if !errors.Is(err, errs[2]) || r.Since(start) != 3*time.Second {
			t.Errorf("got %v after %v", err, r.Since(start))
		}
	})
}

func TestWaitSaysWhatEndedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r Runtime
		other, stop := r.WithTimeout(t.Context(), time.Minute)
		defer stop()
		ctx, cancel := r.WithBoth(context.Background(), other)
		defer cancel()
		timer, second := r.NewTimer(time.Second), make(chan struct{}, 1)
		second <- struct{}{}
		for _, want := range []Wakeup{Second, TimedOut, Cancelled} {
			if got := r.Wait(ctx, &timer, nil, second); got != want {
				t.Errorf("got %d, want %d", got, want)
			}
		}
	})
}
