package storeapi

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Sum returns the SHA-256 of data.
func Sum(data []byte) []byte {
	sum := sha256.Sum256(data)
	return sum[:]
}

// SumOf returns the SHA-256 of a message's encoding.
func SumOf(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, _ := message.MarshalVT() // It cannot fail: the generated code checks nothing.
	return Sum(encoded)
}

// HashMessage adds one of a mailbox's messages to their hash.
func HashMessage(h hash.Hash, message []byte) {
	h.Write(binary.AppendUvarint(nil, uint64(len(message))))
	h.Write(message)
}

// AuditKind returns the kind of a name's rows.
func AuditKind(space pb.Space, directory bool) pb.AuditRow_Kind {
	if directory {
		return pb.AuditRow_DIRECTORY
	}
	return [...]pb.AuditRow_Kind{pb.AuditRow_FILE, pb.AuditRow_CONTEXT, pb.AuditRow_COUNTER, pb.AuditRow_MAILBOX}[space]
}

// Audited reports whether an audit from base to version covers a run's end. Runs that did not commit
// may go on ending while the head stays at version, so those are left out.
// An audit of what is recent also has the runs that failed at its base, which the audit up to there left out.
func Audited(end *pb.End, committed bool, base, version uint64, recent bool) bool {
	return (end.Head > base || recent && !committed && end.Head == base) && (end.Head < version || committed && end.Head == version)
}
