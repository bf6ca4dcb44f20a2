package memorypool_test

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/memorypool"
)

func TestOneTenantsGreedFailsOnlyItself(t *testing.T) {
	pool := memorypool.NewPool(100)
	greedy, modest := pool.For("greedy"), pool.For("modest")
	for _, step := range []struct {
		share   memorypool.Share
		bytes   int64
		granted bool
	}{{greedy, 101, false}, {greedy, 100, true}, {greedy, 1, false}, {modest, 50, true}, {modest, 1, false}} {
		if err := step.share.Take(step.bytes); (err == nil) != step.granted || err != nil && !errors.Is(err, syscall.ENOMEM) {
			t.Fatalf("%+v gave %v", step, err)
		}
	}
	greedy.Give(100)
	if err := modest.Take(50); err != nil || pool.Used() != 100 {
		t.Fatalf("alone, a tenant got %v with %d in use", err, pool.Used())
	}
}

func TestWorkWaitsForRoomAndIsRefusedIfItCouldNeverFit(t *testing.T) {
	pool := memorypool.NewPool(100)
	done, err := pool.For("red").Work(t.Context(), 40)
	if err != nil {
		t.Fatal(err)
	}
	brief, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if _, err := pool.For("blue").Work(brief, 40); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("beside other work: %v", err)
	}
	done()
	if done, err = pool.For("blue").Work(t.Context(), 100); err != nil {
		t.Fatalf("alone: %v", err)
	}
	done()
	pool.Resize(50)
	if _, err := pool.For("blue").Work(t.Context(), 100); !errors.Is(err, syscall.ENOMEM) {
		t.Errorf("in a smaller pool: %v", err)
	}
}
