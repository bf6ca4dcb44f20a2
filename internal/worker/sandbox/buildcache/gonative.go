package buildcache

import (
	"bytes"
	"encoding/binary"
	"slices"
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

// A goKind says what an entry of Go's build cache may depend on that its key leaves out. This is the one rule for what
// passes from one checkout to another.
type goKind int

const (
	// covered is a package of Go alone, or one of the standard library that has no C. It always passes.
	covered goKind = iota
	// libraryC is one of the standard library that has C. An agent's flags can point that at the workspace's headers.
	// A set-up step has none, so there it passes.
	libraryC
	// ownAssembly and ownC can include any file. They never pass.
	ownAssembly
	ownC
	// noPackage is a test's result, which can rest on anything, or what vet or cgo has said, which can rest on C.
	// It passes from a set-up step that has run no test and met no ownC. govet.go has the few that agents share.
	noPackage
)

func kindOfGoEntry(entry []byte) goKind {
	members := archiveMembers(entry)
	hasC := slices.ContainsFunc(members, func(member []byte) bool { return !bytes.HasPrefix(member, []byte(goHeading)) })
	switch {
	case len(members) < pureMembers:
		return noPackage
	case hasC && isStandardLibrary(members[1]):
		return libraryC
	case hasC:
		return ownC
	case len(members) > pureMembers && !isStandardLibrary(members[1]):
		return ownAssembly
	}
	return covered
}

// keyCoversInputs reports whether agents may share an entry.
func keyCoversInputs(entry []byte) bool { return kindOfGoEntry(entry) == covered }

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
