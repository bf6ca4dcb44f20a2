package exported

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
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
func markAnew(folder string) string { return setMark(folder, rand.Text()) }

// touch voids the notes of a folder in which something has been exported or imported, but not those of its other subfolders.
func touch(folder, mark string) string {
	first, touches := splitMark(mark)
	return setMark(folder, fmt.Sprint(first, "\n", touches+1))
}

// continues reports whether a mark is an earlier one, or came of it by touches.
func continues(mark, earlier string) bool {
	first, touches := splitMark(mark)
	earlierFirst, earlierTouches := splitMark(earlier)
	return first == earlierFirst && touches >= earlierTouches
}

func splitMark(mark string) (first string, touches int) {
	first, count, _ := strings.Cut(mark, "\n")
	touches, _ = strconv.Atoi(count) // a mark that was never touched has none
	return first, touches
}

func setMark(folder, mark string) string {
	name := filepath.Join(folder, markFile)
	if unix.Setxattr(folder, markAttribute, []byte(mark), 0) != nil {
		_ = os.Remove(name) // it may be another user's, or a link
		if file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644); err == nil {
			_, _ = file.WriteString(mark) // the mark is whatever can be read back
			file.Close()
		}
	}
	return markOf(folder)
}
