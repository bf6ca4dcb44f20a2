// Package conffiles finds the files in /etc that are still as their Debian packages shipped them.
//
// Tools under /usr need those, and they can hold nothing private: anyone can download the package.
package conffiles

import (
	"crypto/md5"
	"encoding/hex"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"
)

const database = "var/lib/dpkg/status"

// CopyUnchanged replaces a folder with one that holds those files, readable by all. What is checked is what is copied,
// so a secret that is added later stays out. On a machine without dpkg, the folder is empty.
func CopyUnchanged(machine fs.FS, folder string) error {
	status, err := fs.ReadFile(machine, database)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.RemoveAll(folder); err != nil {
		return err
	}
	for name, shipped := range listed(string(status)) {
		content, err := fs.ReadFile(machine, "etc/"+name)
		if digest := md5.Sum(content); err != nil || hex.EncodeToString(digest[:]) != shipped {
			continue
		}
		info, err := fs.Stat(machine, "etc/"+name)
		if err == nil {
			err = writePublic(filepath.Join(folder, name), content, 0o644|info.Mode()&0o111)
		}
		if err != nil {
			return err
		}
	}
	return makePublic(folder)
}

// listed yields each file's name under /etc and its digest, from the Conffiles fields of dpkg's database.
func listed(status string) iter.Seq2[string, string] {
	return func(yield func(name, digest string) bool) {
		var inField bool
		for line := range strings.Lines(status) {
			if line[0] != ' ' {
				inField = line == "Conffiles:\n"
			} else if rest, found := strings.CutPrefix(line, " /etc/"); inField && found {
				if words := strings.Fields(rest); len(words) >= 2 && !yield(words[0], words[1]) {
					return
				}
			}
		}
	}
}

// writePublic and makePublic set modes whatever the umask.
func writePublic(path string, content []byte, mode fs.FileMode) error {
	if err := makePublic(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.WriteFile(path, content, mode); err != nil {
		return err
	}
	return os.Chmod(path, mode)
}

func makePublic(folder string) error {
	if _, err := os.Stat(folder); err == nil {
		return nil
	}
	if err := makePublic(filepath.Dir(folder)); err != nil {
		return err
	}
	if err := os.Mkdir(folder, 0o755); err != nil {
		return err
	}
	return os.Chmod(folder, 0o755)
}
