package buildcache

import (
	"bytes"
	"encoding/binary"
	"strconv"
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
	// goHeading starts each member that Go's own compiler or assembler wrote.
	goHeading = "go object "
)

// keyCoversInputs reports whether an entry of Go's build cache is known to depend on nothing that its key leaves out.
// That holds for a compiled package of Go alone, and for one of the standard library that has no C. Any other C or
// assembly can include any file, a report of vet's rests on those, and a test can read anything.
func keyCoversInputs(entry []byte) bool {
	members := archiveMembers(entry)
	for _, member := range members {
		if !bytes.HasPrefix(member, []byte(goHeading)) {
			return false
		}
	}
	return len(members) == pureMembers || len(members) > pureMembers && isStandardLibrary(members[1])
}

// archiveMembers returns nothing unless it is given a whole archive.
func archiveMembers(archive []byte) (members [][]byte) {
	rest, isArchive := bytes.CutPrefix(archive, []byte(archiveMagic))
	for isArchive && len(rest) > 0 {
		if len(rest) < headerBytes {
			return nil
		}
		size, err := strconv.Atoi(string(bytes.TrimSpace(rest[sizeStart:sizeEnd])))
		if rest = rest[headerBytes:]; err != nil || size < 0 || size > len(rest) {
			return nil
		}
		members, rest = append(members, rest[:size]), rest[min(size+size%2, len(rest)):]
	}
	return members
}

func isStandardLibrary(member []byte) bool {
	_, object, _ := bytes.Cut(member, []byte("\n!\n"+objectMagic))
	if len(object) < fingerprintBytes+4 {
		return false
	}
	return binary.LittleEndian.Uint32(object[fingerprintBytes:])&standardLibraryFlag != 0
}
