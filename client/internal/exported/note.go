// Package exported keeps an exact record of what a folder held when it was last exported or imported, so that its next
// import can tell the person's changes from files that later commits have left behind.
//
// A record has hashes and not a version to compare with, so it outlasts `retain` and a restore. It is kept as notes in the
// user's state folder, since an export holds the snapshot's files and nothing else. A note is found by its folder's
// identity on the disk, so it follows a rename and passes to no copy. It counts only while the folder has the mark that it
// names, and whoever changes what the folder has in common with a workspace makes a new mark.
package exported

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/branchyard/branchyard/internal/cluster/identity"
)

// A File is a path's mode and content. The zero value is for a path that has no file.
type File struct {
	Mode   uint32 `json:"mode"`
	SHA256 string `json:"sha256"`
}

// Unknown stands for a path of which there is no record. It equals no file.
var Unknown = File{SHA256: "unknown"}

// FileOf leaves out what a folder cannot hold, which is a link's permissions.
func FileOf(mode uint32, hash []byte) File {
	if mode&syscall.S_IFMT == syscall.S_IFLNK {
		mode |= 0o777
	}
	return File{mode, hex.EncodeToString(hash)}
}

// A header is the first line of a note.
type header struct {
	// Folder is where the folder was, quoted.
	Folder string `json:"folder"`
	Mark   string `json:"mark"`
	// Above is the mark of the nearest folder above that had one.
	Above string `json:"above"`
	// Dir is hashed into the note's name. It is everyDir, except in a note of the first format.
	Dir string `json:"dir"`
}

// everyDir is no workspace path.
const everyDir = "/"

func notesFolder() (string, error) {
	own, err := identity.Own()
	return own + "-exports", err
}

func nameOf(folder, dir string) (string, error) {
	id, err := identityOf(folder)
	sum := sha256.Sum256([]byte(id + "\x00" + dir))
	return hex.EncodeToString(sum[:16]), err
}

func isMissing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// readNote decodes a note's first lines, and gives what follows them to rest, unless that is nil.
func readNote(name string, rest func(string) error, lines ...any) error {
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	for _, line := range lines {
		err = cmp.Or(err, decoder.Decode(line))
	}
	if err == nil && rest != nil {
		var text strings.Builder
		if info, err := file.Stat(); err == nil {
			text.Grow(int(info.Size()))
		}
		if _, err := io.Copy(&text, io.MultiReader(decoder.Buffered(), file)); err != nil {
			return err
		}
		err = rest(strings.TrimPrefix(text.String(), "\n"))
	}
	if err != nil {
		return fmt.Errorf("the note of a folder, %s, is damaged, so remove it: %w", name, err)
	}
	return nil
}

func writeNote(name string, first header, targets []*target) error {
	file, err := renameio.NewPendingFile(name, renameio.WithPermissions(0o600), renameio.WithTempDir(filepath.Dir(name)))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // it does nothing after a success
	out := bufio.NewWriterSize(file, 256<<10)
	if err := errors.Join(json.NewEncoder(out).Encode(first), writeListed(out, targets), out.Flush()); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}

// lockNotes keeps this user's other programs from the notes and their marks, until its result is closed.
func lockNotes() (*os.File, error) {
	notes, err := notesFolder()
	if err == nil {
		err = os.MkdirAll(notes, 0o700)
	}
	if err != nil {
		return nil, err
	}
	dir, err := os.Open(notes)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX); err != nil {
		dir.Close()
		return nil, &fs.PathError{Op: "flock", Path: notes, Err: err}
	}
	return dir, nil
}
