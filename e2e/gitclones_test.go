package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A team has a mirror, and people with clones of it. The mirror never fetches from them, so its exports lack their commits.
// The repository "judge" has what real git makes of each person's and agent's own commits, each picked once.
type team struct {
	*cluster
	random *rand.Rand
	dir    string
	people []*person
	steps  []string
	words  int
	// forgotten counts the restores, and the times that `retain` has dropped the history.
	forgotten int
	tally     map[string]int
}

// A person works on one branch. Nobody makes a file twice, so no two changes conflict.
type person struct {
	clone string
	// pending are the patches that the workspace lacks.
	pending []string
	// isImported says that a rebase would copy an imported commit, which git itself would land again.
	isImported bool
	// run is the one under review, if any, which adds a file. forgotten is the team's count when it ended.
	run, file string
	// isApplied and isCounted say that it has been applied, and that its counter has landed either way.
	isApplied, isCounted bool
	forgotten            int
}

// Whatever people merge, rebase, clone or restore, an import lands just its new commits, or is refused for a true reason.
func TestImportsLandEachCommitOnce(t *testing.T) {
	t.Parallel()
	for seed := *gitSeed; seed < *gitSeed+*gitSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &team{cluster: upSmall(t), random: rand.New(rand.NewPCG(seed, 0)), dir: t.TempDir(), tally: map[string]int{}}
			m.ok("tenant", "set", "web", "--write-prefix", "p/web")
			m.ok("tenant", "set", "checked", "--required-check", "date +%s%N > p/stamp")
			m.in(".", "git init -q -b main mirror; mkdir mirror/web; echo 0 > mirror/web/keep; git -C mirror add .; git -C mirror commit -qm First; git clone -q mirror judge")
			m.ok("import", m.path("mirror"), "--prefix", "p")
			m.export()
			m.people = []*person{m.newPerson(), m.newPerson()}
			steps := []func(){m.work, m.work, m.export, m.develop, m.develop, m.update, m.update, m.land, m.land, m.review, m.apply}
			for n := range 48 {
				if n == 24 {
					[]func(){m.work, m.restore, m.outrun}[seed%3]()
				}
				steps[m.random.IntN(len(steps))]()
			}
			if t.Log("tally", m.tally); m.tally["landed"] == 0 {
				t.Error("no import landed")
			}
		})
	}
}

func (m *team) path(name string) string { return filepath.Join(m.dir, name) }

func (m *team) in(repo, script string) {
	m.t.Helper()
	m.steps = append(m.steps, repo+": "+script)
	shell(m.t, m.path(repo), script)
}

func (m *team) word(kind string) string {
	m.words++
	return fmt.Sprint(kind, m.words)
}

func (m *team) anyone() *person { return m.people[m.random.IntN(len(m.people))] }

func (m *team) newPerson() *person {
	p := &person{clone: m.word("clone")}
	m.in(".", "git clone -q --no-local -b branchyard mirror "+p.clone+"; git -C "+p.clone+" switch -qc feature")
	return p
}

// change returns a script that adds a file, or removes one of the newest that a repository has.
func (m *team) change(repo string) string {
	files := strings.Fields(shell(m.t, m.path(repo), "git ls-files 'web/file*' | sort -V | tail -n 3"))
	if len(files) > 0 && m.random.IntN(2) == 0 {
		return "rm " + files[m.random.IntN(len(files))]
	}
	return fmt.Sprintf("echo %x > web/%s", m.random.Uint64(), m.word("file"))
}

// pick has the judge take a patch, unless it has removed the same file already.
func (m *team) pick(patch string) {
	m.in("judge", "git apply --index "+patch+" || git apply --check --reverse "+patch+"; git commit -q --allow-empty -m Picked")
}

// patchOf saves a clone's last commit.
func (m *team) patchOf(clone string) string {
	patch := m.path(m.word("patch"))
	m.in(clone, "git show > "+patch)
	return patch
}

func (m *team) work() {
	script := m.change("judge")
	m.sh("cd p; " + script)
	m.in("judge", script+"; git add -A; git commit -qm Agent")
}

func (m *team) export() {
	m.steps = append(m.steps, m.ok("export", "--git", m.path("mirror"), "--prefix", "p", fmt.Sprint("--squash=", m.random.IntN(2) == 0)))
}

func (m *team) develop() {
	p := m.anyone()
	m.in(p.clone, m.change(p.clone)+"; git add -A; git commit -qm "+m.word("Commit"))
	p.pending = append(p.pending, m.patchOf(p.clone))
}

func (m *team) update() {
	m.export()
	p, how := m.anyone(), "--no-rebase --no-edit -X ours"
	if !p.isImported && m.random.IntN(2) == 0 {
		how = "--rebase -X theirs"
	}
	m.in(p.clone, "git pull -q "+how+" origin branchyard")
	// Git knows of no copy, so it may have undone a removal. The revision then says to keep the file.
	p.pending = slices.DeleteFunc(p.pending, func(patch string) bool {
		removed := regexp.MustCompile(`(?m)^--- a/(.*)`).FindSubmatch(succeeds(os.ReadFile(patch))(m.t))
		return removed != nil && m.has(p, string(removed[1]))
	})
}

