package merge_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/base/rope"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var seedCount = flag.Int("seeds", 5, "how many races each test runs")

// A hotFile commits edits as a cluster does.
type hotFile struct {
	t         *testing.T
	rule      merge.Rule
	history   edit.History
	versions  []rope.Rope
	writtenAt map[string]int
}

func newHotFile(t *testing.T, rule merge.Rule, text string) *hotFile {
	return &hotFile{t: t, rule: rule, versions: []rope.Rope{rope.New([]byte(text))}, writtenAt: map[string]int{}}
}

func (f *hotFile) text(version int) string { return string(f.versions[version].Bytes()) }

func (f *hotFile) head() int { return len(f.versions) - 1 }

// fork returns a version up to a dozen behind the head, and a draft of it.
func (f *hotFile) fork(random *rand.Rand) (int, *merge.Draft) {
	base := max(0, f.head()-random.IntN(1+random.IntN(12)))
	return base, merge.NewDraft(f.rule, f.versions[base])
}

// commit reports whether a draft landed. It fails if the draft conflicts though every name that it read is current,
// since that is all that a reservation can promise.
func (f *hotFile) commit(base int, draft *merge.Draft, reads ...string) bool {
	f.t.Helper()
	e, err := draft.Edit(uint64(base))
	if err != nil {
		f.t.Fatalf("%v\n%s\n%s", err, f.text(base), draft.Content().Bytes())
	}
	stale := func(name string) bool { return f.writtenAt[name] > base }
	if slices.ContainsFunc(reads, stale) {
		return false
	}
	rebased, err := f.history.Rebase(e)
	if err != nil {
		if f.rule.Kind != merge.Lines && !slices.ContainsFunc(slices.Collect(edit.Reads(e)), stale) {
			f.t.Fatalf("%v, though no read is stale: %v\n%s", err, e, f.text(base))
		}
		return false
	}
	f.add(rebased)
	return true
}

func (f *hotFile) add(e *pb.Edit) {
	content, err := edit.Apply(f.versions[f.head()], e)
	if err != nil {
		f.t.Fatal(err)
	}
	f.versions = append(f.versions, content)
	f.history.Add(uint64(f.head()), e)
	for _, s := range e.Splices {
		for _, name := range s.Writes {
			f.writtenAt[name] = f.head()
		}
	}
}

func (f *hotFile) expect(want string) {
	f.t.Helper()
	if got := f.text(f.head()); got != want {
		f.t.Fatalf("version %d is not what a serial replay gives:\n%s", f.head(), merge.Unified("want", "got", []byte(want), []byte(got)))
	}
}

// forSeeds runs a race of 200 attempts for each of many seeds. A race in which little lands proves little.
func forSeeds(t *testing.T, race func(t *testing.T, random *rand.Rand) (attempt func() bool)) {
	t.Parallel()
	const attempts = 200
	seeds := *seedCount
	landed := 0
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			attempt := race(t, rand.New(rand.NewPCG(seed, 0)))
			for range attempts {
				if attempt() {
					landed++
				}
			}
		})
	}
	if landed < seeds*attempts/3 {
		t.Errorf("only %d of %d attempts landed", landed, seeds*attempts)
	}
}

// A model is a file as a set of named values.
type model map[string]string

// with returns the model after the changes that lead from base to changed.
func (m model) with(base, changed model) model {
	next := maps.Clone(m)
	maps.DeleteFunc(next, func(key, _ string) bool { return base[key] != "" && changed[key] == "" })
	for key, value := range changed {
		if base[key] != value {
			next[key] = value
		}
	}
	return next
}

// under returns the sorted keys that start with prefix, without it.
func (m model) under(prefix string) (keys []string) {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if rest, found := strings.CutPrefix(key, prefix); found {
			keys = append(keys, rest)
		}
	}
	return keys
}

func TestCountersInSortedKeys(t *testing.T) {
	forSeeds(t, func(t *testing.T, random *rand.Rand) func() bool {
		ending := []string{"\n", "\r\n"}[random.IntN(2)]
		render := func(m model) (text string) {
			for _, key := range m.under("") {
				text += key + "=" + m[key] + ending
			}
			return text
		}
		models := []model{{"#fixed": "1"}}
		f := newHotFile(t, merge.Rule{Kind: merge.Keys}, render(models[0]))
		return func() bool {
			base, draft := f.fork(random)
			own, serial := maps.Clone(models[base]), maps.Clone(models[f.head()])
			var reads []string
			for range 1 + random.IntN(3) {
				key := "k" + "0-a0-a"[random.IntN(3):][:random.IntN(4)] + "~!"[random.IntN(3):]
				value, found, names, err := draft.Entry(key)
				if err != nil || string(value) != own[key] || found != (own[key] != "") {
					t.Fatalf("Entry(%q) = %q, %v, %v, and should be %q", key, value, found, err, own[key])
				}
				reads = append(reads, names...)
				if random.IntN(4) == 0 {
					delete(own, key)
					delete(serial, key)
					draft.Rewrite([]byte(render(own)))
					continue
				}
				for _, m := range []model{own, serial} {
					count, _ := strconv.Atoi(m[key])
					m[key] = strconv.Itoa(count + 1)
				}
				if err := draft.SetEntry(key, []byte(own[key])); err != nil {
					t.Fatal(err)
				}
			}
			if !f.commit(base, draft, reads...) {
				return false
			}
			models = append(models, serial)
			f.expect(render(serial))
			return true
		}
	})
}

