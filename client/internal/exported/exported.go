// Package exported remembers what each exported folder was given, so that its import can tell the person's edits from
// files that later commits have left behind.
//
// A note is kept in the user's state folder, since an export holds the snapshot's files and nothing else. It is found
// by the folder's identity on its disk, so it follows a rename and does not pass to a new folder of the same name.
// It has hashes and not a version to compare with, so it outlasts `retain` and a restore.
package exported

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/google/renameio/v2"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/workspace/access"
)

// A File is a path's mode and content. The zero value is for a path that has no file.
type File struct {
	Mode   uint32 `json:"mode"`
	SHA256 string `json:"sha256"`
}

// FileOf leaves out what a folder cannot hold, which is a link's permissions.
func FileOf(mode uint32, hash []byte) File {
	if mode&syscall.S_IFMT == syscall.S_IFLNK {
		mode |= 0o777
	}
	return File{mode, hex.EncodeToString(hash)}
}

// A Header is the first line of a note.
type Header struct {
	// Cluster is the fingerprint of the one that was exported, at Version.
	Cluster string `json:"cluster"`
	Version uint64 `json:"version"`
	// Folder is where the folder was then, and Dir is the workspace directory that it stands for. Both are quoted.
	Folder string `json:"folder"`
	Dir    string `json:"dir"`
	// Whole says that all of Dir was exported, and not only single files. A path that is not listed then had no file.
	Whole bool `json:"whole"`
	// FirstUnixNs is when the folder was first noted. No older folder is a copy of it.
	FirstUnixNs int64 `json:"first_unix_ns,omitempty"`
}

type entry struct {
	File
	// UnixNs tells which of two notes is right, when one's folder lies in the other's.
	UnixNs int64 `json:"unix_ns"`
}

// A Note has the files of one folder as they last were in the workspace too.
type Note struct {
	Header
	name, dir string
	files     map[string]entry // by quoted path in the workspace
}

func notesFolder() (string, error) {
	own, err := identity.Own()
	return own + "-exports", err
}

func nameOf(folder, dir string) (string, error) {
	id, err := identityOf(folder)
	sum := sha256.Sum256([]byte(id + "\x00" + dir))
	return hex.EncodeToString(sum[:16]), err
}

func read(name string, withFiles bool) (*Note, error) {
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	n, lines := &Note{name: name, files: map[string]entry{}}, json.NewDecoder(bufio.NewReader(file))
	if err = lines.Decode(&n.Header); err == nil && withFiles {
		err = lines.Decode(&n.files)
	}
	if err == nil {
		n.dir, err = api.UnquotePath(n.Dir)
	}
	if err != nil {
		return nil, fmt.Errorf("the note of an export, %s, is damaged: %w", name, err)
	}
	return n, nil
}

func (n *Note) write() error {
	file, err := renameio.NewPendingFile(n.name, renameio.WithPermissions(0o600), renameio.WithTempDir(filepath.Dir(n.name)))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // it does nothing after a success
	lines := json.NewEncoder(file)
	if err := errors.Join(lines.Encode(n.Header), lines.Encode(n.files)); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}

func (n *Note) covers(name string) bool {
	_, listed := n.files[api.QuotePath(name)]
	return listed || n.Whole && access.Within(name, n.dir)
}

func (n *Note) set(name string, file File, now time.Time) {
	if file == (File{}) {
		delete(n.files, api.QuotePath(name))
	} else {
		n.files[api.QuotePath(name)] = entry{file, now.UnixNano()}
	}
}

// Record notes that a folder has been given some files of a workspace directory. The header's Folder and Dir are set here.
func Record(folder, dir string, header Header, files map[string]File) error {
	notes, err := notesFolder()
	if err != nil {
		return err
	}
	name, errName := nameOf(folder, dir)
	folder, errFolder := filepath.Abs(folder)
	if err := errors.Join(errName, errFolder, os.MkdirAll(notes, 0o700)); err != nil {
		return err
	}
	header.Folder, header.Dir = api.QuotePath(folder), api.QuotePath(dir)
	n, now := &Note{Header: header, name: filepath.Join(notes, name), dir: dir, files: map[string]entry{}}, time.Now()
	n.FirstUnixNs = now.UnixNano()
	if earlier, err := read(n.name, true); err == nil { // an export leaves the files that it does not replace
		n.FirstUnixNs = earlier.FirstUnixNs
		n.Whole = n.Whole || earlier.Whole && earlier.Cluster == n.Cluster
		for quoted, kept := range earlier.files {
			if name, _ := api.UnquotePath(quoted); files[name] == (File{}) && earlier.Cluster == n.Cluster && isIn(folder, dir, name) {
				n.files[quoted] = kept
			}
		}
	}
	for name, file := range files {
		n.set(name, file, now)
	}
	defer prune(notes)
	return n.write()
}

func isIn(folder, dir, name string) bool {
	_, err := os.Lstat(filepath.Join(folder, name[min(len(dir), len(name)):]))
	return err == nil
}

// Notes are those that bear on one import.
type Notes []*Note

// Find returns the notes of a folder that is to be imported as a workspace directory, of its subfolders, and of the
// folders above it. Each counts only if its files would go back to where they came from.
func Find(folder, dir string, subfolders []string) (found Notes, err error) {
	notes, err := notesFolder()
	if err != nil {
		return nil, nil //nolint:nilerr // a user with no home has exported with none
	}
	listing, err := os.ReadDir(notes)
	if len(listing) == 0 {
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
			err = nil
		}
		return nil, err
	}
	if folder, err = filepath.Abs(folder); err == nil {
		folder, err = filepath.EvalSymlinks(folder)
	}
	if err != nil {
		return nil, err
	}
	places := map[string]string{folder: dir}
	for _, sub := range subfolders {
		places[filepath.Join(folder, sub)] = path.Join(dir, sub)
	}
	for dir != "" && filepath.Base(folder) == path.Base(dir) {
		folder, dir = filepath.Dir(folder), Parent(dir)
		places[folder] = dir
	}
	for folder, dir := range places {
		name, err := nameOf(folder, dir)
		if err != nil {
			return nil, err
		}
		if _, noted := slices.BinarySearchFunc(listing, name, byName); noted {
			n, err := read(filepath.Join(notes, name), true)
			if err != nil {
				return nil, err
			}
			found = append(found, n)
		}
	}
	return found, nil
}

func byName(file fs.DirEntry, name string) int { return strings.Compare(file.Name(), name) }

// Parent returns the workspace directory that a path is in. The root is "".
func Parent(name string) string { return name[:max(strings.LastIndexByte(name, '/'), 0)] }

// Base returns what the folder last had in common with the workspace at a path, if that is known.
func (notes Notes) Base(name string) (base File, known bool) {
	var newest entry
	for _, n := range notes {
		if known = known || n.covers(name); n.files[api.QuotePath(name)].UnixNs > newest.UnixNs {
			newest = n.files[api.QuotePath(name)]
		}
	}
	return newest.File, known
}

// Advance notes that the folder and the workspace have some paths in common again.
func (notes Notes) Advance(files map[string]File) (err error) {
	now := time.Now()
	for _, n := range notes {
		changed := false
		for name, file := range files {
			if n.covers(name) && n.files[api.QuotePath(name)].File != file {
				n.set(name, file, now)
				changed = true
			}
		}
		if changed {
			err = errors.Join(err, n.write())
		}
	}
	return err
}
