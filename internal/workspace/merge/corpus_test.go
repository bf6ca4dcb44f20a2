// The corpus shares nothing between goroutines, and takes minutes under the race detector.

//go:build !race

package merge_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/merge"
	"github.com/branchyard/branchyard/internal/workspace/merge/policy"
)

// corpus holds real merges from public projects. It lies beside the repository.
const corpus = "../../../../shared/merge-cases"

// traps are the cases that the corpus names as going silently wrong in simpler mergers.
var traps = strings.Fields(`changelog/textual-01688890 changelog/composer-11380216 package-lock.json/toolkit-2dd8da97
	pnpm-lock.yaml/kit-031b5dfc Cargo.lock/wrangler-legacy-447916e7 Cargo.lock/bat-1b27839f Cargo.lock/wrangler-legacy-318a43de
	yarn.lock/matrix-js-sdk-1e70dd9f yarn.lock/matrix-js-sdk-0cab10bb composer.lock/composer-07f5c794 poetry.lock/textual-89fde798
	go.sum/certificates-04ec3bfc go.mod/certificates-0b7fa907 package.json/kit-006d402f`)

// TestRealMerges logs, with -v, the reason for refusing each case that git merges.
func TestRealMerges(t *testing.T) { mergeCorpus(t, false, 30) }

// TestRealMergesUnderACheck has what reaches a rule's check judged by the oracle in its place.
func TestRealMergesUnderACheck(t *testing.T) { mergeCorpus(t, true, 56) }

func mergeCorpus(t *testing.T, checked bool, leastRescued int32) {
	index, err := os.ReadFile(filepath.Join(corpus, "index.tsv"))
	if err != nil || testing.Short() {
		t.Skip("needs the corpus and a few seconds")
	}
	dir := t.TempDir()
	if output, err := exec.Command("tar", "xf", filepath.Join(corpus, "cases.tar.xz"), "-C", dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	var rescued, agreed atomic.Int32
	t.Run("cases", func(t *testing.T) {
		for _, row := range strings.Split(strings.TrimSpace(string(index)), "\n")[1:] {
			columns := strings.Split(row, "\t")
			kind, name, rule, gitMerges := columns[0], columns[0]+"/"+columns[1], policy.Suggest(columns[2]), columns[7] == "yes"
			rule.Checked = checked
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				read := func(side string) []byte {
					content, err := os.ReadFile(filepath.Join(dir, name, side))
					if err != nil {
						t.Fatal(err)
					}
					return content
				}
				base, ours, theirs := read("base"), read("ours"), read("theirs")
				var results [][]byte
				for _, sides := range [][2][]byte{{ours, theirs}, {theirs, ours}} {
					merged, err := merge.Files(rule, base, sides[0], sides[1])
					if err != nil {
						if gitMerges {
							t.Logf("refused %s: %v", name, err)
						}
						continue
					}
					if len(results) == 0 || !bytes.Equal(results[0], merged) {
						for _, fault := range judge(kind, base, ours, theirs, merged) {
							t.Error(fault)
						}
					}
					results = append(results, merged)
				}
				for _, trap := range traps {
					if trap == name && len(results) > 0 && (!checked || kind != "go.sum") { // Only a build shows which lines are needed.
						t.Error("a trap was merged")
					}
				}
				switch {
				case len(results) < 2:
				case !gitMerges:
					rescued.Add(1)
				case columns[8] == "yes" && !bytes.Equal(results[0], read("committed")):
					t.Error("git and the project agree on another result")
				default:
					agreed.Add(1)
				}
			})
		}
	})
	t.Logf("merged in both orders: %d where git conflicts, %d where it does not", rescued.Load(), agreed.Load())
	if rescued.Load() < leastRescued {
		t.Errorf("fewer than %d of git's conflicts were merged", leastRescued)
	}
}

func TestTheOracleSeesPlantedFaults(t *testing.T) {
	const app, user, lib = "[[package]]\nname = 'app'\n", "[[package]]\nname = 'user'\ndependencies = ['lib']\n", "[[package]]\nname = 'lib'\n"
	for _, test := range []struct{ kind, base, ours, theirs, merged, want string }{
		{"package.json", `{}`, `{"a":1}`, `{"b":1}`, `{"a":1}`, "lost"},
		{"package.json", `{}`, `{"a":1}`, `{"b":1}`, `{"a":1,"b":1,}`, "does not parse"},
		{"package.json", `{}`, `{"a":1}`, `{"a":1}`, `{"a":1,"a":1}`, "does not parse"},
		{"requirements.txt", "a==1\n", "a==2\n", "a==3\n", "a==2\na==3\n", "repeated"},
		{"Cargo.lock", app + lib, app, app + lib + user, app + user, "dangles"},
		{"yarn.lock", "a@1:\n  version \"1\"\n", "", "a@1:\n  version \"1\"\nb@1:\n  dependencies:\n    a \"1\"\n", "b@1:\n  dependencies:\n    a \"1\"\n", "dangles"},
		{"changelog", "# Unreleased\n", "# 1.0\n", "# Unreleased\n- a\n", "# 1.0\n- a\n", "lost"},
	} {
		faults := judge(test.kind, []byte(test.base), []byte(test.ours), []byte(test.theirs), []byte(test.merged))
		if !strings.Contains(strings.Join(faults, "\n"), test.want) {
			t.Errorf("%s, %q: got %q, want %q", test.kind, test.merged, faults, test.want)
		}
	}
}
