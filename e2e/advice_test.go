package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

// adviceAfterRace has runs race on a file until one has lost. It returns the dashboard's words, and its lines for the policy.
func adviceAfterRace(c *cluster, b *browser, file, content, script string) (words, policy string) {
	c.t.Helper()
	for round, aborts := 0, uint32(0); aborts == 0; round++ {
		c.put(file, content)
		aborts = c.contend(fmt.Sprintf("%s-%d-", file, round), script)
	}
	b.visit("/")
	row := fmt.Sprintf("[id='path-%s']", file)
	b.await(row, "rule") // in the advice, or in why there is none
	if b.text(row+" summary") != "" {
		b.do(chromedp.Click(chromedp.CSS(row + " summary")))
	}
	return b.text(row), b.text(row + " pre")
}

func TestTheDashboardAdvisesNoRuleWhereRunsDependOnEachOther(t *testing.T) {
	c := up(t)
	b := c.dashboard()
	for file, script := range map[string]string{
		"port":      `grep -q ^port= port || echo port=$0 >> port`,
		"gave-up":   `if [ "$(cat gave-up)" = none ]; then echo $0 > gave-up; fi`,
		"elsewhere": `if [ "$(cat elsewhere)" = none ]; then echo $0 > elsewhere; else echo lost > lost-$0; fi`,
		"thought":   `n=$(grep -c ^port= thought); sleep 0.$((3 * $0)); [ $n = 1 ] || echo port=$0 >> thought; echo > saw-$0`,
		"offsets":   `echo "job$0=$(wc -c < offsets)" >> offsets`,
		"counted":   `[ $(grep -c . counted) -ge 100 ] || echo $0 >> counted`,
		"numbered":  `echo "job$0=$(wc -l < numbered)" >> numbered`,
	} {
		if words, policy := adviceAfterRace(c, b, file, "none\n", script); policy != "" {
			t.Errorf("for `%s` it advises: %s", script, words)
		}
	}
}

func TestFollowingAdviceKeepsAFileRightAndChecked(t *testing.T) {
	const todo = "# Now\n\n- old\n\n# Later\n\n- some day\n"
	const rule = "[[merge]]\npath = '*.md'\nrule = 'lines'\ncheck = '! grep -q forbidden *.md'\n"
	const addItem = `sed -i "s/^- old$/&\n- item $0/" TODO.md`
	c := up(t)
	b := c.dashboard()
	_, forTodo := adviceAfterRace(c, b, "TODO.md", todo, addItem)
	contains(t, forTodo, "changelog")
	_, forLog := adviceAfterRace(c, b, "times", "start\n", "echo run $0 >> times")
	contains(t, forLog, "append")

	c.setPolicy(forTodo + "\n" + forLog)
	c.put("TODO.md", todo, "times", "")
	if aborts := c.contend("after", addItem+"; echo run $0 >> times"); aborts > 0 {
		t.Errorf("%d conflicts under the advised policy", aborts)
	}
	now, _, _ := strings.Cut(c.ok("cat", "TODO.md"), "# Later")
	if strings.Count(now, "- item") != 4 || strings.Count(c.ok("cat", "times"), "\n") != 4 {
		t.Errorf("the files are\n%s\n%s", c.ok("cat", "TODO.md"), c.ok("cat", "times"))
	}

	c.setPolicy(rule)
	words, advised := adviceAfterRace(c, b, "NEXT.md", todo, strings.ReplaceAll(addItem, "TODO", "NEXT"))
	contains(t, words, `place of this file's rule "lines"`)
	c.setPolicy(rule + advised)
	if got := c.run("echo '- forbidden' >> NEXT.md"); got.Reason != "check_failed" {
		t.Errorf("under the advised policy, a change that fails the file's check ended %v", got)
	}
}

// No race shows the limit, since no run has reached it when the advice is given.
func TestFollowingAdviceKeepsALimitThatNoRunHadReached(t *testing.T) {
	const script = `[ $(stat -c %s limited) -ge 1000 ] || echo $0 >> limited`
	c := up(t)
	b := c.dashboard()
	words, policy := adviceAfterRace(c, b, "limited", "none\n", script)
	if policy != "" {
		contains(t, words, "when runs stop at some count or size, give the file no rule")
	}
	flag := b.text("[id='path-limited'] .advice code")

	c.put("limited", strings.Repeat("\n", 996))
	ids := []string{"1", "2", "3", "4"}
	for _, id := range ids {
		c.ok("run", "--detach", "--id", id, flag, "--", "sh", "-c", script+"; sleep 0.5", id)
	}
	for _, id := range ids {
		if receipt := c.receipt(id); receipt.Outcome != "committed" || receipt.ConflictAborts > 0 {
			t.Errorf("with %s, a run ended %v", flag, receipt)
		}
	}
	if size := len(c.ok("cat", "limited")); size != 1000 {
		t.Errorf("with %s, runs that stop at 1,000 bytes left %d", flag, size)
	}
}
