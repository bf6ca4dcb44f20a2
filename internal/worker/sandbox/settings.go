package sandbox

import (
	"os"
	"path/filepath"

	"github.com/branchyard/branchyard/internal/worker/sandbox/conffiles"
)

// copyPackagedSettings returns a folder with the machine's unchanged settings, or nothing if it cannot be made.
func (r *Runner) copyPackagedSettings() string {
	folder := filepath.Join(filepath.Dir(r.caches.Dir), "etc")
	if err := conffiles.CopyUnchanged(os.DirFS("/"), folder); err != nil {
		r.log.Warn("sandboxes will lack the settings that the machine's packages keep in /etc", "error", err)
		return ""
	}
	return folder
}
