package e2e

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

func TestAWriteReplacesTheFileThatItsPathLeadsTo(t *testing.T) {
	c := up(t, oneOfEach...)
	c.put("deep/er/stays", "0", "deep/file", "old", "only/this", "old", ".gitignore", "*.log\n", "kept.log", "old")
	c.sh("ln -s deep/er short; ln -s ../file deep/er/up; ln -s short/up chain; ln -s new/file dangling; ln -s loop loop; ln -s /tmp/x out")
	b := c.open()
	write := func(path string, content io.Reader) error {
		return c.client(nil).Branch(b.id).Write(t.Context(), path, content)
	}
	for _, path := range []string{"chain", "dangling", "kept.log"} {
		if err := write(path, strings.NewReader(path)); err != nil {
			t.Fatal(err)
		}
	}
	for _, path := range []string{"loop", "out", "deep/file/under"} {
		if write(path, strings.NewReader(path)) == nil {
			t.Errorf("%s was written", path)
		}
	}
	brokeOff := fmt.Errorf("fetching it: %w", io.EOF)
	if err := write("deep/file", io.MultiReader(strings.NewReader("half"), iotest.ErrReader(brokeOff))); !errors.Is(err, brokeOff) {
		t.Errorf("a write whose source broke off gave %v", err)
	}
	if err := write("deep/file", nil); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a write of no content gave %v", err)
	}
	if receipt := b.commit(0); len(receipt.IgnoredPaths) > 0 {
		t.Errorf("%q were left behind", receipt.IgnoredPaths)
	}
	if got := c.sh("test -L chain -a -L dangling && cat deep/file new/file kept.log"); got != "chaindanglingkept.log" {
		t.Errorf("the files hold %q", got)
	}

	c.ok("tenant", "set", "red", "--read-prefix", "only/this", "--write-prefix", "only/this")
	b = c.open("--tenant", "red")
	if err := write("only/this", strings.NewReader("new")); err != nil {
		t.Fatal(err)
	}
	ended(t, b.commit(0), api.Committed, "")
	c.prints("new", "cat", "only/this")
}

func TestALogSaysThatItIsMaskedWhileItsRunIsLiveAndAfterAMove(t *testing.T) {
	c := up(t, twoWorkers...)
	c.ok("tenant", "set", "default", "--secret", "PGUSER=postgres")
	b := c.open()
	says := func(when string, masked bool) {
		if got := c.exits(0, "logs", b.id); strings.Contains(got.stderr, "secret") != masked {
			t.Errorf("%s, logs gave %+v", when, got)
		}
	}
	b.exec("echo plain")
	says("with no secret", false)
	b.exec("echo $PGUSER")
	says("while the run is live", true)
	c.move(b)
	says("after a move", true)
	b.commit(0)
	says("after the commit", true)
}
