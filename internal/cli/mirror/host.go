package mirror

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/branchyard/branchyard/internal/cli/gitbridge"
)

// A host is a git server, and the local repository through which a mirror talks to it.
type host struct {
	address address
	dir     string
	// reached says that the server has answered once, and ready that dir is a repository.
	reached, ready bool
}

// Git gets the address as a remote's setting in the environment, so that it is in no file.
const remote, urlVariable = "host", "BRANCHYARD_MIRROR_URL"

func newHost(ctx context.Context, options Options) (h *host, err error) {
	h = &host{dir: options.Dir}
	if h.address, err = parseAddress(options.URL); err != nil {
		return nil, err
	}
	if h.dir == "" {
		cache, err := os.UserCacheDir()
		if err != nil {
			return nil, fmt.Errorf("name a folder with --dir: %w", err)
		}
		name := sha256.Sum256([]byte(h.address.public + "\x00" + options.Branch + "\x00" + options.Prefix))
		h.dir = filepath.Join(cache, "branchyard", "mirrors", fmt.Sprintf("%.8x", name))
	}
	if h.dir, err = filepath.Abs(h.dir); err != nil {
		return nil, err
	}
	_, err = h.git(ctx, "check-ref-format", "refs/heads/"+options.Branch)
	if _, invalid := errors.AsType[*exec.ExitError](err); invalid {
		err = fmt.Errorf("git takes no branch named %q", options.Branch)
	}
	return h, err
}

// git runs with the user's settings, which say how to reach the host, and with no hook.
func (h *host) git(ctx context.Context, args ...string) (string, error) {
	command := exec.CommandContext(ctx, "git", slices.Concat([]string{
		"--git-dir=" + h.dir, "--config-env=remote." + remote + ".url=" + urlVariable,
		"-c", "core.hooksPath=/dev/null", "-c", "maintenance.auto=false", "-c", "gc.autoDetach=false",
		"-c", "http.lowSpeedLimit=1", "-c", "http.lowSpeedTime=300",
	}, args)...)
	command.Env = append(gitbridge.TransportEnvironment(), urlVariable+"="+h.address.whole, "GIT_TERMINAL_PROMPT=0")
	// Git takes away its locks on SIGTERM. Its helpers may keep the pipes open.
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, time.Second
	var problem bytes.Buffer
	command.Stderr = &problem
	output, err := command.Output()
	if err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		return "", fmt.Errorf("git %s for %s: %w: %s", args[0], h.address.public, err, h.address.hide(strings.TrimSpace(problem.String())))
	}
	return strings.TrimSpace(string(output)), nil
}

// tip asks the host for a branch's last commit, which is "" if there is no such branch.
func (h *host) tip(ctx context.Context, branch string) (string, error) {
	listing, err := h.git(ctx, "ls-remote", "--heads", remote, "refs/heads/"+branch)
	h.reached = h.reached || err == nil
	for line := range strings.SplitSeq(listing, "\n") {
		if id, isBranch := strings.CutSuffix(line, "\trefs/heads/"+branch); isBranch {
			return id, nil
		}
	}
	return "", err
}

var errNoBranch = errors.New("the host has no branch")

// checkEmpty fails if the host, which was seen to lack a branch, has any other.
func (h *host) checkEmpty(ctx context.Context, branch string) error {
	listing, err := h.git(ctx, "ls-remote", "--heads", remote)
	if listing != "" {
		return h.unlessMoved(ctx, branch, "", fmt.Errorf("%w %q: name one of its own with --branch", errNoBranch, branch))
	}
	return err
}

// fetched names the local copy of a branch. Its name is flat, so that no deleted branch is in a new one's way.
func fetched(branch string) string { return "refs/host/" + strings.ReplaceAll(branch, "/", "%") }

// fetch makes sure that the repository has a branch, whose tip was just seen. It returns that tip, or a newer one.
func (h *host) fetch(ctx context.Context, branch, seen string) (string, error) {
	if err := h.create(ctx, seen); err != nil || seen == "" {
		return "", err
	}
	local := func() (string, error) { return h.git(ctx, "for-each-ref", "--format=%(objectname)", fetched(branch)) }
	if tip, err := local(); err != nil || tip == seen {
		return tip, err
	}
	_, err := h.git(ctx, "fetch", "--quiet", "--no-tags", "--no-write-fetch-head", "--recurse-submodules=no",
		remote, "+refs/heads/"+branch+":"+fetched(branch))
	if err != nil {
		return "", h.unlessMoved(ctx, branch, seen, err)
	}
	if err := h.tidy(ctx); err != nil {
		return "", err
	}
	return local()
}

// push moves a branch forward. The host refuses if someone else has added to it.
func (h *host) push(ctx context.Context, branch, from, to string) error {
	// An export leaves here what agents wrote to LFS files, and the hook that would upload it does not run.
	if _, err := os.Stat(filepath.Join(h.dir, "lfs", "objects")); err == nil {
		if err := h.pushLarge(ctx); err != nil {
			return err
		}
	}
	_, err := h.git(ctx, "push", "--quiet", "--no-follow-tags", "--no-signed", "--recurse-submodules=no", remote, to+":refs/heads/"+branch)
	if err != nil {
		if strings.Contains(err.Error(), "[remote rejected]") {
			err = fmt.Errorf("%w. If it objects to a run's commit, revert that and mirror once with --squash-above 0", err)
		}
		return h.unlessMoved(ctx, branch, from, err)
	}
	if _, err = h.git(ctx, "update-ref", fetched(branch), to); err != nil {
		return err
	}
	return h.tidy(ctx)
}

// pushLarge uploads the LFS content that exports have stored, and then removes it.
func (h *host) pushLarge(ctx context.Context) error {
	const atOnce = 1000
	paths, err := filepath.Glob(filepath.Join(h.dir, "lfs", "objects", "??", "??", strings.Repeat("?", 2*sha256.Size)))
	for some := range slices.Chunk(paths, atOnce) {
		args := []string{"lfs", "push", "--object-id", remote}
		for _, path := range some {
			args = append(args, filepath.Base(path))
		}
		if _, err := h.git(ctx, args...); err != nil {
			return err
		}
	}
	return cmp.Or(err, os.RemoveAll(filepath.Join(h.dir, "lfs", "objects")))
}

// unlessMoved returns a failure, or errOvertaken if the branch is no longer where it was.
func (h *host) unlessMoved(ctx context.Context, branch, was string, failure error) error {
	if tip, err := h.tip(ctx, branch); err == nil && tip != was {
		return errOvertaken
	}
	return failure
}

func (h *host) tidy(ctx context.Context) error {
	_, err := h.git(ctx, "gc", "--auto", "--quiet")
	return err
}
