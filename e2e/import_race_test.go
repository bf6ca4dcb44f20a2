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
	go func() { imported <- c.try("import", dir, "--delete", "--overwrite") }()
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

// Each rival lands between the client's comparison and the import's acceptance, which the ledger does not validate.
func TestAnImportMeetsWhatLandedBeforeItsFork(t *testing.T) {
	c := upSmall(t)
	c.sh("mkdir d; echo > d/old")
	policy := filepath.Join(writeFiles(t, "policy", "[[merge]]\npath = 'x'\nrule = 'lines'\n"), "policy")
	for lost, race := range map[string]struct {
		rival  []string
		header *api.ImportHeader
		files  []client.File
	}{
		"d/new":            {[]string{"run", "--", "touch", "d/new"}, &api.ImportHeader{}, []client.File{{Path: "d/old", Delete: true}, {Path: "d"}}},
		"e":                {[]string{"run", "--", "touch", "e"}, &api.ImportHeader{}, []client.File{{Path: "e/f"}}},
		"package.json":     {[]string{"run", "--", "touch", "package.json"}, &api.ImportHeader{ProjectDirs: []string{""}}, nil},
		"the merge policy": {[]string{"policy", "set", policy}, &api.ImportHeader{ContextReads: []string{"git-import/"}}, nil},
	} {
		base, err := c.library().Head(t.Context())
		c.must(err)
		race.header.Base = &base
		c.ok(race.rival...)
		result, err := c.library().Import(t.Context(), race.header, func(yield func(client.File, error) bool) {
			for i := 0; i < len(race.files) && yield(race.files[i], nil); i++ {
				continue
			}
		})
		if conflicts := result.GetReceipt().GetConflicts(); err != nil || len(conflicts) != 1 || conflicts[0].Path != lost {
			t.Errorf("an import that should lose %s: %v, %v", lost, result, err)
		}
	}
}

// A checked import runs on a worker, so the run with which it reserved ends unused.
func TestACheckedImportThatTriesAgainLosesNoWorker(t *testing.T) {
	c := upSmall(t)
	c.ok("tenant", "set", "red", "--required-check", "true")
	cluster, tries := c.library(), 0
	result, err := cluster.ImportPlanned(t.Context(), client.ImportOptions{Tenant: "red"}, func() (*api.ImportHeader, iter.Seq2[client.File, error], error) {
		base, err := cluster.Head(t.Context())
		if tries++; tries == 1 {
			c.put("hot", "rival")
		}
		return &api.ImportHeader{Tenant: "red", Base: &base}, func(yield func(client.File, error) bool) { yield(client.File{Path: "hot"}, nil) }, err
	})
	if err != nil || result.Receipt.Outcome != api.Committed || tries != 2 {
		t.Fatalf("after %d tries: %v, %v", tries, result, err)
	}
	if runs := c.ok("runs", "--json"); strings.Contains(runs, api.ReasonWorkerLost) || !strings.Contains(runs, `"closed"`) {
		t.Errorf("the runs ended as %s", runs)
	}
}
