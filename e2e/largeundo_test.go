package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// longNames is how many of longName's paths pass the limit on one commit's size.
const longNames = limits.LoggedBytes/3000 + 100

func longName(dir string, n int) string {
	return dir + strings.Repeat("/"+strings.Repeat("n", 249), 12) + fmt.Sprint("/", n)
}

// importFiles imports some files, and then longNames of them under a directory.
func (c *cluster) importFiles(id, tenant, dir, text string, first ...client.File) {
	c.t.Helper()
	result, err := c.client(nil).Import(c.t.Context(), &api.ImportHeader{Id: id, Tenant: tenant}, func(yield func(client.File, error) bool) {
		for n := range longNames {
			first = append(first, client.File{Path: longName(dir, n), Data: []byte(text)})
		}
		for _, file := range first {
			if !yield(file, nil) {
				return
			}
		}
	})
	if err != nil || result.Receipt.Outcome != api.Committed {
		c.t.Fatal(result, err)
	}
}

func TestALargeRevertLandsAmongRivals(t *testing.T) {
	c := upSmall(t)
	c.put("NEWS", "old\n")
	c.setPolicy("[[merge]]\npath = '*'\nrule = 'append'\n")
	c.importFiles("old", "", "d", "old\n")
	c.importFiles("big", "", "d", "old\nbad\n", client.File{Path: "NEWS", Data: []byte("old\nbad\n")})
	done := make(chan result)
	go func() { done <- c.try("revert", "big") }()
	// One file is among the first that the revert takes, and the others among the last.
	operator, added := c.client(nil), map[string]int{}
	for n := 0; done != nil; n++ {
		path := []string{"NEWS", longName("d", longNames-1-n%100)}[n%2]
		result, err := operator.Run(t.Context(), &api.RunSpec{Effects: []*api.Effect{{Kind: api.Effect_KIND_APPEND, Key: path, Value: []byte("rival\n")}}})
		if added[path]++; err != nil || result.Receipt.Outcome != api.Committed {
			t.Error(result, err)
		}
		select {
		case got := <-done:
			if done = nil; got.code != 0 {
				t.Fatalf("%.500v", got)
			}
			t.Logf("%.200s", got.stdout+got.stderr)
		default:
		}
	}
	added[longName("d", longNames/2)], added[longName("d", longNames-200)] = 0, 0
	for path, count := range added {
		c.prints("old\n"+strings.Repeat("rival\n", count), "cat", path)
	}
	c.ok("verify")
}

func TestALargeRevertPassesACheckAndSwapsDirectories(t *testing.T) {
	c := upSmall(t)
	c.ok("tenant", "set", "red")
	c.put("swap", "a file\n")
	c.importFiles("big", "red", "swap", "", client.File{Path: "swap", Delete: true})
	c.ok("tenant", "set", "red", "--required-check", "sh -c 'echo files: $(find . -type f | wc -l)'")
	red := c.as("red")
	contains(t, red.ok("revert", "big", "--id", "undo")+c.ok("logs", "undo"), "files: 1\n")
	c.prints("a file\n", "cat", "swap")
	contains(t, red.ok("revert", "undo", "--id", "redo")+c.ok("logs", "redo"), fmt.Sprintln("files:", longNames))
	c.prints("", "cat", longName("swap", longNames-1))
	c.ok("revert", "redo")
	c.prints("a file\n", "cat", "swap")
	c.ok("verify")
}

func TestRevertingTheRemovalOfMoreValuesThanOneCommitHolds(t *testing.T) {
	const values = limits.LoggedBytes/limits.ValueSize + 2
	c, value := upSmall(t), strings.Repeat("v", limits.ValueSize)
	for n := range values {
		put := &api.Effect{Kind: api.Effect_KIND_CONTEXT_PUT, Key: fmt.Sprint("k/", n), Value: []byte(value)}
		succeeds(c.client(nil).Run(t.Context(), &api.RunSpec{Effects: []*api.Effect{put}}))(t)
	}
	before := c.ok("context", "list")
	c.sh(fmt.Sprintf("for n in $(seq 0 %d); do branchyard context delete k/$n; done", values-1), "--id", "purge")
	c.ok("revert", "purge", "--id", "undo")
	c.aborts(api.ReasonAlreadyDone, "revert", "purge")
	if c.ok("context", "list") != before || strings.TrimSpace(c.ok("context", "get", "k/17")) != value {
		t.Fatal("the values did not come back")
	}
	c.ok("revert", "undo")
	c.prints("", "context", "list")
	c.ok("verify")
}
