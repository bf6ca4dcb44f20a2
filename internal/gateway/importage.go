package gateway

import (
	"bytes"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/filetime"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// giveAge marks a file that a backup has as built, and keeps the stamp of one that changes only its permissions.
func giveAge(m *pb.Mutation, file *uploaded, old *pb.Entry, oldHash []byte) {
	switch {
	case m == nil || m.Op != pb.Mutation_PUT_FILE:
	case !m.Creates && !m.Retypes && bytes.Equal(oldHash, m.Body.Sha256):
		m.Age, m.MtimeNs = filetime.StampOf(old).Age(old.Age.GetBuilt()), old.MtimeNs
	default:
		m.Age = file.age
	}
}

// ageOf returns nil for a file that is not built.
func ageOf(file *api.ImportFile) *pb.Age {
	if !file.Built {
		return nil
	}
	return &pb.Age{Built: true, FillsTarget: file.FillsTarget, DirectoryChanged: file.DirectoryChanged}
}
