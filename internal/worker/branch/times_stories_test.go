package branch_test

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/workspace/filetime"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A makefile has a rule on each line: the target, and its prerequisites. The first is the goal. Targets that begin with
// "i" are ignored, and the folder "src" stands for all of its files.
type makefile [][]string

var makefiles = []makefile{
	{{"out", "a", "b"}},
	{{"out", "io", "b"}, {"io", "a"}},
	{{"out", "gen", "b"}, {"gen", "a"}},
	{{"iout", "gen", "b"}, {"gen", "a"}},
	{{"iout", "io", "b"}, {"io", "a"}},
	{{"out", "gen", "other"}, {"gen", "a"}, {"other", "b"}},
	{{"out", "src", "a"}},
}

// In these the folder "site" is a target, and only the rule "bump" rewrites "version".
var laterMakefiles = []makefile{
	{{"site", "a", "b"}},
	{{"out", "site", "b"}, {"site", "a"}},
	{{"iout", "site", "b"}, {"site", "gen"}, {"gen", "a"}},
	{{"out", "site", "src"}, {"site", "a"}},
	{{"out", "a", "version"}},
	{{"out", "gen", "a"}, {"gen", "version"}},
}

func (m makefile) prerequisites(target string) []string {
	if i := slices.IndexFunc(m, func(rule []string) bool { return rule[0] == target }); i >= 0 {
		return m[i][1:]
	}
	return nil
}

// A story has an agent and its rivals edit and build one project. Whenever make ends, its outputs must be current.
type story struct {
	*testing.T
	random  *rand.Rand
	w       *branchtest.Workspace
	options branch.Options
	rules   makefile
	// lands says that an apply with no misfit is committed, as the runtime does, and that the agent does not go on with it.
	lands  bool
	serial int
	told   []string
}

func (s *story) check(err error) {
	if s.Helper(); err != nil {
		s.Fatalf("%v, with the rules %v, after:\n%s", err, s.rules, strings.Join(s.told, "\n"))
	}
}

func (s *story) pick(from ...string) string { return from[s.random.IntN(len(from))] }

func (s *story) pause() {
	s.w.Pass(time.Duration(1+s.random.IntN(1<<s.random.IntN(21))) * time.Microsecond)
}

// A program uses a branch through its mount.
type program struct {
	*story
	fs branch.FS
}

func (s *story) program(b *branch.Branch, builds bool) program {
	p := program{story: s, fs: branch.FS{Branch: b, Builds: func() bool { return builds }}}
	if s.serial++; builds {
		id := uint32(s.serial)
		p.fs.BuildTools = func() ([]uint32, bool) { return []uint32{id}, false }
	}
	return p
}

// asMake returns the tool itself, of which a program that builds is a descendant.
func (p program) asMake() program {
	ids, _ := p.fs.BuildTools()
	p.fs.BuildTools = func() ([]uint32, bool) { return ids, true }
	return p
}

// timeOf returns zero for a missing path.
func (p program) timeOf(path string) int64 {
	p.pause()
	info, err := p.fs.Stat(path)
	if branch.Errno(err) != syscall.ENOENT {
		p.check(err)
	}
	if lead := info.MtimeNs - p.w.Now().UnixNano(); lead > 0 {
		p.check(fmt.Errorf("%s is %d ns ahead of the clock", path, lead))
	}
	return info.MtimeNs
}

// glance is a look whose answer is not needed. It draws nothing in the first makefiles' stories, so that their seeds
// still show what they once did.
func (p program) glance(path string) {
	if !slices.ContainsFunc(makefiles, func(m makefile) bool { return &m[0] == &p.rules[0] }) {
		p.pause()
	}
	_, err := p.fs.Stat(path)
	p.check(err)
}

// sources returns the part of a file that says which sources it stands for.
func (p program) sources(path string) (text string) {
	if path == "src" {
		entries, err := p.fs.List(path)
		p.check(err)
		return fmt.Sprint(entries)
	}
	if path == "site" {
		path = "site/page"
	}
	text, _, _ = strings.Cut(p.read(path), "\n")
	return text
}

func (p program) read(path string) string {
	data := make([]byte, 1<<10)
	n, err := p.fs.ReadAt(path, data, 0)
	p.check(err)
	return string(data[:n])
}

// write adds a line that no other write has, as a build's date is.
func (p program) write(path, text string) {
	if p.serial++; p.timeOf(path) == 0 {
		_, err := p.fs.Create(path, 0o644)
		p.check(err)
	}
	p.check(errors.Join(p.fs.Truncate(path, 0), p.fs.WriteAt(path, fmt.Appendf(nil, "%s\n%05d", text, p.serial), 0)))
}

