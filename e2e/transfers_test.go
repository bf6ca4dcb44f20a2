package e2e

import (
	"bytes"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

// executing waits until a gateway other than the one named has the only live run, and returns it.
func (c *cluster) executing(gateways []nodeStatus, not string) (found nodeStatus) {
	eventually(c.t, "a gateway executes the import", func() bool {
		live := decode[struct{ Live []struct{ Worker string } }](c.t, c.ok("runs", "--json")).Live
		at := slices.IndexFunc(gateways, func(g nodeStatus) bool { return len(live) == 1 && live[0].Worker == g.Name })
		if at >= 0 {
			found = gateways[at]
		}
		return at >= 0 && found.Name != not
	})
	return found
}

func TestAnImportWithAnIDAndAnExportOutliveTheirGateways(t *testing.T) {
	c := up(t, "--sequencers", "1", "--stores", "1", "--gateways", "3", "--workers", "1")
	gateways := c.withRole("gateway")
	at := c.goClient(gateways...)
	const files = 48
	content := func(path string) []byte { return bytes.Repeat([]byte(path), 1<<18) }

	var struck []nodeStatus
	signals := []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP}
	result, err := at.Import(t.Context(), &api.ImportHeader{Id: "load"}, func(yield func(client.File, error) bool) {
		// Each try sends a file of its own, and only the last one's may land.
		if !yield(client.File{Path: fmt.Sprint("try", len(struck))}, nil) {
			return
		}
		for i := range files {
			if i == files-1 && len(struck) < len(signals) {
				previous := append([]nodeStatus{{}}, struck...)[len(struck)]
				victim := c.executing(gateways, previous.Name)
				c.signal(signals[len(struck)], victim)
				struck = append(struck, victim)
			}
			if path := fmt.Sprint("d/", i); !yield(client.File{Path: path, Data: content(path)}, nil) {
				return
			}
		}
	})
	c.must(err)
	c.signal(syscall.SIGCONT, struck[1:]...)
	if r := result.Receipt; r.Id != "load" || r.Outcome != api.Committed || r.LostWorker != struck[1].Name {
		t.Fatalf("the import ended as %v", r)
	}
	c.prints("d/\ntry2\n", "ls")

	exported := 0
	_, err = at.Walk(t.Context(), &api.ExportRequest{Path: "d"}, func(path string, file *api.File) error {
		if exported == 0 {
			c.ok("node", "start", struck[0].Name)
			c.put("d/later", "")
			c.kill(slices.DeleteFunc(gateways, func(g nodeStatus) bool { return g.Name == struck[0].Name })...)
		}
		exported++
		if !bytes.Equal(file.Data, content(path)) {
			t.Errorf("%s has the wrong content", path)
		}
		return nil
	})
	if err != nil || exported != files {
		t.Fatalf("the export gave %d files, and the error %v", exported, err)
	}
	c.ok("verify")
}
