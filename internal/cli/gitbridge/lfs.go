package gitbridge

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/branchyard/branchyard/internal/base/lazy"
)

// Git LFS keeps a pointer in git, and the content in a folder of its own (github.com/git-lfs/git-lfs/blob/main/docs/spec.md).
const maxPointer = 1024

var pointerForm = lazy.Regexp(`^\s*version \S+\r?\n(ext-.*\n)*oid sha256:[0-9a-f]{64}\r?\nsize \d+\s*$`)

func isPointer(content []byte) bool { return len(content) < maxPointer && pointerForm().Match(content) }

func pointerTo(content []byte) []byte {
	sum := sha256.Sum256(content)
	return pointer(sum[:], uint64(len(content)))
}

func pointer(sum []byte, size uint64) []byte {
	return fmt.Appendf(nil, "version https://git-lfs.github.com/spec/v1\noid sha256:%x\nsize %d\n", sum, size)
}

// lfsFolder returns where the repository keeps the content of its LFS files.
func (r repository) lfsFolder() (string, error) {
	storage, _, configErr := r.ask("config", "lfs.storage")
	common, err := r.commonDir()
	if !filepath.IsAbs(storage) {
		storage = filepath.Join(common, cmp.Or(storage, "lfs"))
	}
	return filepath.Join(storage, "objects"), cmp.Or(configErr, err)
}

// storeLFS puts content where "git lfs" looks for it, to check it out or push it.
func storeLFS(folder string, content []byte) error {
	id := fmt.Sprintf("%x", sha256.Sum256(content))
	folder = filepath.Join(folder, id[:2], id[2:4])
	if err := os.MkdirAll(folder, 0o777); err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(folder, id), content, 0o666)
}