// build runs a rule. That of "site" makes a page, and a subfolder that comes and goes.
func (p program) build(target, text string) {
	if target != "site" {
		p.write(target, text)
		return
	}
	if p.timeOf("site") == 0 {
		_, err := p.fs.Mkdir("site")
		p.check(err)
	}
	if p.write("site/page", text); p.random.IntN(3) == 0 && p.timeOf("site/more") == 0 {
		_, err := p.fs.Mkdir("site/more")
		p.check(err)
		p.write("site/more/page", text)
	} else if p.random.IntN(3) == 0 && p.timeOf("site/more/page") != 0 {
		p.check(errors.Join(p.fs.Remove("site/more/page"), p.fs.Rmdir("site/more")))
	}
	p.check(p.fs.Touch("site"))
}

// make returns what a target should hold.
func (p program) make(target string, always bool) (want string) {
	prerequisites := p.rules.prerequisites(target)
	if prerequisites == nil {
		return p.sources(target)
	}
	tool := p.asMake()
	tool.glance("Makefile")
	outdated := always || tool.timeOf(target) == 0
	for _, path := range prerequisites {
		want += p.make(path, always)
		outdated = tool.timeOf(path) > tool.timeOf(target) || outdated
	}
	if outdated {
		p.build(target, want)
		tool.glance(target)
	} else if got := p.sources(target); got != want {
		p.check(fmt.Errorf("make kept %s, which has %q and should have %q", target, got, want))
	}
	return want
}

func (s *story) act(who string, b *branch.Branch) {
	person, tool := s.program(b, false), s.program(b, true)
	verb := s.pick("edit", "edit", "edit", "make", "make", "make", "make -B", "make only", "format", "note", "look", "chmod", "rename", "add or remove")
	source, output := s.pick("a", "b"), s.rules[s.random.IntN(len(s.rules))][0]
	if verb == "add or remove" && slices.ContainsFunc(s.rules, func(rule []string) bool { return slices.Contains(rule, "version") }) {
		verb = "bump"
	} else if output == "site" && verb != "make only" {
		if output = "site/page"; verb == "rename" { // on any disk, a folder that loses a file by hand looks current
			output = "NEWS"
		}
	}
	s.told = append(s.told, fmt.Sprintf("%s: %s (%s, %s)", who, verb, source, output))
	switch s.serial++; verb {
	case "edit":
		person.write(source, fmt.Sprintf("%s%04d", source, s.serial))
	case "format":
		if !strings.Contains(tool.read(source), "\nformatted") {
			tool.write(source, tool.sources(source)+"\nformatted")
		}
	case "bump":
		tool.write("version", fmt.Sprintf("v%04d", s.serial))
		if s.serial%2 == 0 { // as in make bump all
			tool.make(s.rules[0][0], false)
		}
	case "note":
		person.write(s.pick("NEWS", "ilog"), "")
	case "make", "make -B":
		tool.make(s.rules[0][0], verb == "make -B")
	case "make only":
		tool.make(output, s.random.IntN(2) == 0)
	case "look":
		if path := s.pick(source, output); person.timeOf(path) != 0 {
			person.sources(path)
		}
	case "chmod":
		if path := s.pick(source, output); person.timeOf(path) != 0 {
			s.check(person.fs.Chmod(path, 0o700|s.random.Uint32N(8)))
		}
	case "rename": // it goes aside, and perhaps comes back in a later commit
		if has, aside := person.timeOf(output) != 0, person.timeOf(output+".old") != 0; has && !aside {
			s.check(person.fs.Rename(output, output+".old"))
		} else if aside && !has {
			s.check(person.fs.Rename(output+".old", output))
		}
	default:
		if path := "src/" + source; person.timeOf(path) == 0 {
			person.write(path, "")
		} else {
			s.check(person.fs.Remove(path))
		}
	}
}

func (s *story) branch() *branch.Branch {
	s.pause()
	return s.w.Branch(s.options)
}

func (s *story) rival() {
	b := s.branch()
	for range 1 + s.random.IntN(3) {
		s.act("a rival", b)
	}
	s.w.Commit(b)
}

// cross does something to the agent's branch, and returns the one that it goes on with.
func (s *story) cross(b *branch.Branch) *branch.Branch {
	verb := s.pick("refresh", "refresh", "repair", "move", "snapshot", "apply", "check", "commit")
	s.told = append(s.told, verb)
	guard := branch.Guard{Judge: s.w}
	var err error
	switch s.pause(); verb {
	case "refresh":
		_, err = b.RefreshAfterAbort(s.w, guard)
	case "repair":
		if _, err = b.Seal(); err == nil {
			_, err = b.Repair(guard)
		}
	case "move":
		saved := save(s.T, b)
		b = s.branch()
		err = b.Load(saved)
	case "snapshot":
		saved := save(s.T, b)
		b = s.branch()
		_, err = b.Resume(saved, nil, s.w)
	case "apply":
		return s.apply(b)
	case "check":
		return s.land(b, true)
	default:
		return s.land(b, false)
	}
	if errors.Is(err, branch.ErrCannotRepair) {
		return s.branch()
	}
	s.check(err)
	return b
}

