package merge_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/merge/format"
	"github.com/branchyard/branchyard/internal/workspace/merge/policy"
)

type mergeCase struct {
	title, outcome             string
	rule                       merge.Rule
	base, ours, theirs, merged string
}

func readCases(t testing.TB) (cases []mergeCase) {
	text, err := os.ReadFile("testdata/cases.txt")
	if err != nil {
		t.Fatal(err)
	}
	for _, section := range strings.Split(string(text), "\n== ")[1:] {
		title, body, _ := strings.Cut(section, "\n")
		version := func(marks string) (text string) {
			for line := range strings.SplitSeq(strings.TrimSuffix(body, "\n"), "\n") {
				if strings.Contains(marks, line[:1]) {
					text += line[1:] + "\n"
				}
			}
			return text
		}
		parts := strings.Split(title, ": ")
		name, checked := strings.CutSuffix(parts[0], " with a check")
		rule := cmp.Or(policy.Suggest(name), merge.Rule{Kind: merge.Lines})
		rule.Checked = checked
		cases = append(cases, mergeCase{title, parts[1], rule, version(" []-"), version(" ]<+"), version(" [>+"), version(" <>+")})
	}
	return cases
}

func TestCases(t *testing.T) {
	for _, c := range readCases(t) {
		for style, dress := range map[string]func(string) []byte{
			"LF":   func(text string) []byte { return []byte(text) },
			"CRLF": func(text string) []byte { return []byte(strings.ReplaceAll(text, "\n", "\r\n")) },
			"BOM":  func(text string) []byte { return []byte(format.ByteOrderMark + text) },
		} {
			for _, sides := range [][2]string{{c.ours, c.theirs}, {c.theirs, c.ours}} {
				merged, err := merge.Files(c.rule, dress(c.base), dress(sides[0]), dress(sides[1]))
				if c.outcome == "merges" && !bytes.Equal(merged, dress(c.merged)) {
					t.Errorf("%s, %s: got %v\n%s", c.title, style, err, merged)
				}
				if c.outcome != "merges" && (err == nil || !regexp.MustCompile("meet at .*("+c.outcome+")").MatchString(err.Error())) {
					t.Errorf("%s, %s: got %v\n%s", c.title, style, err, merged)
				}
			}
		}
	}
}

// A release that adds an item has not reworded the one that it moves.
func TestAReleasesOwnItemFollowsThoseCommittedBefore(t *testing.T) {
	const base, old = "## Unreleased\n\n- a\n", "\n## 1.0.0\n\n- old\n"
	merged, err := merge.Files(merge.Rule{Kind: merge.Changelog}, []byte(base+old),
		[]byte("## Unreleased\n\n- second\n\n## 1.1.0\n\n- a\n"+old), []byte(base+"- first\n"+old))
	if string(merged) != "## Unreleased\n\n- first\n- second\n\n## 1.1.0\n\n- a\n"+old {
		t.Errorf("got %q, %v", merged, err)
	}
}

func TestDependenciesSortAsTheProjectsManagerSortsThem(t *testing.T) {
	for manager, want := range map[string]string{"npm@11.0.0": `"a_b": "1", "a-b": "1"`, "yarn@4.0.0": `"a-b": "1", "a_b": "1"`} {
		with := func(added string) []byte {
			return fmt.Appendf(nil, `{"packageManager": %q, "dependencies": {"a": "1", %s"z": "1"}}`, manager, added)
		}
		merged, err := merge.Files(merge.Rule{Kind: merge.Keys, Format: "package.json"}, with(""), with(`"a-b": "1", `), with(`"a_b": "1", `))
		if !bytes.Equal(merged, with(want+", ")) {
			t.Errorf("with %s they merge into %s, %v", manager, merged, err)
		}
	}
}

