package merge_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/merge"
)

// A layout is how one kind of changelog writes its title, a release's heading, and a subsection's.
type layout struct{ title, release, subsection string }

// Markdown and reStructuredText rank these headings differently.
var ambiguous = layout{"", "%s\n--------\n\n", "%s\n========\n\n"}

var layouts = []layout{
	{"# Changelog\n\n", "## %s\n\n", "### %s\n\n"},
	{"", "# %s\n\n", "**%s**\n\n"},
	{"Changes\n=======\n\n", "%s\n~~~~~~~~\n\n", "%s\n--------\n\n"},
	{"=======\nChanges\n=======\n\n", "%s\n========\n\n", "%s\n^^^^^^^^\n\n"},
	ambiguous,
	{"", "Overview of changes in Frob %s\n\n", "%s:\n"},
	{"", "Frob %s\n\n", "%s:\n"},
}

var subsections = []string{"Added", "Dev dependencies", "Python 3.8 support", "Upgrading from 1.4"}

// mergeLogs returns what two changelogs merge into, in each order in which they do.
func mergeLogs(base, one, other string) (results []string) {
	for _, sides := range [][2]string{{one, other}, {other, one}} {
		if merged, err := merge.Files(merge.Rule{Kind: merge.Changelog}, []byte(base), []byte(sides[0]), []byte(sides[1])); err == nil {
			results = append(results, string(merged))
		}
	}
	return results
}

func TestNothingThatIsAddedLandsInAReleaseThatWasCutWithoutIt(t *testing.T) {
	for _, l := range layouts {
		release, subsection := func(name string) string { return fmt.Sprintf(l.release, name) }, func(name string) string { return fmt.Sprintf(l.subsection, name) }
		for _, sub := range subsections {
			top, first, second := l.title+release("Unreleased"), subsection(sub)+"- one\n\n", subsection("Fixed")+"- two\n"
			old := "\n" + release("1.0.0") + "- old\n\n" + release("0.9.0") + "- older\n"
			for _, added := range []string{"- mine\n", "\n" + subsection("Removed") + "- mine\n", "\n" + subsection("Next steps for 2.0") + "- mine\n"} {
				base, ours := top+first+second+old, top+first+second+added+old
				if elsewhere := strings.Replace(base, "- older", "- oldest", 1); l != ambiguous && len(mergeLogs(base, ours, elsewhere)) != 2 {
					t.Errorf("a change to an old release does not merge with:\n%s", ours)
				}
				for _, name := range []string{"1.1.0", "March 2025", "43", "Jellyfish"} {
					for _, theirs := range []string{l.title + release(name) + first + second, top + release(name) + first + second, top + first + release(name) + second} {
						for _, merged := range mergeLogs(base, ours, theirs+old) {
							if mine := strings.Index(merged, "- mine"); mine < 0 || mine > strings.Index(merged, release(name)) {
								t.Errorf("the addition is in the release %s:\n%s", name, merged)
							}
						}
					}
				}
			}
		}
	}
}

func TestTwoNewReleasesLandWholeAndInOrder(t *testing.T) {
	for _, l := range layouts {
		release := func(name, notes string) string {
			return fmt.Sprintf(l.release, name) + notes + "- About " + strings.ToUpper(name) + "\n\n"
		}
		notes := []string{"", "This drops what was outdated in\n1.4 or earlier, so read on.\n\n", "- Outdated since\n1.4 and so\n\n"}
		for _, sub := range subsections {
			notes = append(notes, "- first\n\n"+fmt.Sprintf(l.subsection, sub))
		}
		for _, names := range [][3]string{
			{"2.0.0", "1.9.1", "1.9.0 1.8.0"}, {"1.6.0", "1.5.0", "1.4.0 1.3.0 1.2.0 1.13.1"}, {"44~rc.1-1", "43~rc.2-1", "42~rc.3-1 41~rc.4-1"},
			{"2.0.0-rc10", "2.0.0-rc9", "1.0.0"}, {"01.03.2025", "28.02.2025", "03.02.2025 02.02.2025"}, {"2025-03-01", "2025-02-01", "2025-01-01"},
			{"2.0.0-rc.10", "2.0.0-rc.9", "1.0.0"}, {"2.0.0", "1.8.5", "1.9.0 1.8.0"},
		} {
			old := ""
			for name := range strings.FieldsSeq(names[2]) {
				old += release(name, "")
			}
			for _, note := range notes {
				newer, older := release(names[0], note), release(names[1], "")
				results := mergeLogs(l.title+old, l.title+newer+old, l.title+older+old)
				for _, merged := range results {
					if merged != l.title+newer+older+old {
						t.Errorf("%s and %s merge into:\n%s", names[0], names[1], merged)
					}
				}
				if sorts := names[0] == "2.0.0" || names[0] == "1.6.0" || names[0] == "2.0.0-rc.10"; sorts && note == "" && len(results) != 2 {
					t.Errorf("%q does not merge with %q", newer, older)
				}
			}
		}
	}
}
