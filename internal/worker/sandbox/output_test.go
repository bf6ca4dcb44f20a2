package sandbox

import (
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

func TestCatchingUpTakesAllThatThePipeHoldsAndDoesNotWait(t *testing.T) {
	var ends [2]int
	if err := syscall.Pipe2(ends[:], syscall.O_NONBLOCK|syscall.O_CLOEXEC); err != nil {
		t.Fatal(err)
	}
	writer := os.NewFile(uintptr(ends[1]), "pipe")
	defer writer.Close()
	var got strings.Builder
	output, want := &output{to: &got}, strings.Repeat("x", 4000)
	if err := output.pipe.Watch(ends[0], func() {}); err != nil { // so only catchUp copies
		t.Fatal(err)
	}
	defer output.close()
	if _, err := writer.WriteString(want); err != nil {
		t.Fatal(err)
	}
	output.catchUp()
	output.catchUp()
	if got.String() != want {
		t.Fatalf("it passed on %d of %d bytes", got.Len(), len(want))
	}
}

func TestATenantsFloodsShareOnePace(t *testing.T) {
	const turns = 50
	var floods sync.WaitGroup
	start := time.Now()
	for range turns * floodsAtOnce {
		floods.Go(func() { restInFlood(t.Name()) })
	}
	floods.Wait()
	if took := time.Since(start); took < turns*floodRest {
		t.Fatalf("%d pipes were each read within %v", turns*floodsAtOnce, took)
	}
}
