package mount

import (
	"encoding/binary"
	"syscall"
	"unsafe"
)

// go-fuse decodes requests and encodes their replies. These are for the messages that do not pass through it.
// The layout is that of struct fuse_in_header and struct fuse_out_header.
const (
	inHeaderBytes, outHeaderBytes = 40, 16
	// A request has its opcode where a reply has its status, or a notification its code.
	codeOffset, uniqueOffset, nodeOffset = 4, 8, 16
	lookupOpcode                         = 1
)

// unique is the part of a request that its reply repeats.
func unique(message []byte) []byte { return message[uniqueOffset:nodeOffset] }

func isLookup(request []byte, dir *node, name string) bool {
	return len(request) == inHeaderBytes+len(name)+1 && string(request[inHeaderBytes:len(request)-1]) == name &&
		binary.NativeEndian.Uint32(request[codeOffset:]) == lookupOpcode &&
		binary.NativeEndian.Uint64(request[nodeOffset:]) == dir.kernelID()
}

// encodeMessage returns a header and a body, which a payload of some bytes is to follow.
func encodeMessage(code int32, body any, payloadBytes int) []byte {
	message, _ := binary.Append(make([]byte, outHeaderBytes, 160), binary.NativeEndian, body) // every body has a fixed size
	binary.NativeEndian.PutUint32(message, uint32(len(message)+payloadBytes))
	binary.NativeEndian.PutUint32(message[codeOffset:], uint32(-code))
	return message
}

// transfer reads or writes a message that cannot block, without the time that it takes to tell Go's scheduler.
func transfer(call uintptr, device int, message []byte) (int, syscall.Errno) {
	size, _, errno := syscall.RawSyscall(call, uintptr(device), uintptr(unsafe.Pointer(&message[0])), uintptr(len(message)))
	return int(size), errno
}

// parts is a message that is not in one piece. The first has the header.
type parts [3][]byte

// sendParts is transfer for writing those. It fails only if the caller has died, or the kernel no longer knows the file.
func sendParts(device int, message parts) {
	var vector [len(message)]syscall.Iovec
	size := 0
	for i, part := range message {
		vector[i].Base = unsafe.SliceData(part)
		vector[i].SetLen(len(part))
		size += len(part)
	}
	binary.NativeEndian.PutUint32(message[0], uint32(size))
	_, _, _ = syscall.RawSyscall(syscall.SYS_WRITEV, uintptr(device), uintptr(unsafe.Pointer(&vector)), uintptr(len(vector)))
}