func TestFilesWithNoFinalLineFeed(t *testing.T) {
	rule := merge.Rule{Kind: merge.Keys}
	merged, err := merge.Files(rule, []byte("a=1\nc=1"), []byte("a=1\nc=2"), []byte("a=1\nb=1\nc=1"))
	if string(merged) != "a=1\nb=1\nc=2" {
		t.Errorf("got %q, %v", merged, err)
	}
	for _, after := range []string{"a=1", "a=1\nc=1\nd=1", "a=1\nc=1\n"} {
		if _, err := merge.Diff(rule, 1, []byte("a=1\nc=1"), []byte(after)); !errors.Is(err, merge.ErrNotUnderstood) {
			t.Errorf("%q: got %v", after, err)
		}
	}
}

func TestTypedEntries(t *testing.T) {
	for _, test := range []struct{ format, before, key, old, value, after string }{
		{"", "", "a", "", "1", "a=1\n"},
		{"", "b=1\r\n", "a", "", "x=y", "a=x=y\r\nb=1\r\n"},
		{"", "z=1\n# note\nb=2\n", "b", "2", "3", "z=1\n# note\nb=3\n"},
		{"", "\ufeffb=1", "a", "", "1", "\ufeffa=1\nb=1"},
		{"go.sum", "a v1.9.0 h1:a=\n", "a v1.10.0", "", "h1:b=", "a v1.9.0 h1:a=\na v1.10.0 h1:b=\n"},
		{"go.mod", "module m\nrequire a v1.0.0 // indirect\n", "a", "v1.0.0", "v1.1.0", "module m\nrequire a v1.1.0 // indirect\n"},
		{"go.mod", "require (\n\ta v1.0.0\n)\n", "b", "", "v1.1.0", "require (\n\ta v1.0.0\n\tb v1.1.0\n)\n"},
		{"package.json", "{\n  \"version\": \"1\"\n}\n", "version", `"1"`, `"2"`, "{\n  \"version\": \"2\"\n}\n"},
		{"package.json", `{"dependencies": {"b": "1"}}`, "dependencies/@s/a", "", `"2"`, `{"dependencies": {"@s/a": "2","b": "1"}}`},
		{"requirements.txt", "My_Lib==1  # why\n", "my-lib", "==1", ">=2", "My_Lib>=2  # why\n"},
	} {
		draft := merge.NewDraft(merge.Rule{Kind: merge.Keys, Format: test.format}, rope.New([]byte(test.before)))
		old, found, _, err := draft.Entry(test.key)
		err = errors.Join(err, draft.SetEntry(test.key, []byte(test.value)))
		if got := string(draft.Content().Bytes()); err != nil || string(old) != test.old || found != (test.old != "") || got != test.after {
			t.Errorf("%+v: got %q, then %q, %v", test, old, got, err)
		}
	}
	for _, test := range [][4]string{
		{"", "", "a=b", "1"}, {"", "", "a", "1\nb=2"}, {"", "prose\n", "a", "1"}, {"go.mod", "module m\n", "a", "latest"},
		{"package.json", `{"a": 1}`, "a", `1, "b": 2`}, {"Cargo.lock", "", "a", "1"},
	} {
		draft := merge.NewDraft(merge.Rule{Kind: merge.Keys, Format: test[0]}, rope.New([]byte(test[1])))
		if err := draft.SetEntry(test[2], []byte(test[3])); err == nil || string(draft.Content().Bytes()) != test[1] {
			t.Errorf("%q: got %q, %v", test, draft.Content().Bytes(), err)
		}
	}
}

func TestASetThatChangesNothingStillConflicts(t *testing.T) {
	for _, text := range []string{"a=1\nb=1\n", "b=1\na=1\n"} {
		f := newHotFile(t, merge.Rule{Kind: merge.Keys}, text)
		for i, value := range []string{"2", "1"} {
			draft := merge.NewDraft(f.rule, f.versions[0])
			if err := draft.SetEntry("a", []byte(value)); err != nil || f.commit(0, draft) != (i == 0) {
				t.Errorf("%q, a=%s: %v, and the file is %q", text, value, err, f.text(f.head()))
			}
		}
	}
}

