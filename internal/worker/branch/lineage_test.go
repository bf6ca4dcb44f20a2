package branch_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
)

// shell does one command, in which "new" writes a file and "add" says what git's index has.
func shell(b *branch.Branch, words []string) (err error) {
	switch mount := (branch.FS{Branch: b}); words[0] {
	case "mv":
		return b.Rename(words[1], words[2])
	case "rm":
		return mount.Remove(words[1])
	case "ln":
		_, err = mount.Copy(words[1], words[2])
	case "ln-s":
		_, err = mount.Symlink(words[2], words[1])
	case "put":
		return b.WriteFile(words[1], []byte(words[2]))
	case "add":
		return b.SetIndexed(words[1:])
	default:
		return b.WriteFile(words[1], []byte("new"))
	}
	return err
}

func TestAFileOfTheWorkspaceLandsAndItsBackupsDoNot(t *testing.T) {
	for script, want := range map[string]string{
		"mv a a.x; new a":                                         "a b d/t.x",
		"mv a a.x; new a; mv a c":                                 "b c d/t.x",
		"mv a c; mv c c.x; new c":                                 "b c d/t.x",
		"mv a c; mv c c.x; new c; mv c c.x; new c":                "b c d/t.x",
		"mv a c.x; mv c.x c.x~; new c.x; rm c.x~":                 "b c.x d/t.x",
		"mv a c.x; mv c.x c.x~; new c.x; mv c.x~ c.x":             "b c.x d/t.x",
		"mv d e; mv e/t.x e/t.x.x; new e/t.x":                     "a b e/t.x",
		"mv d/t.x d/t.x.x; new d/t.x; mv d e":                     "a b e/t.x",
		"mv d e; rm e/t.x; new e/t.x":                             "a b e/t.x",
		"mv d e; rm e/t.x; new e/t.x; mv e f":                     "a b f/t.x",
		"mv d e; mv e/t.x old; new e/t.x; rm old":                 "a b e/t.x",
		"mv a c.x; mv c.x a; new c.x":                             "a b d/t.x",
		"mv a c.x; mv c.x c; new c.x":                             "b c d/t.x",
		"mv a c.x; mv c.x c; mv c c.x":                            "b c.x d/t.x",
		"mv a c.x; rm c.x; new c.x":                               "b d/t.x",
		"mv a t; mv t 1.x; mv b t; mv t 2.x; new t":               "1.x 2.x d/t.x t",
		"mv a 1.x; new a; mv a 2.x":                               "1.x 2.x b d/t.x",
		"mv a a.x; ln-s a.x a":                                    "a a.x b d/t.x",
		"mv a a.x; ln-s b a":                                      "a b d/t.x",
		"mv a old.x; mv b a":                                      "a d/t.x",
		"mv a c.x; mv b a":                                        "a c.x d/t.x",
		"mv a c.x; new a":                                         "a b c.x d/t.x",
		"mv a old.x; new a":                                       "a b d/t.x",
		"mv a c.x; put a 1":                                       "a b d/t.x",
		"mv a a.yml; mv a.yml c.yml; put a 1; mv c.yml c.local.x": "a b d/t.x",
		"mv a e.x/run; new a":                                     "a b d/t.x e.x/run",
		"mv a e.x/a; new a":                                       "a b d/t.x e.x/a",
		"mv a e.x/a; mv b a":                                      "a d/t.x e.x/a",
		"mv a e.x/a.1; new a":                                     "a b d/t.x",
		"mv a backup.x/a; new a":                                  "a b d/t.x",
		"mv d e.x; new d/t.x":                                     "a b d/t.x e.x/t.x",
		"mv a c; mv b a":                                          "a c d/t.x",
		"mv d/t.x d/u.x; mv a d/t.x":                              "b d/t.x d/u.x",
		"mv d e; new d/n.x; mv a d/t.x":                           "b d/t.x e/t.x",
		"mv d d.x; new d/n.x; mv a d/t.x":                         "b d/t.x",
		"ln a c.x":                                                "a b d/t.x",
		"ln a c.x; rm a":                                          "b c.x d/t.x",
		"ln a c.x; mv a c":                                        "b c d/t.x",
		"ln a c.x; mv a a2":                                       "a2 b d/t.x",
		"ln a c.x; mv a a.x; new a; rm a.x":                       "a b d/t.x",
		"mv a a.x; new a; mv a a2":                                "a2 b d/t.x",
		"mv a a.x; new a; mv a a.y.x; new a; mv a c":              "b c d/t.x",
		"mv a a.x; new a; mv a a2; mv a2 a":                       "a b d/t.x",
		"ln a c.x; rm a; ln c.x e.x; rm c.x":                      "b d/t.x e.x",
		"new c.x; add c.x":                                        "a b c.x d/t.x",
		"new c.x; add c.x; mv c.x e.x":                            "a b d/t.x e.x",
		"new c.x; add c.x; add":                                   "a b d/t.x",
		"new .git/f; ln a .git/a; rm a":                           "b d/t.x",
	} {
		for _, moves := range []bool{false, true} {
			w := branchtest.New(t, map[string]string{".gitignore": "*.x\n", "a": "1", "b": "2", "d/t.x": "3"})
			b := w.Branch(branch.Options{})
			for command := range strings.SplitSeq(script, ";") {
				if must(t, shell(b, strings.Fields(command))); moves {
					saved := save(t, b, "")
					b = w.Branch(branch.Options{Resumes: true})
					must(t, b.Load(saved))
				}
			}
			w.Commit(b)
			if got := strings.Join(slices.Sorted(maps.Keys(w.Files()))[1:], " "); got != want {
				t.Errorf("%s (saved at each step: %v) leaves %s, want %s", script, moves, got, want)
			}
		}
	}
}
