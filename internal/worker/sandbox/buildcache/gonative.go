package buildcache

import (
	"bytes"
	"encoding/binary"
	"io"
	"os"
	"strconv"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// GoModules is the name of Go's module cache in a folder.
const GoModules = "go-mod"

// These describe the archives in Go's build cache. See cmd/internal/archive and cmd/internal/goobj in Go's source.
const (
	archiveMagic = "!<arch>\n"
	// A member's header has its size in decimal, from sizeStart to sizeEnd.
	headerBytes, sizeStart, sizeEnd = 60, 48, 58
	// pureMembers is how many a package of Go alone has: its export data and its object.
	pureMembers = 2
	// An object's magic is followed by a fingerprint, and then by its flags.
	objectMagic, fingerprintBytes, standardLibraryFlag = "\x00go120ld", 8, 1 << 4
	// maxArchiveBytes bounds the worker's memory. A larger package with C or assembly is built again.
	maxArchiveBytes = 32 << 20
)

// mayHideIncludes reports whether a file is a compiled Go package that may have used the workspace's files without Go
// knowing it. Go's cache covers only a package's own folder, but C and assembly can include any file.
// The standard library and downloaded modules are taken to include none of the workspace's.
func mayHideIncludes(dir *os.Root, name string) bool {
	if !strings.HasSuffix(name, "-d") {
		return false
	}
	file, err := dir.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return true
	}
	defer file.Close()
	if !hasNativeMembers(file) {
		return false
	}
	archive, err := io.ReadAll(io.LimitReader(file, maxArchiveBytes))
	if err != nil || len(archive) == maxArchiveBytes {
		return true
	}
	return !isStandardLibrary(archive) && !isDownloaded(archive)
}

// hasNativeMembers reports whether a file is an archive with more than the Go compiler's own output.
func hasNativeMembers(file io.ReaderAt) bool {
	var header [headerBytes]byte
	if _, err := file.ReadAt(header[:], 0); err != nil || !bytes.HasPrefix(header[:], []byte(archiveMagic)) {
		return false
	}
	offset := int64(len(archiveMagic))
	for range pureMembers + 1 {
		if _, err := file.ReadAt(header[:], offset); err != nil {
			return false
		}
		size, _ := strconv.ParseInt(strings.TrimSpace(string(header[sizeStart:sizeEnd])), 10, 64)
		offset += headerBytes + size + size%2
	}
	return true
}

func isStandardLibrary(archive []byte) bool {
	_, object, _ := bytes.Cut(archive, []byte("\n!\n"+objectMagic))
	if len(object) < fingerprintBytes+4 {
		return false
	}
	return binary.LittleEndian.Uint32(object[fingerprintBytes:])&standardLibraryFlag != 0
}

// isDownloaded goes by the paths of the sources. Under -trimpath there are none, and it is false.
func isDownloaded(archive []byte) bool {
	return bytes.Contains(archive, []byte(confine.Cache+"/"+GoModules+"/")) &&
		!bytes.Contains(archive, []byte(confine.Workspace+"/"))
}
