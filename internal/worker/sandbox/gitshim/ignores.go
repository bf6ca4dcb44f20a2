package gitshim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
)

const excludesSetting = "core.excludesFile"

// shareGlobalIgnores brings gitcall.GlobalIgnores up to date, before a command that tells which files are ignored.
func (c *command) shareGlobalIgnores() error {
	if !c.scans && c.name != "check-ignore" && !hasOption(c.args, "--untracked", "--exclude-standard") {
		return nil
	}
	copied := absolute(gitcall.GlobalIgnores)
	list, _ := os.ReadFile(c.globalIgnores()) // git too does without one that it cannot read
	if before, _ := os.ReadFile(copied); bytes.Equal(before, list) {
		return nil
	}
	next := fmt.Sprint(copied, ".", os.Getpid())
	if err := cmp.Or(os.WriteFile(next, list, 0o644), os.Rename(next, copied)); !errors.Is(err, os.ErrNotExist) { // so there is no repository
		return err
	}
	return nil
}

// globalIgnores returns the path of the list that git would use in any other repository with these settings.
func (c *command) globalIgnores() string {
	list := filepath.Join(cmp.Or(os.Getenv("XDG_CONFIG_HOME"), os.Getenv("HOME")+"/.config"), "git/ignore")
	set, _ := c.realGit("config", "--type=path", "--get-all", excludesSetting).Output() // it fails if there is none
	for path := range strings.Lines(string(set)) {
		path = strings.TrimSuffix(path, "\n")
		if path != absolute(gitcall.GlobalIgnores) && filepath.Dir(path) != absolute(gitcall.OwnDir) {
			list = resolve(c.top, path)
		}
	}
	return list
}
