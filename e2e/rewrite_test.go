package e2e

import (
	"fmt"
	"strings"
	"testing"
)

func TestSmallRewritesStageNothingAndReadBack(t *testing.T) {
	c := up(t, "--workers", "2")
	var text strings.Builder
	for line := range 1000 {
		fmt.Fprintf(&text, "line %d of the file\n", line)
	}
	versions := []string{text.String()}
	c.put("file", versions[0])
	staged := func() (most float64) {
		for _, node := range c.nodes() {
			if node.Role == "store" {
				most = max(most, c.stagedBytes(node))
			}
		}
		return most
	}
	eventually(t, "the file is counted", func() bool { return staged() > 0 })
	before, last := staged(), ""
	for i, script := range []string{
		`sed -i 's/^line %d of/changed/' file`,
		`sed 's/^line %d of/changed/' file >/tmp/next && cat /tmp/next >file`,
		`sed -i 's/^line %d of/changed/' file && chmod +x file`,
	} {
		last = c.run(fmt.Sprintf(script, 300*i)).Id
		versions = append(versions, strings.Replace(versions[i], fmt.Sprintf("line %d of", 300*i), "changed", 1))
		c.prints(versions[i+1], "cat", "file")
	}
	if after := staged(); after != before {
		t.Errorf("the rewrites staged %.0f bytes", after-before)
	}
	c.ok("revert", last)
	c.ok("verify")
	c.ok("retain", "1")
	if got := c.sh("cat file"); got != versions[2] {
		t.Errorf("after the revert the file has %d bytes, and not these %d", len(got), len(versions[2]))
	}
	c.ok("verify")
}
