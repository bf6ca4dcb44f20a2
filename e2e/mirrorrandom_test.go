package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/cli/gitbridge"
)

var mirrorSteps = flag.Int("mirror-steps", 8, "how many steps the story of mirrors has")

// killingGit stands before git. It kills its caller before or after the call with some number.
const killingGit = `#!/bin/sh
echo >> "$CALLS"
[ "$(wc -l < "$CALLS")" -eq "$KILL_AT" ] || exec "$REAL_GIT" "$@"
[ "$KILL_AFTER" = 0 ] || timeout 1 "$REAL_GIT" "$@"
kill -9 $PPID
`

// hostsHook notes any push that is forced, and any of the mirror's that leaves a file which the check refuses.
const hostsHook = `#!/bin/sh
case $2 in *[!0]*) git merge-base --is-ancestor $2 $3 || echo "forced: $*" >> faults; esac
if [ -n "$REMOTE_USER" ] && git cat-file -e $3:broken 2>/dev/null; then echo "broken: $*" >> faults; fi
`

// A mirrorStory has a person, runs and mirrors at work on one repository. Each change adds a line of its own to NEWS.
type mirrorStory struct {
	*cluster
	random                  *rand.Rand
	name, url, host, person string
	tools, cache            string
	lines                   []string
}

func TestMirrorsSurviveAnyStory(t *testing.T) {
	c, random := upSmall(t), storyRandom(t)
	dir, url := startGitHost(t)
	c.setPolicy("[[merge]]\npath = 'NEWS'\nrule = 'append'\n")
	tools := writeFiles(t, "git", killingGit, "update", hostsHook)
	shell(t, tools, "chmod +x git update")
	var stories []*mirrorStory
	for _, name := range []string{"red", "blue"} {
		s := &mirrorStory{
			cluster: c, random: random, name: name, url: url + "/" + name, host: filepath.Join(dir, name),
			person: t.TempDir(), tools: tools, cache: t.TempDir(),
		}
		c.ok("tenant", "set", name, "--write-prefix", name, "--required-check", "test ! -e "+name+"/broken", "--check-batch", "4")
		shell(t, s.person, fmt.Sprintf(`git init -q --bare -b main %s; cp %s/update %[1]s/hooks; git init -q -b main; git remote add origin %[1]s
			echo 'NEWS merge=union' > .git/info/attributes; echo old | tee NEWS > hot; git add .; git commit -qm Old; git push -qu origin main`, s.host, tools))
		s.settle()
		stories = append(stories, s)
	}
	for range *mirrorSteps {
		stories[random.IntN(len(stories))].step()
	}
	for _, s := range stories {
		s.settle()
		s.judge()
	}
	imports := map[string]bool{}
	for _, commit := range succeeds(c.client(nil).Log(t.Context(), "", nil, 0))(t) {
		if _, revision, isImport := strings.Cut(commit.Message, "Git-Commit: "); isImport {
			if imports[commit.Tenant+revision] {
				t.Errorf("%s was imported twice", revision)
			}
			imports[commit.Tenant+revision] = true
		}
	}
}

// step does a few things at once.
func (s *mirrorStory) step() {
	var group sync.WaitGroup
	defer group.Wait()
	for range s.random.IntN(3) {
		args := []string{"run", "--tenant", s.name, "--", "sh", "-ec", "cd " + s.name + "; " + s.change()}
		group.Go(func() { s.expect(s.try(args...), 0) })
	}
	for range s.random.IntN(3) {
		round := s.round()
		group.Go(round)
	}
	switch s.random.IntN(8) {
	case 0:
		s.push(s.change() + "; echo > broken")
	case 1, 2:
		s.mend()
	case 3, 4, 5:
		s.push(s.change())
	}
}

func (s *mirrorStory) change() string {
	line := fmt.Sprint(s.name, "-", len(s.lines))
	s.lines = append(s.lines, line)
	script := fmt.Sprintf("echo %s >> NEWS; echo > %[1]s", line)
	if s.random.IntN(4) == 0 {
		script += "; echo " + line + " > hot"
	}
	return script
}

// push starts again from the host's tip for as long as a mirror gets in first.
func (s *mirrorStory) push(script string) {
	shell(s.t, s.person, `until
		git fetch -qp; git reset -q --hard origin/main; `+script+`; git add -A; git diff --cached --quiet || git commit -qm Person; git push -q
		do :; done`)
}

// mend merges the offers, and removes what fails the check.
func (s *mirrorStory) mend() {
	s.push(`for offer in $(git branch -r --list '*/branchyard-*'); do git merge -q --no-edit -X ours $offer; done; rm -f broken`)
}

// round draws a round of a mirror's, which may be killed, and may have no folder yet.
func (s *mirrorStory) round() func() {
	dir, squashAbove := s.cache, 1000
	if s.random.IntN(3) == 0 {
		dir = s.t.TempDir()
	}
	if s.random.IntN(4) == 0 {
		squashAbove = 1
	}
	command := s.command(s.t.Context(), s.arguments(dir, "--squash-above", fmt.Sprint(squashAbove))...)
	command.Env = append(command.Env[:len(command.Env):len(command.Env)],
		"PATH="+s.tools+":"+os.Getenv("PATH"), "REAL_GIT="+succeeds(exec.LookPath("git"))(s.t), "CALLS="+filepath.Join(s.t.TempDir(), "calls"),
		fmt.Sprint("KILL_AT=", 1+s.random.IntN(120)), fmt.Sprint("KILL_AFTER=", s.random.IntN(2)))
	return func() {
		output, err := command.CombinedOutput()
		killed := command.ProcessState.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL
		if err != nil && !killed && !strings.Contains(string(output), "blocked (conflict)") && !strings.Contains(string(output), "blocked (check_failed)") {
			s.t.Errorf("a round failed: %v\n%s", err, output)
		}
	}
}

