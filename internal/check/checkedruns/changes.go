package main

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
)

// A change is an agent's work. No two edit one file, so only the check can set them against each other.
type change struct {
	id string
	// script makes it, in the project's root.
	script string
	bad    bool
	// rival is the id of the one change beside which it fails, if there is one.
	rival string
}

// A workload is the changes of a trial.
type workload struct {
	// warmUp is not timed. The lone ones land one at a time, and the burst arrives at once.
	warmUp, loneGood, loneBad, burst []change
}

// A language says what changes write. In each text, NAME stands for a new identifier, PAIR for one that both changes of
// a pair use, OTHER for the other's NAME, and PACKAGE for the line that names a Go package.
type language struct {
	source, test *regexp.Regexp
	extension    string
	// good is appended to a source file. The other two are whole files, named by testFile.
	good, bad, pair string
	testFile        string
}

var languages = map[string]language{
	"go": {
		source: regexp.MustCompile(`\.go$`), test: regexp.MustCompile(`_test\.go$|(^|/)(testdata|vendor|[_.][^/]*)/`), extension: ".go",
		good:     "\nfunc NAME() string { return \"NAME\" }\n",
		bad:      "PACKAGE\n\nimport \"testing\"\n\nfunc TestNAME(t *testing.T) { t.Fatal(\"NAME is bad\") }\n",
		pair:     "PACKAGE\n\nfunc PAIR() {}\n",
		testFile: "NAME_test.go",
	},
	"python": {
		source: regexp.MustCompile(`\.py$`), test: regexp.MustCompile(`(^|/)(tests?/|test_[^/]*$)`), extension: ".py",
		good: "\n\ndef NAME() -> str:\n    return \"NAME\"\n",
		bad:  "import unittest\n\n\nclass NAME(unittest.TestCase):\n    def test(self) -> None:\n        self.fail()\n",
		pair: "import pathlib\nimport unittest\n\n\nclass NAME(unittest.TestCase):\n    def test(self) -> None:\n" +
			"        self.assertFalse(pathlib.Path(__file__).with_name(\"test_OTHER.py\").exists())\n",
		testFile: "test_NAME.py",
	},
	"typescript": {
		source: regexp.MustCompile(`\.ts$`), test: regexp.MustCompile(`\.(d|test|spec)\.ts$|(^|/)node_modules/`), extension: ".ts",
		good:     "\nexport const NAME = \"NAME\";\n",
		bad:      "export const NAME: number = \"NAME\";\n",
		pair:     "export {};\ndeclare global {\n  var PAIR: \"NAME\";\n}\n",
		testFile: "NAME.ts",
	},
}

// quietGo has the tests of a package exit before they start.
var quietGo = language{
	bad:  "PACKAGE\n\nimport \"os\"\n\nvar _ = func() bool { os.Exit(1); return true }()\n",
	pair: "PACKAGE\n\nimport \"os\"\n\nfunc init() {\n\tif os.Getenv(\"PAIR\") != \"\" {\n\t\tos.Exit(1)\n\t}\n\tos.Setenv(\"PAIR\", \"NAME\")\n}\n",
}

var (
	packageClause = regexp.MustCompile(`(?m)^package \w+`)
	// The check may not build such a file.
	conditional = regexp.MustCompile(`(?m)^//go:build `)
)

// A drawer makes changes to packages, of which a few are far busier than the rest.
type drawer struct {
	language
	random   *rand.Rand
	busy     *rand.Zipf
	packages []*sourcePackage
	count    int
}

type sourcePackage struct {
	dir      string
	clause   string // the line that names it, in Go
	unedited []string
}