func TestOperationsThatDoNotFitTheRuleReplaceTheFile(t *testing.T) {
	for name, operate := range map[string]func(*merge.Draft){
		"lines: append":       func(d *merge.Draft) { d.Append([]byte("c=1\n")) },
		"lines: set an entry": func(d *merge.Draft) { _ = d.SetEntry("a", []byte("2")) },
		"lines: split a line": func(d *merge.Draft) { d.SetLine(0, []byte("x\ny")) },
		"keys: set a line":    func(d *merge.Draft) { d.SetLine(0, []byte("a=2")) },
		"keys: repeat a key":  func(d *merge.Draft) { d.Rewrite([]byte("a=1\na=2\n")) },
		"append: insert":      func(d *merge.Draft) { d.Rewrite([]byte("0\na=1\nb=1\n")) },
	} {
		kind, _, _ := strings.Cut(name, ":")
		draft := merge.NewDraft(merge.Rule{Kind: merge.Kind(kind)}, rope.New([]byte("a=1\nb=1\n")))
		operate(draft)
		if _, err := draft.Edit(1); !errors.Is(err, merge.ErrNotUnderstood) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// FuzzUnified makes a line of each letter, applies the patch, and checks the numbers in every hunk's header.
func FuzzUnified(f *testing.F) {
	f.Add("abcdefghijklmnopqrstuvwxyz", "bcdEfghiJklmnopqrstuVwxyz!")
	f.Fuzz(func(t *testing.T, from, to string) {
		spell := func(letters string) (lines []string) {
			for _, letter := range letters {
				lines = append(lines, fmt.Sprintln(letter))
			}
			return lines
		}
		before, after := spell(from), spell(to)
		patch := merge.Unified("a", "b", []byte(strings.Join(before, "")), []byte(strings.Join(after, "")))
		var patched []string
		taken := 0
		for _, line := range slices.Collect(strings.Lines(patch))[min(2, len(patch)):] {
			if line[0] == '@' {
				var oldStart, newStart int
				_, _ = fmt.Sscanf(line, "@@ -%d", &oldStart)
				_, _ = fmt.Sscanf(line[strings.IndexByte(line, '+'):], "+%d", &newStart)
				patched, taken = append(patched, before[taken:max(oldStart-1, 0)]...), max(oldStart-1, 0)
				if max(newStart-1, 0) != len(patched) {
					t.Fatalf("a hunk is misnumbered:\n%s", patch)
				}
				continue
			}
			if line[0] != '-' {
				patched = append(patched, line[1:])
			}
			if line[0] != '+' {
				if taken++; before[taken-1] != line[1:] {
					t.Fatalf("the patch does not fit:\n%s", patch)
				}
			}
		}
		if !slices.Equal(append(patched, before[taken:]...), after) {
			t.Errorf("the patch gives another file:\n%s", patch)
		}
	})
}

// FuzzFormats gives every parser any text. What it accepts must be covered exactly by its tree.
// Two edits must merge into a text that it still accepts, and may collide only where their names do.
func FuzzFormats(f *testing.F) {
	rules := []merge.Rule{{Kind: merge.Changelog}, {Kind: merge.Lines}}
	for _, name := range merge.Formats() {
		rules = append(rules, merge.Rule{Kind: merge.Keys, Format: name})
	}
	f.Add(uint8(2), "a=1\n# b\n", "a=2\n# b\n", "a=1\n# b\nc=1\n")
	for _, c := range readCases(f) {
		c.rule.Checked = false
		f.Add(uint8(slices.Index(rules, c.rule)), c.base, c.ours, c.theirs)
	}
	f.Fuzz(func(t *testing.T, number uint8, base, ours, theirs string) {
		rule := rules[int(number)%len(rules)]
		parser := format.Named(rule.Format)
		if rule.Kind == merge.Changelog {
			parser = format.Changelog
		}
		if root, err := parser.Parse(base + "\n"); err == nil {
			root.Walk(func(node *format.Node) { checkTiling(t, base+"\n", node) })
		}
		_ = merge.NewDraft(rule, rope.New([]byte(base))).SetEntry(ours, []byte(theirs))

		file := newHotFile(t, rule, base)
		for _, side := range []string{ours, theirs} {
			draft := merge.NewDraft(rule, file.versions[0])
			draft.Rewrite([]byte(side))
			if _, err := draft.Edit(0); err != nil || !file.commit(0, draft) {
				return
			}
		}
		if _, err := merge.Diff(rule, 0, file.versions[2].Bytes(), file.versions[2].Bytes()); err != nil {
			t.Errorf("%v:\n%s", err, file.text(2))
		}
	})
}

func checkTiling(t *testing.T, text string, node *format.Node) {
	for i, child := range node.Children {
		if child.Start < node.Start || child.End > node.End || child.Start >= child.End {
			t.Fatalf("%q lies outside %q", child.Key, node.Key)
		}
		if i > 0 && text[node.Children[i-1].End:child.Start] != map[bool]string{true: ","}[node.Commas] {
			t.Fatalf("there is a gap before %q", child.Key)
		}
	}
}

func sortedKeys(count int) (text []byte) {
	for i := range count {
		text = fmt.Appendf(text, "key%08d=%037d\n", i, 0)
	}
	return text
}

// BenchmarkSetEntry is one attempt's typed edit, and its application to the version that the next one starts from.
func BenchmarkSetEntry(b *testing.B) {
	for _, megabytes := range []int{1, 10} {
		b.Run(fmt.Sprint(megabytes, "MB"), func(b *testing.B) {
			count := megabytes * 20_000
			content, number := rope.New(sortedKeys(count)), 0
			for b.Loop() {
				number = (number + 7919) % count
				draft := merge.NewDraft(merge.Rule{Kind: merge.Keys}, content)
				_ = draft.SetEntry(fmt.Sprintf("key%08d", number), fmt.Appendf(nil, "%037d", number))
				e, err := draft.Edit(1)
				if err != nil {
					b.Fatal(err)
				}
				content, _ = edit.Apply(content, e)
				b.ReportMetric(float64(e.SizeVT()), "logged-B")
			}
		})
	}
}

// BenchmarkRewrite compares two versions of a 1 MB file that differ in one line.
func BenchmarkRewrite(b *testing.B) {
	for _, kind := range []merge.Kind{merge.Keys, merge.Lines, merge.Changelog} {
		b.Run(string(kind), func(b *testing.B) {
			before := bytes.ReplaceAll(sortedKeys(20_000), []byte("key"), []byte("- k"))
			after := bytes.Replace(before, []byte("00010000=0"), []byte("00010000=1"), 1)
			for b.Loop() {
				if _, err := merge.Diff(merge.Rule{Kind: kind}, 1, before, after); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestUnknownVersionsOfAFormatAreNotUnderstood(t *testing.T) {
	for name, text := range map[string]string{
		"package-lock.json": `{"lockfileVersion": 5}`, "Cargo.lock": "version = 5\n", "uv.lock": "version = 2\n",
		"pnpm-lock.yaml": "lockfileVersion: '10.0'\n", "yarn.lock": "__metadata:\n  version: 11\n", "poetry.lock": "[[package]]\n[metadata]\nlock-version = \"3.0\"\n",
	} {
		if _, err := merge.Diff(policy.Suggest(name), 1, []byte(text), []byte(text)); err == nil || !strings.Contains(err.Error(), "is not known") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// BenchmarkLockfile changes one entry of a 1 MB lockfile whose packages have two dependencies each.
func BenchmarkLockfile(b *testing.B) {
	for name, entry := range map[string]string{
		"go.sum":     "example.com/p%05d v1.0.0 h1:%043[2]d%[3]d=\n",
		"Cargo.lock": "\n[[package]]\nname = \"p%05d\"\nversion = \"1.0.0\"\nsource = \"registry\"\ndependencies = [\n \"p%05d\",\n \"p%05d\",\n]\n",
	} {
		b.Run(name, func(b *testing.B) {
			var before []byte
			for i := 0; len(before) < 1<<20; i++ {
				before = fmt.Appendf(before, entry, i, i+1+i%2*20_000, i+2+20_000)
			}
			after := bytes.Replace(before, []byte("1.0.0"), []byte("1.0.1"), 1)
			for b.Loop() {
				if _, err := merge.Diff(policy.Suggest(name), 1, before, after); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
