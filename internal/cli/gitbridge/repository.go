// Package gitbridge moves work between a workspace and a git repository, through the git program.
package gitbridge

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// IsRepository reports whether dir is the top of a git repository, bare or not.
func IsRepository(dir string) bool {
	exists := func(name string) bool {
		_, err := os.Lstat(filepath.Join(dir, name))
		return err == nil
	}
	return hasDotGit(dir) || exists("HEAD") && exists("objects") && exists("refs")
}

// sealedEnvironment takes the place of the caller's GIT_* variables, and shuts out every file of settings but the repository's own.
var sealedEnvironment = []string{
	"GIT_CONFIG_GLOBAL=/dev/null", "GIT_CONFIG_NOSYSTEM=1", "GIT_ATTR_NOSYSTEM=1",
	"GIT_NO_REPLACE_OBJECTS=1", "GIT_GRAFT_FILE=/dev/null/none", "GIT_LITERAL_PATHSPECS=1", "GIT_FLUSH=1",
}

// sealedSettings outrank those of the repository's own settings that would change a result or start a program.
var sealedSettings = []string{
	"-c", "core.hooksPath=/dev/null", "-c", "core.fsmonitor=false", "-c", "maintenance.auto=false", "-c", "core.useReplaceRefs=false",
	"-c", "core.attributesFile=/dev/null", "-c", "core.excludesFile=/dev/null", "-c", "i18n.logOutputEncoding=UTF-8",
	"-c", "safe.directory=*", // open has asked the caller's
}

type repository struct {
	ctx context.Context
	dir string
	// sha256 says which hash names the objects.
	sha256 bool
	// detached keeps the signals of the caller's terminal from git.
	detached bool
	// shallowFile, if set, lists the commits that git takes to have no parents.
	shallowFile string
	// reach has the variables with which git, in a partial clone, fetches what it finds missing.
	reach []string
}

// open returns the repository whose top is dir. Only here do the caller's settings count: they say whose repositories to trust,
// and how to reach a partial clone's remote.
func open(ctx context.Context, dir string) (repository, error) {
	dir, err := realPath(dir)
	if err != nil {
		return repository{}, err
	}
	r := repository{ctx: ctx, dir: dir}
	probe := exec.CommandContext(ctx, "git", "-C", dir, "rev-parse", "--show-object-format")
	probe.Env = r.environment("GIT_CONFIG_")
	format, err := r.output(probe, "rev-parse")
	if r.sha256 = format == "sha256"; err == nil {
		r.reach, err = r.reachOfPromisor()
	}
	return r, err
}

// create makes dir a repository, from no template.
func create(ctx context.Context, dir, branch string) error {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	_, err := repository{ctx: ctx, dir: dir}.run("init", "--quiet", "--template=", "--initial-branch="+branch)
	return err
}

func realPath(dir string) (string, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(dir)
}

// environment returns the caller's, without the GIT_* variables but those that start with a kept prefix.
// Git may not look for a repository above r.dir.
func (r repository) environment(kept ...string) []string {
	return append(environmentWith(kept), "GIT_CEILING_DIRECTORIES="+filepath.Dir(r.dir))
}

// TransportEnvironment returns the caller's, with only those of git's variables that say how to reach a remote.
func TransportEnvironment() []string {
	return environmentWith(append([]string{"GIT_CONFIG_"}, transportVariables...))
}

func environmentWith(kept []string) []string {
	return slices.DeleteFunc(os.Environ(), func(variable string) bool {
		isKept := slices.ContainsFunc(kept, func(prefix string) bool { return strings.HasPrefix(variable, prefix) })
		return strings.HasPrefix(variable, "GIT_") && !isKept
	})
}

func (r repository) command(args ...string) *exec.Cmd {
	command := exec.CommandContext(r.ctx, "git", slices.Concat([]string{"-C", r.dir}, sealedSettings, args)...)
	command.Env, command.SysProcAttr = slices.Concat(r.environment(transportVariables...), sealedEnvironment, r.reach), &syscall.SysProcAttr{Setpgid: r.detached}
	if r.shallowFile != "" {
		command.Env = append(command.Env, "GIT_SHALLOW_FILE="+r.shallowFile)
	}
	return command
}