func (s *mirrorStory) arguments(dir string, more ...string) []string {
	return append([]string{"mirror", s.url, "--once", "--prefix", s.name, "--tenant", s.name, "--dir", dir}, more...)
}

func (s *mirrorStory) expect(got result, code int) {
	if got.code != code {
		s.t.Errorf("got %v", got)
	}
}

// settle needs a person at most once, since nothing else is going on.
func (s *mirrorStory) settle() {
	if s.try(s.arguments(s.cache)...).code != 0 {
		s.mend()
		s.ok(s.arguments(s.cache)...)
	}
}

func (s *mirrorStory) judge() {
	files := s.t.TempDir()
	s.ok("export", files)
	shell(s.t, s.person, fmt.Sprintf("git pull -q; diff -r -x .git . %s/%s; git fsck --strict; if cat %s/faults; then exit 1; fi", files, s.name, s.host))
	news := s.ok("cat", s.name+"/NEWS")
	for _, line := range s.lines {
		if count := strings.Count(news, line+"\n"); count != 1 || s.try("cat", s.name+"/"+line).code != 0 {
			s.t.Errorf("%s is %d times in NEWS, or its file is gone:\n%s", line, count, news)
		}
	}
	other := map[string]string{"red": "blue", "blue": "red"}[s.name]
	if log := shell(s.t, s.host, "git log --all -p --format=raw"); strings.Contains(log, other) {
		s.t.Errorf("the host of %s shows %s:\n%s", s.name, other, log)
	}
}

func TestARunningMirrorFollowsBothSides(t *testing.T) {
	c, person := upSmall(t), writeFiles(t, "a", "0\n")
	dir, url := startGitHost(t)
	shell(t, person, fmt.Sprintf("git init -q --bare -b main %s/h; git init -q -b main; git remote add origin %[1]s/h; git add .; git commit -qm 0; git push -qu origin main", dir))
	mirror := c.command(t.Context(), "mirror", url+"/h", "--interval", "20ms", "--dir", t.TempDir())
	if err := mirror.Start(); err != nil {
		t.Fatal(err)
	}
	hostHas := func(file, want string) {
		eventually(t, "the host has "+file, func() bool { return shell(t, dir+"/h", "git show "+file+" 2>&1 || true") == want })
	}
	eventually(t, "the workspace has the host's file", func() bool { return c.try("cat", "a").stdout == "0\n" })
	c.put("b", "1\n")
	hostHas("main:b", "1\n")
	c.ok("tenant", "set", "default", "--required-check", "test ! -e broken")
	shell(t, person, "git pull -q; echo > broken; git add .; git commit -qm 1; git push -q")
	c.put("b", "2\n")
	hostHas("$(git branch --list 'branchyard-*'):b", "2\n")
	shell(t, person, "git mv broken mended; git commit -qm 2; git push -q")
	hostHas("main:b", "2\n")
	c.prints("\n", "cat", "mended")
	if err := errors.Join(mirror.Process.Signal(syscall.SIGTERM), mirror.Wait()); err != nil {
		t.Error(err)
	}
}

func TestAnInterruptedExportKeepsItsProgress(t *testing.T) {
	c, repo, whole := upSmall(t), t.TempDir(), t.TempDir()
	cluster := c.client(nil)
	for n := range 6 {
		succeeds(cluster.Run(t.Context(), &api.RunSpec{Effects: []*api.Effect{{Kind: api.Effect_KIND_APPEND, Key: "f", Value: fmt.Appendln(nil, n)}}}))(t)
	}
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	_, err := gitbridge.Export(ctx, cluster, repo, gitbridge.ExportOptions{SaveAfter: time.Nanosecond, Progress: func(version, last uint64) {
		if version == last-2 {
			interrupt()
		}
	}})
	if got := shell(t, repo, "cat f"); err == nil || got != "0\n1\n2\n" {
		t.Errorf("got %q, %v", got, err)
	}
	contains(t, c.ok("export", "--git", repo), "added 3 commits")
	c.ok("export", "--git", whole)
	sameAsGit(t, shell(t, repo, "git rev-parse HEAD"), shell(t, whole, "git rev-parse HEAD"))
}

func TestAnExportNeverRestsWithinABatch(t *testing.T) {
	c, repo := upSmall(t), t.TempDir()
	cluster, within := c.client(nil), map[string]bool{}
	c.ok("tenant", "set", "red", "--required-check", "ls; sleep 0.2", "--check-batch", "8")
	eventually(t, "runs share a check", func() bool {
		var runs sync.WaitGroup
		for range 6 {
			runs.Go(func() { c.try("run", "--tenant", "red", "--", "sh", "-c", "echo > "+client.NewID()) })
		}
		runs.Wait()
		for _, commit := range succeeds(cluster.Log(t.Context(), "", nil, 0))(t) {
			if commit.CheckedVersion > commit.Version {
				within[fmt.Sprint(commit.Version)] = true
			}
		}
		return len(within) > 0
	})
	succeeds(gitbridge.Export(t.Context(), cluster, repo, gitbridge.ExportOptions{SaveAfter: time.Nanosecond}))(t)
	for version := range strings.FieldsSeq(shell(t, repo, "git log -g --format='%(trailers:key=Branchyard-Version,valueonly)' branchyard")) {
		if within[version] {
			t.Errorf("the branch was at version %s, which nothing checked", version)
		}
	}
}
