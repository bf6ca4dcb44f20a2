package exported

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	markAttribute = "user.branchyard.export"
	// OwnPrefix begins the names in a folder that are no part of its content.
	OwnPrefix = ".branchyard-folder-"
	// PartPrefix begins the name of a file that an export is still writing.
	PartPrefix = OwnPrefix + "part-"
	// markFile has the mark of a folder that takes no extended attribute.
	markFile = OwnPrefix + "mark"
)

// markOf returns "" for a folder that has none.
func markOf(folder string) string {
	var text [8 << 10]byte
	size, err := unix.Getxattr(folder, markAttribute, text[:])
	if err != nil {
		size = 0
	}
	if file, err := os.OpenFile(filepath.Join(folder, markFile), os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0); err == nil {
		count, _ := file.Read(text[size:])
		size += count
		file.Close()
	}
	return string(text[:size])
}

// markAnew voids every note of a folder, and returns its mark. That stays as it is if this user cannot write there.
func markAnew(folder string) string {
	mark, name := rand.Text(), filepath.Join(folder, markFile)
	if unix.Setxattr(folder, markAttribute, []byte(mark), 0) != nil {
		_ = os.Remove(name) // it may be another user's, or a link
		if file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644); err == nil {
			_, _ = file.WriteString(mark) // the mark is whatever can be read back
			file.Close()
		}
	}
	return markOf(folder)
}
