package chaos

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/identity"
)

func TestASyncWaitsWhileItsGateIsClosed(t *testing.T) {
	gates := syncGates{}
	defer gates.close()
	if err := gates.add([]identity.Member{{Name: "store"}}); err != nil {
		t.Fatal(err)
	}
	gates["store"].closed.Lock()
	file := filepath.Join(t.TempDir(), "file")
	writer := exec.CommandContext(t.Context(), "dd", "if=/dev/zero", "of="+file, "count=1", "conv=fsync")
	if err := gates.start("store", writer); err != nil {
		t.Fatal(err)
	}
	exited := make(chan error, 1)
	go func() { exited <- writer.Wait() }()
	for looksSinceWrite := 0; looksSinceWrite < 20; {
		select {
		case err := <-exited:
			t.Fatalf("the writer passed the closed gate, and ended with %v", err)
		case <-time.After(10 * time.Millisecond):
		}
		if written, _ := os.ReadFile(file); len(written) > 0 {
			looksSinceWrite++
		}
	}
	gates["store"].closed.Unlock()
	if err := <-exited; err != nil {
		t.Errorf("the sync failed once the gate was open: %v", err)
	}
}