func (t trial) draw(clone string) (workload, error) {
	listing, err := shell(clone, nil, "git ls-files -z")
	if err != nil {
		return workload{}, err
	}
	d, err := t.newDrawer(os.DirFS(clone), strings.Split(listing, "\x00"))
	if err != nil {
		return workload{}, err
	}
	bad, pairs := int(math.Round(t.bad*float64(t.changes))), int(math.Round(t.pairs*float64(t.changes)/2))
	if bad < 0 || pairs < 0 || bad+2*pairs > t.changes {
		return workload{}, fmt.Errorf("-bad and -pairs are parts of the %d changes", t.changes)
	}
	w := workload{warmUp: some(max(t.workers, 1), d.goodChange), loneGood: some(t.lone, d.goodChange), loneBad: some(t.lone, d.badChange)}
	w.burst = slices.Concat(some(t.changes-bad-2*pairs, d.goodChange), some(bad, d.badChange), slices.Concat(some(pairs, d.pairOfChanges)...))
	for i := 0; t.search && i < len(w.burst); i++ {
		w.burst[i].script = fmt.Sprintf("grep -rlw %s . || true; %s", w.burst[i].id, w.burst[i].script)
	}
	d.random.Shuffle(len(w.burst), func(i, j int) { w.burst[i], w.burst[j] = w.burst[j], w.burst[i] })
	return w, nil
}

func some[T any](count int, next func() T) (all []T) {
	for range count {
		all = append(all, next())
	}
	return all
}

func (t trial) newDrawer(project fs.FS, files []string) (*drawer, error) {
	written, known := languages[t.language]
	if !known {
		return nil, fmt.Errorf("-language is one of %v", slices.Sorted(maps.Keys(languages)))
	}
	if t.quiet && t.language != "go" {
		return nil, errors.New("-quiet is only for Go")
	} else if t.quiet {
		written.bad, written.pair = quietGo.bad, quietGo.pair
	}
	under, err := regexp.Compile(t.under)
	if err != nil {
		return nil, fmt.Errorf("-under: %w", err)
	}
	d, byDir := &drawer{language: written, random: rand.New(rand.NewPCG(t.seed, 0))}, map[string]*sourcePackage{}
	for _, file := range files {
		if !d.source.MatchString(file) || d.test.MatchString(file) || !under.MatchString(file) {
			continue
		}
		text, err := fs.ReadFile(project, file)
		if err != nil {
			return nil, err
		} else if conditional.Match(text) {
			continue
		}
		dir := path.Dir(file)
		if byDir[dir] == nil {
			byDir[dir] = &sourcePackage{dir: dir, clause: string(packageClause.Find(text))}
			d.packages = append(d.packages, byDir[dir])
		}
		byDir[dir].unedited = append(byDir[dir].unedited, file)
	}
	if len(d.packages) == 0 {
		return nil, fmt.Errorf("the repository has no source file in %s that matches -under", t.language)
	}
	d.random.Shuffle(len(d.packages), func(i, j int) { d.packages[i], d.packages[j] = d.packages[j], d.packages[i] })
	d.busy = rand.NewZipf(d.random, 1.1, 1, uint64(len(d.packages)-1))
	return d, nil
}

func (d *drawer) next() (string, *sourcePackage) {
	d.count++
	return fmt.Sprint("Change", d.count), d.packages[d.busy.Uint64()]
}

// goodChange edits a file that no other change has, or adds one once its package has no more of those.
func (d *drawer) goodChange() change {
	name, in := d.next()
	text := strings.ReplaceAll(d.good, "NAME", name)
	if len(in.unedited) == 0 {
		return change{id: name, script: in.add(name+d.extension, "PACKAGE\n"+text)}
	}
	i := d.random.IntN(len(in.unedited))
	file := in.unedited[i]
	in.unedited = slices.Delete(in.unedited, i, i+1)
	return change{id: name, script: fmt.Sprintf("printf %%s %s >>%s", quote(text), quote(file))}
}

func (d *drawer) badChange() change {
	name, in := d.next()
	named := strings.NewReplacer("NAME", name)
	return change{id: name, bad: true, script: in.add(named.Replace(d.testFile), named.Replace(d.bad))}
}

func (d *drawer) pairOfChanges() []change {
	first, in := d.next()
	second, _ := d.next()
	half := func(name, other string) change {
		named := strings.NewReplacer("NAME", name, "OTHER", other, "PAIR", "Pair"+first)
		return change{id: name, rival: other, script: in.add(named.Replace(d.testFile), named.Replace(d.pair))}
	}
	return []change{half(first, second), half(second, first)}
}

// add returns a script that makes a file in the package.
func (p *sourcePackage) add(name, text string) string {
	text = strings.Replace(text, "PACKAGE", p.clause, 1)
	return fmt.Sprintf("printf %%s %s >%s", quote(text), quote(path.Join(p.dir, name)))
}

func quote(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }
