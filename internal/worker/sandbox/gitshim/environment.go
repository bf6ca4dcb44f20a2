package gitshim

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

const (
	// ownDir is in the sandbox's memory.
	ownDir = "/dev/shm/.branchyard-git"
	// execPath is git's own folder of programs, with this one as git. Git puts it first on the PATH of its hooks,
	// aliases and children, which must not reach the real git either.
	execPath = ownDir + "/exec"
	noIndex  = ownDir + "/no-index"

	indexVariable      = "GIT_INDEX_FILE"
	alternatesVariable = "GIT_ALTERNATE_OBJECT_DIRECTORIES"
	settingsVariable   = "GIT_CONFIG_PARAMETERS"
	// ownIndexVariable tells the index that this program gave git from one that git or a user chose.
	ownIndexVariable = "BRANCHYARD_GIT_INDEX"
	// wholeVariable is set for the children of a git that has no sparse checkout.
	wholeVariable = "BRANCHYARD_GIT_WHOLE"
)

// These settings go with the worker's indexes, and outrank all others.
var (
	indexSettings = []string{
		"core.fsmonitor=" + execPath + "/" + monitorProgram, "core.fsmonitorHookVersion=2", "core.preloadIndex=false",
	}
	sparseSettings = []string{
		"core.sparseCheckout=true", "core.sparseCheckoutCone=true", "index.sparse=true",
		"sparse.expectFilesOutsideOfPatterns=true",
	}
	// Commit, for one, would look for untracked files to write a comment.
	noScanSetting    = "status.showUntrackedFiles=no"
	noMonitorSetting = "core.fsmonitor=false"
)

func (c *command) settings() (options []string) {
	var settings []string
	if c.shape != gitcall.NoIndex {
		settings = slices.Clone(indexSettings)
		if !c.scans {
			settings = append(settings, noScanSetting)
		}
		if !c.needsMonitor() {
			settings = append(settings, noMonitorSetting)
		}
	}
	if c.shape == gitcall.Sparse {
		settings = append(settings, sparseSettings...)
	}
	for _, setting := range settings {
		options = append(options, "-c", setting)
	}
	return options
}

// forgetCaller takes from the environment what this program set for a git that is now calling it, and reports whether
// there is one.
func forgetCaller() (nested bool) {
	if os.Getenv("GIT_EXEC_PATH") != execPath {
		return false
	}
	if os.Getenv(indexVariable) == os.Getenv(ownIndexVariable) {
		os.Unsetenv(indexVariable)
	}
	if os.Getenv(alternatesVariable) == absolute(gitcall.History) {
		os.Unsetenv(alternatesVariable)
	}
	inherited := os.Getenv(settingsVariable)
	for _, setting := range slices.Concat(indexSettings, sparseSettings, []string{noScanSetting, noMonitorSetting}) {
		inherited = strings.ReplaceAll(inherited, "'"+strings.Replace(setting, "=", "'='", 1)+"'", "")
	}
	os.Setenv(settingsVariable, strings.TrimSpace(inherited))
	return true
}

func (c *command) setEnvironment() (err error) {
	if c.isDescribed() {
		if c.program, err = describedName(c.git); err != nil {
			return err
		}
	}
	os.Unsetenv("GIT_DIR") // these two come back as options
	os.Unsetenv("GIT_WORK_TREE")
	c.useReplacements()
	if os.Getenv("GIT_CONFIG_SYSTEM") == "" {
		os.Setenv("GIT_CONFIG_SYSTEM", absolute(gitcall.Defaults))
	}
	if c.usesHistory() && os.Getenv(alternatesVariable) == "" {
		os.Setenv(alternatesVariable, absolute(gitcall.History))
	}
	if _, err := os.Lstat(execPath); err != nil {
		if err := c.makeExecPath(); err != nil {
			return fmt.Errorf("making %s: %w", execPath, err)
		}
	}
	return os.Setenv("GIT_EXEC_PATH", execPath)
}

// usesHistory reports whether git gets gitcall.History.
func (c *command) usesHistory() bool { return c.onlyNamed && c.program != c.git }

// describedName returns a link that gives git's process the name gitcall.Program. The trees that any other process
// opens are reads. A script keeps its path, by which it may find the rest of git.
func describedName(git string) (string, error) {
	link := filepath.Join(ownDir, "real", git, gitcall.Program)
	if _, err := os.Lstat(link); err == nil {
		return link, nil
	}
	if isScript(git) {
		return git, nil
	}
	err := cmp.Or(os.MkdirAll(filepath.Dir(link), 0o700), os.Symlink(git, link))
	if errors.Is(err, fs.ErrExist) { // another git has come first
		err = nil
	}
	return link, err
}

func isScript(program string) bool {
	file, err := os.Open(program)
	if err != nil {
		return false
	}
	defer file.Close()
	var start [2]byte
	_, err = file.Read(start[:])
	return err == nil && string(start[:]) == "#!"
}

func becomeDescribed(git string, args []string) error {
	program, err := describedName(git)
	if err != nil {
		return err
	}
	child := &exec.Cmd{Path: program, Args: append([]string{git}, args...), Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr}
	return process{child}.runAsParent()
}

// useReplacements overrides a caller that turns off refs/replace. Without them, git rejects the trunk's trees.
func (c *command) useReplacements() {
	os.Unsetenv("GIT_NO_REPLACE_OBJECTS")
	os.Unsetenv("GIT_REPLACE_REF_BASE")
	c.options = slices.DeleteFunc(c.options, func(option string) bool { return option == "--no-replace-objects" })
	c.options = append(c.options, "-c", "core.useReplaceRefs=true")
}

func (c *command) makeExecPath() error {
	os.Unsetenv("GIT_EXEC_PATH")
	output, err := exec.Command(c.git, "--exec-path").Output()
	if err != nil {
		return err
	}
	original := strings.TrimSpace(string(output))
	entries, err := os.ReadDir(original)
	if err := errors.Join(err, os.MkdirAll(ownDir, 0o700)); err != nil {
		return err
	}
	targets := map[string]string{}
	for _, entry := range entries {
		targets[entry.Name()] = filepath.Join(original, entry.Name())
	}
	for _, name := range []string{"git", monitorProgram, remoteProgram} {
		targets[name] = confine.BinaryDir + "/branchyard"
	}
	dir, err := os.MkdirTemp(ownDir, "exec-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	for name, target := range targets {
		if err := os.Symlink(target, filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	if err := os.Rename(dir, execPath); !errors.Is(err, fs.ErrExist) { // another git may have come first
		return err
	}
	return nil
}