// apply makes on a new branch those of another's changes that fit, as before the repair of an apply.
func (s *story) apply(from *branch.Branch) *branch.Branch {
	kept, _, err := from.Keep(func(int64) error { return nil })
	s.check(err)
	slices.SortStableFunc(kept.Mutations, func(x, y *pb.Mutation) int { return cmp.Compare(x.MtimeNs, y.MtimeNs) })
	b, fork := s.branch(), s.w.At(kept.Fork)
	var leftOut []string
	for _, m := range kept.Mutations {
		found, err := fork.Lookup(s.Context(), []string{m.Key}, true)
		s.check(err)
		if before := branch.Stored(fork, m.Key, found[0]); m.Edit != nil {
			err = b.TransplantEdit(before, m, kept.Fork)
		} else {
			err = b.Transplant(m.Key, before, branch.Bytes(m.Mode, m.Body.GetInline()).KeptAs(m, kept.Fork))
		}
		if errors.Is(err, branch.ErrDiverged) {
			leftOut = append(leftOut, m.Key)
		} else {
			s.check(err)
		}
	}
	if b.TieRenames(kept); len(leftOut) == 0 && s.lands {
		s.check(branch.KeepCurrent(b, kept))
		for range s.random.IntN(2) {
			s.rival()
		}
		return s.land(b, s.random.IntN(2) == 0)
	}
	_, err = b.OweMisfits(kept, leftOut, leftOut)
	s.check(err)
	return b
}

// land commits a branch if it can, with whatever a check has built.
func (s *story) land(b *branch.Branch, checked bool) *branch.Branch {
	if checked {
		_, err := b.Seal()
		s.check(err)
		if b, err = forCheck(s.T, s.w, b); err != nil {
			s.told = append(s.told, err.Error())
			return s.branch()
		}
		s.program(b, true).make(s.rules[0][0], false)
	}
	s.told = append(s.told, fmt.Sprint("conflicts: ", s.w.Commit(b)))
	return s.branch()
}

func (s *story) play() {
	b := s.branch()
	for range 10 {
		for range s.random.IntN(4) {
			s.act("the agent", b)
		}
		for range s.random.IntN(3) {
			s.rival()
		}
		b = s.cross(b)
	}
	s.program(b, true).make(s.rules[0][0], false)
}

func TestNoStaleOutputIsTakenForCurrent(t *testing.T) {
	seeds := []uint64{1627, 3409, 3801, 7396, 12709, 15143, 34325} // each has shown a fault
	for seed := range uint64(1500) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { newStory(t, seed).play() })
	}
	seeds = []uint64{3669, 10002, 12534, 20318, 48963}
	for seed := range uint64(900) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("later seed ", seed), func(t *testing.T) {
			s := newStory(t, seed)
			s.rules, s.lands = laterMakefiles[seed%uint64(len(laterMakefiles))], s.random.IntN(2) == 0
			s.play()
		})
	}
}

func newStory(t *testing.T, seed uint64) *story {
	w := branchtest.New(t, map[string]string{".gitignore": "i*\n", "Makefile": "", "version": "v", "a": "a", "b": "b", "src/stays": ""})
	return &story{
		T: t, random: rand.New(rand.NewPCG(seed, 0)), w: w, rules: makefiles[seed%uint64(len(makefiles))],
		options: branch.Options{WriteTimes: &filetime.Issuer{Sleep: w.Pass}, Resumes: true},
	}
}

func TestNoStaleOutputIsTakenForCurrentUnderMergeRules(t *testing.T) {
	policies := []string{"", "path = 'out'", "path = '*'", "path = 'b'\nreaders = 'tolerate'"}
	for seed := range uint64(1200) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newStory(t, seed)
			if policy := policies[seed%uint64(len(policies))]; policy != "" {
				s.w.SetPolicy("[[merge]]\nrule = 'lines'\n" + policy)
			}
			s.lands = true
			s.play()
		})
	}
}