// TestNumberedLines mixes typed edits, which mean a line's number, with rewrites, which mean its text.
func TestNumberedLines(t *testing.T) {
	forSeeds(t, func(t *testing.T, random *rand.Rand) func() bool {
		serial := 0
		fresh := func() string { serial++; return fmt.Sprintln(serial) }
		var text string
		for range 60 {
			text += fresh()
		}
		f := newHotFile(t, merge.Rule{Kind: merge.Lines}, text)
		return func() bool {
			base, draft := f.fork(random)
			own, want := slices.Collect(strings.Lines(f.text(base))), slices.Collect(strings.Lines(f.text(f.head())))
			number, line := random.IntN(len(own)), fresh()
			if random.IntN(6) > 0 {
				draft.SetLine(int64(number), []byte(strings.TrimSpace(line)))
				if !f.commit(base, draft) {
					return false
				}
				want[number] = line
			} else {
				at, lines := slices.Index(want, own[number]), []string{line, fresh()}[:random.IntN(3)]
				draft.Rewrite([]byte(strings.Join(slices.Replace(own, number, number+1, lines...), "")))
				if !f.commit(base, draft) {
					return false
				}
				want = slices.Replace(want, at, at+1, lines...)
			}
			f.expect(strings.Join(want, ""))
			return true
		}
	})
}

// raceModels has each attempt change a model and rewrite the file. What lands must be, byte for byte,
// the rendering of the merged model, and that model must be one that settle leaves alone.
func raceModels(t *testing.T, format string, initial model, change func(*rand.Rand, model), settle func(model), render func(model) string) {
	forSeeds(t, func(t *testing.T, random *rand.Rand) func() bool {
		models := []model{initial}
		f := newHotFile(t, merge.Rule{Kind: merge.Keys, Format: format}, render(initial))
		return func() bool {
			base, draft := f.fork(random)
			own := maps.Clone(models[base])
			for range 1 + random.IntN(2) {
				change(random, own)
			}
			settle(own)
			draft.Rewrite([]byte(render(own)))
			if !f.commit(base, draft) {
				return false
			}
			merged := models[f.head()-1].with(models[base], own)
			models = append(models, merged)
			f.expect(render(merged))
			settled := maps.Clone(merged)
			if settle(settled); !maps.Equal(settled, merged) {
				t.Fatalf("the tool would change the result:\n%s", merge.Unified("got", "want", []byte(render(merged)), []byte(render(settled))))
			}
			return true
		}
	})
}

func toggle(random *rand.Rand, m model, key string) {
	if m[key] = []string{"", "1", "2"}[random.IntN(3)]; m[key] == "" {
		delete(m, key)
	}
}

func letter(random *rand.Rand, count int) string { return string(rune('a' + random.IntN(count))) }

func TestCommasInJSON(t *testing.T) {
	raceModels(t, "package.json", model{}, func(random *rand.Rand, m model) {
		toggle(random, m, letter(random, 3)+"/"+letter(random, 6))
	}, func(model) {}, func(m model) string {
		tree := map[string]map[string]string{"bb": {}}
		for key, value := range m {
			if tree[key[:1]] == nil {
				tree[key[:1]] = map[string]string{}
			}
			tree[key[:1]][key[2:]] = value
		}
		text, _ := json.MarshalIndent(tree, "", "  ")
		return string(text)
	})
}

// In a model of a lockfile, "=x" is the version of the package x, and "x>y" says that x needs y.
// The project itself is "m", and a package needs only later letters, so there are no cycles.
func changeGraph(random *rand.Rand, m model) {
	user, needed := "m", "n"+letter(random, 14)
	if other := "n" + letter(random, 14); other < needed && m["="+other] != "" {
		user = other
	}
	switch {
	case m["="+needed] != "" && random.IntN(4) == 0:
		m["="+needed] = fmt.Sprint(random.IntN(9))
	case m[user+">"+needed] != "":
		delete(m, user+">"+needed)
	default:
		m[user+">"+needed] = "yes"
	}
}

