package e2e

import (
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

// Between each comparison and its commit, a rival rewrites a file that the import has not lost before.
func TestAnImportLandsBesideWritersOfItsFiles(t *testing.T) {
	c := up(t, "--workers", "1")
	cluster, tries := c.library(), 0
	result, err := cluster.ImportPlanned(t.Context(), client.ImportOptions{Prefix: "d"}, func() (*api.ImportHeader, iter.Seq2[client.File, error], error) {
		base, err := cluster.Head(t.Context())
		tries++
		rival := fmt.Sprint("rival-", tries)
		c.ok("run", "--detach", "--id", rival, "--", "sh", "-c", fmt.Sprint("mkdir -p d; echo rival >> d/", tries))
		for c.try("receipt", rival).code != 0 && !strings.Contains(c.ok("reservations"), rival) {
			continue
		}
		c.put("elsewhere", rival) // which never waits
		return &api.ImportHeader{Base: &base}, func(yield func(client.File, error) bool) {
			for i := 1; i <= 6 && yield(client.File{Path: fmt.Sprint("d/", i), Data: []byte("imported\n")}, nil); i++ {
				continue
			}
		}, err
	})
	if err != nil || result.Receipt.Outcome != api.Committed || tries != 4 {
		t.Fatalf("after %d tries: %v, %v", tries, result, err)
	}
	c.receipt("rival-4")
	c.prints("imported\n", "cat", "d/1")
	c.prints("imported\nrival\n", "cat", "d/4")
}

func TestAnImportThatFailsWhileItReservesLetsGo(t *testing.T) {
	c := up(t, "--workers", "1")
	cluster, tries, unreadable := c.library(), 0, errors.New("unreadable")
	_, err := cluster.ImportPlanned(t.Context(), client.ImportOptions{}, func() (*api.ImportHeader, iter.Seq2[client.File, error], error) {
		if tries++; tries > 1 {
			contains(t, c.ok("reservations"), "hot")
			return nil, nil, unreadable
		}
		base, err := cluster.Head(t.Context())
		c.put("hot", "rival")
		return &api.ImportHeader{Base: &base}, func(yield func(client.File, error) bool) { yield(client.File{Path: "hot"}, nil) }, err
	})
	if !errors.Is(err, unreadable) {
		t.Fatal(err)
	}
	c.put("hot", "later")
	c.prints("later", "cat", "hot")
}

// The rival's reservation holds back the import's commit, so the rival always lands during the import.
func TestAFolderImportLeavesTheCommitThatItLostTo(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("hot", "first\n")
	dir := t.TempDir()
	c.must(os.WriteFile(filepath.Join(dir, "hot"), []byte("imported\n"), 0o644))
	rival := c.open("--reserve", "hot")
	c.ok("branch", "exec", rival.id, "--", "sh", "-c", "echo rival > hot; touch $(seq -f new%g 150)")
	imported := make(chan result, 1)
	go func() { imported <- c.try("import", dir, "--delete") }()
	for len(imported) == 0 && !strings.Contains(c.ok("reservations"), "parked") {
		continue
	}
	c.ok("branch", "commit", rival.id)
	lost := <-imported
	contains(t, lost.stderr, fmt.Sprintf("lost hot to run %s (version %d)", rival.id, c.receipt(rival.id).Version))
	for i := 1; i <= 150; i++ {
		contains(t, lost.stderr, fmt.Sprintf("lost new%d ", i))
	}
	c.prints("rival\n", "cat", "hot")
	c.prints("", "cat", "new150")
}