func TestAMoveGivesAFileOfTheSameSizeALaterSecond(t *testing.T) {
	for name, ours := range map[string]doing{"read": look("stat", "n"), "written": all(write("n", "7\n"), look("stat", "n"))} {
		w := workspace(t)
		land(t, w, write("n", "6\n"))
		w.Pass(10 * time.Millisecond)
		b := w.Branch(branch.Options{WriteTimes: &filetime.Issuer{Sleep: w.Pass}})
		must(t, ours(b))
		refresh := func(text string) (agent.Info, time.Duration) {
			land(t, w, write("n", text))
			w.Pass(10 * time.Millisecond)
			began := w.Now()
			_, err := b.RefreshAfterAbort(w, branch.Guard{Judge: w})
			must(t, err)
			info, err := branch.FS{Branch: b}.Stat("n")
			must(t, err)
			return info, w.Now().Sub(began)
		}
		before := time.Unix(0, timeOf(t, b, "n"))
		for _, text := range []string{"8\n", "9\n"} {
			if _, waited := refresh("another size" + text); waited > 5*time.Millisecond {
				t.Errorf("%s: a file of another size made a move wait for %v", name, waited)
			}
			info, _ := refresh(text)
			after := time.Unix(0, info.MtimeNs)
			if after.Unix() <= before.Unix() || after.After(w.Now()) {
				t.Errorf("%s: the time went from %v to %v, and the clock shows %v", name, before, after, w.Now())
			}
			before = after
		}
	}
}

// A refresh that makes no read stale passes a change to a folder that only make has looked at.
func TestAFolderIsDatedAgainAtEachVersion(t *testing.T) {
	s := newStory(t, 0)
	s.rules = makefile{{"out", "src"}}
	rival := s.branch()
	s.program(rival, true).make("out", false)
	s.w.Commit(rival)

	b := s.branch()
	tool := s.program(b, true).asMake()
	tool.timeOf("Makefile")
	tool.timeOf("src")
	rival = s.branch()
	s.program(rival, false).write("src/new", "")
	s.w.Commit(rival)
	_, err := b.Refresh(s.w)
	must(t, err)
	tool.make("out", false)
}

// Until make runs, both agents make the same calls. Only its rules say which of the two files is the output.
func TestAnUnmarkedOutputIsOlderThanItsSourceWhoeverWroteIt(t *testing.T) {
	for _, rules := range []makefile{{{"a", "b"}}, {{"b", "a"}}} {
		s := newStory(t, 0)
		s.rules = rules
		land(t, s.w, write("Makefile", fmt.Sprintf("all: lint %s\nlint: %s\n%[1]s: %[2]s\n\tcp $< $@\n", rules[0][0], rules[0][1])))
		b, rival := s.branch(), s.branch()
		s.program(b, false).read("a")
		s.program(b, false).write("b", "ours")
		s.program(rival, false).write("a", "theirs")
		s.w.Commit(rival)
		_, err := b.Refresh(s.w)
		must(t, err)
		tool := s.program(b, true)
		tool.asMake().glance("Makefile")
		tool.asMake().glance(rules[0][1]) // for lint
		tool.make(rules[0][0], false)
	}
}

func TestARefreshAfterASnapshotGivesAFileOfTheSameSizeALaterSecond(t *testing.T) {
	w := workspace(t)
	w.Pass(w.Now().Truncate(time.Second).Add(1100 * time.Millisecond).Sub(w.Now()))
	land(t, w, write("n", "6\n"))
	w.Pass(10 * time.Millisecond)
	options := branch.Options{WriteTimes: &filetime.Issuer{Sleep: w.Pass}, Resumes: true}
	b := w.Branch(options)
	before, saved := timeOf(t, b, "n"), save(t, b)
	land(t, w, write("n", "7\n"))
	w.Pass(10 * time.Millisecond)
	b = w.Branch(options)
	_, err := b.Resume(saved, nil, w)
	must(t, err)
	_, err = b.Refresh(w)
	must(t, err)
	if after := timeOf(t, b, "n"); after/1e9 <= before/1e9 {
		t.Errorf("the time went from %d to %d", before, after)
	}
}

func TestAFolderKeepsItsDateUntilItsNamesChange(t *testing.T) {
	const date = 1_000_000_000_000_000_000
	s := newStory(t, 0)
	b := s.branch()
	s.program(b, false).write("src/new", "")
	must(t, errors.Join(branch.FS{Branch: b}.SetMtime("src", date), b.Rename("src", "moved")))
	saved := save(t, b)
	b = s.branch()
	must(t, b.Load(saved))
	p := s.program(b, false)
	if got := p.timeOf("moved"); got != date {
		t.Errorf("after a rename and a move, the folder has the time %d", got)
	}
	if p.write("moved/newer", ""); p.timeOf("moved") == date {
		t.Error("a new name left the folder its date")
	}
}
