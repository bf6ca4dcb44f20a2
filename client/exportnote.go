package client

import (
	"crypto/sha256"
	"hash"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client/internal/exported"
)

// A tally has the files that an export has been sent, for the folder's note.
type tally struct {
	files map[string]exported.File
	// A file with merged edits comes without its hash. This is the last of those, while its content arrives.
	name string
	mode uint32
	hash hash.Hash
}

func (t *tally) begin(name string, file *api.File) {
	t.name, t.mode, t.hash = name, file.Entry.Mode, nil
	if t.files[name] = exported.FileOf(t.mode, file.Entry.Sha256); len(file.Entry.Sha256) == 0 {
		t.hash = sha256.New()
		t.more(file.Data)
	}
}

func (t *tally) more(data []byte) {
	if t.hash != nil {
		t.hash.Write(data)
		t.files[t.name] = exported.FileOf(t.mode, t.hash.Sum(nil))
	}
}
