package gitshim

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
)

const excludesSetting = "core.excludesFile"

// shareGlobalIgnores brings gitcall.GlobalIgnores up to date, before a command that tells which files are ignored.
// A home without a list is no word on one that another home had, as that of the agent before a repair or a snapshot.
func (c *command) shareGlobalIgnores() error {
	if !c.scans && c.name != "check-ignore" && !hasOption(c.args, "--untracked", "--exclude-standard") {
		return nil
	}
	copied := absolute(gitcall.GlobalIgnores)
	home := fmt.Appendf(nil, "\n# from %.8x\n", sha256.Sum256(fmt.Appendln(nil, os.Getenv("BRANCHYARD_RUN"), os.Getenv("BRANCHYARD_ATTEMPT"), os.Getenv("HOME"))))
	list, err := os.ReadFile(c.globalIgnores()) // git too does without one that it cannot read
	if len(list) > 0 {
		list = append(list, home...)
	}
	if before, _ := os.ReadFile(copied); bytes.Equal(before, list) || err != nil && !bytes.HasSuffix(before, home) {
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