// resolveGraph locks what is needed, and drops what is not.
func resolveGraph(m model) {
	needed := map[string]bool{"m": true}
	for _, key := range m.under("") {
		if user, target, isEdge := strings.Cut(key, ">"); isEdge && needed[user] {
			if needed[target] = true; m["="+target] == "" {
				m["="+target] = "1"
			}
		}
	}
	maps.DeleteFunc(m, func(key, _ string) bool {
		name, _, _ := strings.Cut(strings.TrimPrefix(key, "="), ">")
		return !needed[name]
	})
}

func listed(open, element, end string, keys []string, value func(string) []any) (text string) {
	for _, key := range keys {
		text += fmt.Sprintf(element, value(key)...)
	}
	if text == "" {
		return ""
	}
	return open + text + end
}

func TestGraphsInCargoLock(t *testing.T) {
	raceModels(t, "Cargo.lock", model{"=m": "1"}, changeGraph, resolveGraph, func(m model) string {
		return listed("version = 4\n", "\n[[package]]\nname = %q\nversion = \"1.0.%s\"\n%s%s", "", m.under("="), func(name string) []any {
			source := "source = \"registry\"\n"
			if name == "m" {
				source = ""
			}
			return []any{name, m["="+name], source, listed("dependencies = [\n", " %q,\n", "]\n", m.under(name+">"), func(name string) []any { return []any{name} })}
		})
	})
}

func TestGraphsInPnpmLock(t *testing.T) {
	raceModels(t, "pnpm-lock.yaml", model{"=m": "1"}, changeGraph, resolveGraph, func(m model) string {
		pinned := func(name string) []any { return []any{name, m["="+name]} }
		return "lockfileVersion: '9.0'\n\nimporters:\n\n  .:\n" +
			listed("    dependencies:\n", "      %s:\n        version: 1.0.%s\n", "", m.under("m>"), pinned) +
			listed("\nsnapshots:\n", "\n  %s@1.0.%s:\n%s", "", m.under("=")[1:], func(name string) []any {
				return append(pinned(name), listed("    dependencies:\n", "      %s: 1.0.%s\n", "", m.under(name+">"), pinned))
			})
	})
}

// TestItemsStayUnderTheirHeadings races new items against new subsections and against releases made in both usual ways.
func TestItemsStayUnderTheirHeadings(t *testing.T) {
	places := func(text string) model {
		m, release, topic := model{}, "", ""
		for line := range strings.Lines(text) {
			switch {
			case strings.HasPrefix(line, "## "):
				release, topic = line, ""
			case strings.HasPrefix(line, "### "):
				topic = line
			case strings.HasPrefix(line, "- "):
				m[line] += release + topic
			}
		}
		return m
	}
	forSeeds(t, func(t *testing.T, random *rand.Rand) func() bool {
		f := newHotFile(t, merge.Rule{Kind: merge.Changelog}, "# Changes\n\n## Unreleased\n\n## 0.0\n\n- first\n")
		serial := 0
		return func() bool {
			serial++
			base, draft := f.fork(random)
			lines := slices.Collect(strings.Lines(f.text(base)))
			at := 3 + random.IntN(min(12, len(lines)-2))
			switch choice := random.IntN(20); {
			case choice == 0:
				lines = slices.Insert(lines, 3, "\n", fmt.Sprintf("## 0.%d\n", serial))
			case choice == 1:
				lines = slices.Replace(lines, 2, 3, "## Unreleased\n\n### a\n\n", fmt.Sprintf("## 0.%d\n", serial))
			case choice < 5:
				lines = slices.Insert(lines, at, "### "+letter(random, 4)+"\n", fmt.Sprintf("- %d\n", serial), "\n")
			case choice < 7 && at < len(lines) && lines[at][0] == '-':
				lines[at] = fmt.Sprintf("- %d\n", serial)
			default:
				lines = slices.Insert(lines, at, fmt.Sprintf("- %d\n", serial))
			}
			draft.Rewrite([]byte(strings.Join(lines, "")))
			want := places(f.text(f.head())).with(places(f.text(base)), places(strings.Join(lines, "")))
			if !f.commit(base, draft) {
				return false
			}
			if !maps.Equal(places(f.text(f.head())), want) {
				t.Fatalf("an item was lost, repeated or misfiled. The change:\n%s\nbecame:\n%s",
					merge.Unified("a", "b", f.versions[base].Bytes(), draft.Content().Bytes()),
					merge.Unified("a", "b", f.versions[f.head()-1].Bytes(), f.versions[f.head()].Bytes()))
			}
			return true
		}
	})
}