// run returns git's output without its final newline.
func (r repository) run(args ...string) (string, error) { return r.feed("", args...) }

// feed is run with some input.
func (r repository) feed(input string, args ...string) (string, error) {
	command := r.command(args...)
	command.Stdin = strings.NewReader(input)
	for args[0] == "-c" {
		args = args[2:]
	}
	return r.output(command, args[0])
}

func (r repository) output(command *exec.Cmd, name string) (string, error) {
	output, err := command.Output()
	if exit, failed := errors.AsType[*exec.ExitError](err); failed {
		return "", fmt.Errorf("git %s in %s: %w: %s", name, r.dir, err, bytes.TrimSpace(exit.Stderr))
	}
	return strings.TrimSuffix(string(output), "\n"), err
}

// ask is run for a command that answers "no" or "none" by exiting 1.
func (r repository) ask(args ...string) (output string, yes bool, err error) {
	return answer(r.run(args...))
}

func answer(output string, err error) (_ string, yes bool, _ error) {
	if exit, failed := errors.AsType[*exec.ExitError](err); failed && exit.ExitCode() == 1 {
		return "", false, nil
	}
	return output, err == nil, err
}

// commonDir returns the folder of git's data that all working trees share.
func (r repository) commonDir() (string, error) {
	return r.run("rev-parse", "--path-format=absolute", "--git-common-dir")
}

// resolve returns the id of the commit that revision names, or "" if there is none.
func (r repository) resolve(revision string) (string, error) {
	id, _, err := r.ask("rev-parse", "--quiet", "--verify", "--end-of-options", revision+"^{commit}")
	return id, err
}

func (r repository) mustResolve(revision string) (string, error) {
	id, err := r.resolve(revision)
	if err == nil && id == "" {
		err = fmt.Errorf("the repository in %s has no commit %q", r.dir, revision)
	}
	return id, err
}

// present returns those of some ids that name commits here.
func (r repository) present(ids ...string) (found []string, err error) {
	ids = slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return !r.isID(id) })
	if len(ids) == 0 {
		return nil, nil
	}
	listing, err := r.feed(strings.Join(ids, "\n")+"\n", "cat-file", "--batch-check=%(objectname) %(objecttype)")
	for line := range strings.SplitSeq(listing, "\n") {
		if id, isCommit := strings.CutSuffix(line, " commit"); isCommit {
			found = append(found, id)
		}
	}
	return found, err
}

func (r repository) parents(commit string) ([]string, error) {
	ids, err := r.run("rev-parse", commit+"^@")
	return strings.Fields(ids), err
}

func (r repository) isAncestor(older, newer string) (bool, error) {
	_, yes, err := r.ask("merge-base", "--is-ancestor", older, newer)
	return yes, err
}

// holds reports whether a commit's history has another, which this repository may lack.
func (r repository) holds(newer, older string) (bool, error) {
	if found, err := r.present(older); len(found) == 0 || newer == "" {
		return false, err
	}
	return r.isAncestor(older, newer)
}

// mergeBases returns the best common ancestors of a commit and of a merge of the others.
func (r repository) mergeBases(commit string, others []string) ([]string, error) {
	if len(others) == 0 {
		return nil, nil
	}
	return r.narrow(others, "merge-base", "--all", commit)
}

// narrow has a command pick among commits, in two rounds if they would not fit on one command line.
func (r repository) narrow(commits []string, command ...string) (picked []string, err error) {
	const atOnce = 4096
	for some := range slices.Chunk(commits, atOnce) {
		ids, _, err := r.ask(slices.Concat(command, some)...)
		if err != nil {
			return nil, err
		}
		picked = append(picked, strings.Fields(ids)...)
	}
	if len(commits) <= atOnce || len(picked) == 0 {
		return picked, nil
	}
	ids, _, err := r.ask(slices.Concat(command, picked)...)
	return strings.Fields(ids), err
}

// revList lists a commit and its ancestors, except for the excluded commits and theirs.
func (r repository) revList(commit string, excluded []string, options ...string) ([]string, error) {
	ids, err := r.feed(strings.Join(append([]string{commit}, excluded...), "\n^")+"\n", append([]string{"rev-list", "--stdin"}, options...)...)
	return strings.Fields(ids), err
}