func (m *team) has(p *person, file string) bool {
	_, err := os.Stat(filepath.Join(m.dir, p.clone, file))
	return err == nil
}

// review gives a person a dry run's branch in place of their own.
func (m *team) review() {
	p := m.newPerson()
	p.run, p.file, p.forgotten = m.word("run"), "web/"+m.word("file"), m.forgotten
	m.sh(fmt.Sprintf("cd p; echo %x > %s; branchyard counter add %s 1", m.random.Uint64(), p.file, p.run), "--dry-run", "--id", p.run)
	m.in(p.clone, "git switch -q --detach; git branch -qD feature")
	m.ok("export", "--git", m.path(p.clone), "--prefix", "p", "--run", p.run, "--branch", "feature", fmt.Sprint("--squash=", m.random.IntN(2) == 0))
	m.in(p.clone, "git switch -q feature")
	p.pending = []string{m.patchOf(p.clone)}
	m.people[m.random.IntN(len(m.people))] = p
}

func (m *team) apply() {
	if p := m.anyone(); p.run != "" && !p.isApplied && !p.isImported && p.forgotten == m.forgotten {
		m.steps = append(m.steps, m.ok("apply", p.run))
		m.pick(p.pending[0])
		p.pending, p.isApplied, p.isCounted = p.pending[1:], true, true
	}
}

func (m *team) restore() {
	file := m.path("backup")
	m.ok("backup", file)
	m.ok("down")
	m.cluster = newCluster(m.t)
	m.ok("up", "--sequencers", "1", "--stores", "1", "--gateways", "1", "--workers", "1")
	m.steps = append(m.steps, m.ok("restore", file))
	m.forgotten++
}

func (m *team) outrun() {
	m.export()
	old := fmt.Sprint(m.run("true", "--dry-run").Fork)
	m.ok("retain", "1")
	eventually(m.t, "the history is dropped", func() bool {
		m.ok("counter", "add", "n", "1")
		return m.try("ls", "--at", old).code != 0
	})
	m.steps = append(m.steps, m.ok("retain", "100000"))
	m.forgotten++
}

func (m *team) land() {
	p := m.anyone()
	from, user := p.clone, []string{"", "", "web", "checked"}[m.random.IntN(4)]
	// What each refusal may say, if it has that reason.
	reasons := map[string]bool{
		"already_done":         p.isApplied,
		"has forgotten":        p.run != "" && p.forgotten < m.forgotten,
		"apply that run first": p.run != "" && !p.isApplied && user != "",
		"copies version":       p.run != "" && p.forgotten < m.forgotten,
		"a restore kept only":  m.forgotten > 0,
	}
	if m.random.IntN(3) == 0 {
		from, reasons["--unshallow"] = m.word("shallow"), true
		m.in(".", fmt.Sprintf("git clone -q --depth %d file://%s %s", 1+m.random.IntN(4), m.path(p.clone), from))
	}
	importer := m.cluster
	if user != "" {
		importer = m.as(user)
	}
	got := importer.try("import", m.path(from), "--prefix", "p")
	m.steps = append(m.steps, fmt.Sprintf("import of %s as %q: %v", from, user, got))
	outcome := "landed"
	if got.code == 0 {
		for _, patch := range p.pending {
			m.pick(patch)
		}
		p.isCounted = p.isCounted || !p.isImported && p.run != "" && m.has(p, p.file) // or the reviewer has taken it all out
		p.pending, p.isImported = nil, true
	} else {
		outcome = ""
		for reason, holds := range reasons {
			if holds && strings.Contains(got.stderr, reason) {
				outcome = reason
			}
		}
	}
	if m.tally[outcome]++; outcome == "" {
		m.t.Fatalf("the import was refused for no reason, after\n%s", strings.Join(m.steps, "\n"))
	}
	m.compare(p)
}

func (m *team) compare(p *person) {
	var want []string
	for _, file := range succeeds(os.ReadDir(m.path("judge/web")))(m.t) {
		want = append(want, file.Name())
	}
	got := strings.Fields(m.ok("ls", "p/web"))
	for n := range got {
		got[n] = filepath.Base(got[n])
	}
	if !slices.Equal(got, want) {
		m.t.Fatalf("the workspace has %v, and git %v, after\n%s", got, want, strings.Join(m.steps, "\n"))
	}
	if p.run == "" {
		return
	}
	if count := strings.TrimSpace(m.ok("counter", "get", p.run)); count != map[bool]string{true: "1", false: "0"}[p.isCounted] {
		m.t.Fatalf("the counter of %s is %s, after\n%s", p.run, count, strings.Join(m.steps, "\n"))
	}
}
