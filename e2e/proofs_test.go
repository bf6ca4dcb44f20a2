package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// A commit waits while its body is on two stores. One sets its data aside and heals, and then the other loses its disk.
func TestAStoreThatSetItsDataAsideNoLongerVouchesForIt(t *testing.T) {
	c := up(t, "--workers", "1", "--gateways", "1")
	c.ok("tenant", "set", "red")
	c.sh("echo first > first")
	data := filepath.Join(c.dir, "data")
	c.ok("node", "stop", "store-3")
	c.ok("run", "--detach", "--tenant", "red", "--id", "victim", "--", "sh", "-c", "sleep 5; head -c 200000 /dev/urandom > victim")
	c.ok("tenant", "pause", "red")
	eventually(t, "the body is staged", func() bool {
		return !slices.ContainsFunc([]string{"store-1", "store-2"}, func(store string) bool {
			segments, _ := filepath.Glob(filepath.Join(data, store, "store", "bodies", "*"))
			return !slices.ContainsFunc(segments, func(path string) bool { return succeeds(os.Stat(path))(t).Size() > 200000 })
		})
	})
	c.ok("node", "start", "store-3")

	eventually(t, "store-1 sets its data aside", func() bool {
		// Tables that have been read are in the cache, so the damage must reach a new one.
		pattern := filepath.Join(data, "store-1", "store", "rows", "*.sst")
		c.sh("date +%N > newest")
		before, _ := filepath.Glob(pattern)
		tables := before
		eventually(t, "store-1 writes a table", func() bool {
			tables, _ = filepath.Glob(pattern)
			return !slices.Equal(tables, before)
		})
		time.Sleep(100 * time.Millisecond)
		for _, path := range tables {
			if table, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
				succeeds(table.WriteAt([]byte("XXXXXXXX"), 8))(t)
				c.must(table.Close())
			}
		}
		c.try("verify")
		time.Sleep(time.Second)
		return strings.Contains(string(succeeds(os.ReadFile(filepath.Join(c.dir, "logs", "store-1.log")))(t)), "setting damaged data aside")
	})
	eventually(t, "store-1 is rebuilt", func() bool {
		aside, _ := filepath.Glob(filepath.Join(data, "store-1", "damaged-*"))
		return len(aside) == 0 && c.try("verify").code == 0
	})

	c.ok("node", "stop", "store-2")
	c.must(os.RemoveAll(filepath.Join(data, "store-2", "store")))
	c.ok("tenant", "resume", "red")
	if receipt := c.receipt("victim"); receipt.Version == 0 || len(c.ok("cat", "victim")) != 200000 {
		t.Fatalf("got %v", receipt)
	}
}
