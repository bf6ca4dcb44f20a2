package goruntime

import (
	"context"
	"errors"
	"runtime"
	"testing"
	"time"
)

func TestOnlyWorkThatKeepsTooMuchIsGivenUp(t *testing.T) {
	for _, keeps := range []bool{true, false} {
		runtime.GC()
		err := UnlessCrowded(t.Context(), readHeap().live+32<<20, func(ctx context.Context) error {
			var held [][]byte
			for range 256 {
				if held = append(held, make([]byte, 1<<20)); !keeps {
					held = nil
				}
				runtime.GC()
			}
			defer runtime.KeepAlive(held)
			if keeps {
				select {
				case <-ctx.Done():
				case <-time.After(time.Minute):
				}
			}
			return ctx.Err()
		})
		if errors.Is(err, ErrCrowded) != keeps {
			t.Errorf("keeping is %v, and the error %v", keeps, err)
		}
	}
}
