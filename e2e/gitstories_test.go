package e2e

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// An agent's steps change the first lines of files, and rivals the last. None asks for the past. Their capitals are drawn as
// those of gitSteps are, and a name that is no branch yet is found by git itself.
var (
	storyFiles = []string{"top", "a/f", "a/b/f", "far/x/f", "z/f"}
	storySteps = []string{
		"sed -i 1imine-N FILE", "sed -i 1imine-N FILE; git commit -qam N", "echo mine-N > FILE-N; git add -A; git commit -qm N",
		"sed -i 1imine-N FILE; git add FILE", "sed -i 1imine-N FILE; git stash", "git stash pop", "git stash -u", "git reset --hard",
		"git checkout -- FILE", "git restore --staged --worktree .", "git checkout -b new-N",
		"git switch -c side; sed -i 1imine-N FILE; git commit -qam N; git switch main", "git merge --no-edit side", "git cherry-pick side",
		"git merge --no-edit", "git merge --no-edit --autostash", "git merge --squash", "git pull --no-rebase --no-edit",
		"git cherry-pick up/feature", "git switch feature", "git switch main", "git switch feature; git merge --no-edit main",
		"git config alias.m 'merge --no-edit'; git m",
	}
	storyWords = regexp.MustCompile(`FILE|N\b`)
	rivalLines = regexp.MustCompile(`(?m)^.*:rival-\d+\n`)
)

// A gitStory is told in an open branch and in a plain clone, which meets no rival.
type gitStory struct {
	openBranch
	random     *rand.Rand
	dir, clone string
	told       strings.Builder
	rivals     []string
	// parted says that the branch has told its agent of something that the clone has not.
	parted bool
}

// Whatever happens between its steps, a story that lands has every rival's line, and unless it was told otherwise, all that the clone has.
func TestRandomGitStoriesLandAsInAClone(t *testing.T) {
	c, origin := up(t, twoWorkers...), t.TempDir()
	shell(t, origin, "git init -q -b main; git commit -q --allow-empty -m Start")
	c.setPolicy("[[merge]]\npath = \"**/f\"\nrule = \"lines\"\n")
	var compared int
	for _, seed := range append(sequenceSeeds(3), 2105315549321644381, 6612496955291281765) { // the last two once lost work
		s := newGitStory(c, origin, seed)
		for n := range 6 {
			s.step(n)
			if n%2 == 0 {
				s.event(n, seed%3 == 0 && n == 2, seed%6 == 1 && n == 2)
			}
		}
		if c = s.cluster; s.land() {
			compared++
		} else {
			t.Log("it has parted from its clone:", &s.told)
		}
	}
	if compared == 0 {
		t.Error("no story was compared with its clone")
	}
	t.Log(compared, "stories were compared")
}

// newGitStory imports a folder of its own, and gives it a branch upstream that changes files which the run has not touched.
func newGitStory(c *cluster, origin string, seed uint64) *gitStory {
	s := &gitStory{random: rand.New(rand.NewPCG(seed, 0)), dir: fmt.Sprint("s", seed), clone: c.t.TempDir()}
	shell(c.t, origin, "git switch -q main; mkdir "+s.dir+"; cd "+s.dir+"; for f in gone/f "+strings.Join(storyFiles, " ")+
		"; do mkdir -p $(dirname $f); seq -f \"$f %g\" 12 > $f; done; git add .; git commit -qm "+s.dir)
	c.ok("import", origin)
	shell(c.t, origin, "git switch -qC feature; cd "+s.dir+`; sed -i 6s/$/-upstream/ a/b/f far/x/f; rm -r gone; mkdir -p made/deep
		echo upstream > made/deep/f; git add -A; git commit -qm Feature; git switch -q main`)
	shell(c.t, s.clone, "git clone -q -o up "+origin+" .; git branch -qu up/feature")
	s.openBranch = c.open()
	s.exec("branchyard refresh; " + fetching(c.t, origin))
	fmt.Fprintln(&s.told, "seed", seed)
	return s
}

func (s *gitStory) pick(list ...string) string { return list[s.random.IntN(len(list))] }

func (s *gitStory) step(n int) {
	drawn := map[string]string{"FILE": s.dir + "/" + s.pick(storyFiles...), "N": fmt.Sprint(n)}
	step := storyWords.ReplaceAllStringFunc(s.pick(storySteps...), func(word string) string { return drawn[word] })
	script := "set +e; (set -e; " + step + ") >/dev/null 2>ERRORS; echo $?"
	want := shell(s.t, s.clone, strings.Replace(script, "ERRORS", "/dev/null", 1))
	got := s.try(s.script(strings.Replace(script, "ERRORS", "&2", 1))...)
	fmt.Fprintf(&s.told, "$ %s\n%s", step, got.stderr)
	if got.stdout != want && len(s.rivals) == 0 {
		s.t.Errorf("the clone's step ends otherwise, after\n%s", &s.told)
	}
	s.parted = s.parted || got.stdout != want
}

// event lands a rival, which the branch then passes in some way, or not yet.
func (s *gitStory) event(n int, moves, isRestored bool) {
	file := s.dir + "/" + s.pick(storyFiles...)
	s.sh(fmt.Sprintf("echo rival-%d >> %s", n, file))
	s.rivals = append(s.rivals, fmt.Sprintf("%s:rival-%d\n", file, n))
	way := s.pick("refresh", "refresh", "snapshot", "nothing")
	switch {
	case moves:
		way += " after a move"
		s.move(s.openBranch)
	case isRestored:
		way = "snapshot and restore"
	}
	fmt.Fprintf(&s.told, "a rival changes %s, and then: %s\n", file, way)
	if strings.HasPrefix(way, "snapshot") {
		snapshot, c := strings.TrimSpace(s.ok("branch", "snapshot", s.id, "--keep", "/tmp")), s.cluster
		if s.try("branch", "close", s.id); isRestored {
			c, _ = c.restored()
		}
		s.openBranch = c.open("--from", snapshot)
	}
	if !strings.HasPrefix(way, "nothing") {
		s.refresh()
	}
}

func (s *gitStory) refresh() {
	got := s.try("branch", "refresh", "--json", s.id)
	fmt.Fprint(&s.told, got.stdout, got.stderr)
	s.parted = s.parted || got.code != 0 || strings.Contains(got.stdout, `"dropped":true`)
}

// land reports whether what landed could be compared with the clone.
func (s *gitStory) land() bool {
	s.refresh()
	if got := s.try("branch", "commit", "--json", s.id); got.code != 0 {
		s.try("branch", "close", s.id)
		if !s.parted && !strings.Contains(got.stdout, "git_undo") {
			s.t.Errorf("got %v, after\n%s", got, &s.told)
		}
		return false
	}
	list := "/usr/bin/find " + s.dir + " -type f | LC_ALL=C sort | xargs /bin/grep -H ''"
	landed := s.sh(list, "--dry-run")
	if slices.ContainsFunc(s.rivals, func(line string) bool { return !strings.Contains(landed, line) }) {
		s.t.Errorf("a rival's line is gone, after\n%s", &s.told)
	}
	got, want := rivalLines.ReplaceAllString(landed, ""), shell(s.t, s.clone, list)
	if got != want && !s.parted {
		s.t.Errorf("the clone has other files, after\n%s", &s.told)
		sameAsGit(s.t, got, want)
	}
	return !s.parted
}
