package gitbridge

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
)

// A repository's writtenFile lists the last keptTips commits that exports ended with there, whose trees need no second look.
// It is no ref, since tools that rewrite history carry every ref along.
const writtenFile, keptTips = "branchyard-written", 4096

// writtenAs returns the entry for a tip, which holds only for a caller with the same view.
func writtenAs(id, view string) string { return fmt.Sprintf("%s:%x", id, sha256.Sum256([]byte(view))) }

func (r repository) writtenTips() ([]string, error) {
	dir, err := r.commonDir()
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(filepath.Join(dir, writtenFile))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return strings.Fields(string(text)), err
}

func (r repository) addWrittenTip(id string) error {
	dir, dirErr := r.commonDir()
	tips, err := r.writtenTips()
	if err := errors.Join(dirErr, err); err != nil {
		return err
	}
	tips = append(tips[max(0, len(tips)+1-keptTips):], id)
	return renameio.WriteFile(filepath.Join(dir, writtenFile), []byte(strings.Join(tips, "\n")+"\n"), 0o666)
}
