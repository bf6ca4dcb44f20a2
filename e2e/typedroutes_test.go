package e2e

import (
	"fmt"
	"strings"
	"testing"
)

// Each change is made by typed calls, and then takes every route to the head past one rival.
func TestTypedEditsMergeAlikeOnEveryRoute(t *testing.T) {
	c := up(t, oneOfEach...)
	c.setPolicy("[[merge]]\npath = 'table'\nrule = 'lines'\n[[merge]]\npath = 'app.env'\nrule = 'keys'\n")
	c.ok("tenant", "set", "checked", "--required-check", "true", "--allow-apply")
	calls := func(text string) string {
		return fmt.Sprintf(`python3 -c 'from branchyard import Branch; b = Branch(); %s'`, text)
	}
	const table, settings = "0\n1\n2\n3\n4\n5\n", "# note\nport=80\ntls=on\n"
	setsLines, setsKeys := calls(`b.set_line("table", 1, "mine"); b.set_line("table", 5, "5")`), calls(`b.set_entry("app.env", "tls", "on"); b.set_entry("app.env", "port", "443")`)
	for _, story := range []struct{ file, work, rival, merged string }{
		{"table", setsLines, calls(`b.set_line("table", 2, "theirs")`), "0\nmine\ntheirs\n3\n4\n5\n"},
		{"table", setsLines, calls(`b.set_line("table", 5, "theirs")`), ""},
		{"table", setsLines, "sed -i 4d table", ""},
		{"app.env", setsKeys, "echo zone=a >> app.env", "# note\nport=443\ntls=on\nzone=a\n"},
		{"app.env", setsKeys, "sed -i s/=on/=off/ app.env", ""},
		{"app.env", setsKeys + "; sed -i s/note/edited/ app.env", "sed -i s/=on/=off/ app.env", ""},
		{"app.env", setsKeys + "; sed -i s/note/edited/ app.env", "echo zone=a >> app.env", "# edited\nport=443\ntls=on\nzone=a\n"},
		{"table", "sed -i s/0/zero/ table; " + setsLines, calls(`b.set_line("table", 5, "theirs")`), ""},
	} {
		for _, route := range []string{"commit", "check", "refresh", "apply", "snapshot", "apply after a refresh"} {
			c.put("table", table, "app.env", settings)
			var flags []string
			if route == "check" {
				flags = []string{"--tenant", "checked"}
			}
			b := c.open(flags...)
			b.exec(story.work)
			land := []string{"branch", "commit", b.id}
			switch route {
			case "snapshot":
				land = []string{"run", "--from", strings.TrimSpace(c.ok("branch", "snapshot", b.id)), "--", "true"}
			case "apply after a refresh":
				c.sh(calls(`b.set_line("table", 4, "four"); b.set_entry("app.env", "x", "1")`))
				c.ok("branch", "refresh", b.id)
				c.sh(calls(`b.set_line("table", 4, "4")`) + "; sed -i /x=1/d app.env")
				fallthrough
			case "apply":
				land = []string{"apply", b.id}
			}
			if land[0] != "branch" {
				c.ok("branch", "close", b.id)
			}
			c.sh(story.rival)
			want := story.merged
			if want == "" {
				want = c.ok("cat", story.file)
			}
			if route == "refresh" {
				c.try("branch", "refresh", b.id)
			}
			if got := c.try(land...); c.ok("cat", story.file) != want {
				t.Errorf("by %s, %+v gave %q: %+v", route, story, c.ok("cat", story.file), got)
			}
			c.try("branch", "close", b.id)
		}
	}
}
