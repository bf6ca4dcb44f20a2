package gateway

import (
	"cmp"
	"crypto/sha256"
	"io"
	"os"
	"syscall"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/gitignore"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// A part of an import ends at this many files or bytes.
	partFiles = 4096
	partBytes = 8 << 20
	// A file above this size waits on disk instead of in memory.
	spoolAbove = 4 << 20
)

// An uploaded file is a put or a deletion, whole and checked.
type uploaded struct {
	path   string
	delete bool
	mode   uint32
	expect []byte
	merge  bool
	order  uint32
	age    *pb.Age
	size   uint64
	data   []byte
	spool  *os.File
	sha256 []byte // of the spool
}

func (f *uploaded) isLink() bool { return f.mode&syscall.S_IFMT == syscall.S_IFLNK }

// An upload reads files from an import's stream.
type upload struct {
	// receive returns the next message, or io.EOF.
	receive func() (*api.ImportRequest, error)
	message *api.ImportRequest
	rules   access.Rules
	dir     string
	restore bool
	// hold takes the files that a message says the import has read.
	hold func(quoted []string) error
	// given has every path so far. The ledger would not see a repeat that changes nothing.
	given map[keys.Key]bool
	// ahead has parts that were read early, and are still to be returned. allAhead says that no others follow.
	ahead    [][]*uploaded
	allAhead bool
}

// part returns the next files, and whether they are the last. The caller must discard them, also after an error.
func (u *upload) part() (files []*uploaded, last bool, err error) {
	if len(u.ahead) > 0 {
		files, u.ahead = u.ahead[0], u.ahead[1:]
		return files, u.allAhead && len(u.ahead) == 0, nil
	}
	for size := uint64(0); len(files) < partFiles && size < partBytes; {
		piece, err := u.piece()
		if piece == nil {
			return files, err == nil, err
		}
		file, err := u.check(piece)
		if err != nil {
			return files, false, err
		}
		files, size = append(files, file), size+file.size+uint64(len(file.path))
		if err := u.complete(file); err != nil {
			return files, false, err
		}
	}
	return files, false, nil
}

// piece returns nil at the end.
func (u *upload) piece() (*api.ImportFile, error) {
	for len(u.message.Files) == 0 {
		if err := u.hold(u.message.FileReads); err != nil {
			return nil, err
		}
		u.message.FileReads = nil
		if u.message.Last {
			return nil, nil
		}
		next, err := u.receive()
		if err != nil {
			return nil, brokenStream{unavailable("the import's stream ended before its last message: %v", err)}
		}
		u.message = next
	}
	piece := u.message.Files[0]
	u.message.Files = u.message.Files[1:]
	return piece, nil
}

func (u *upload) check(piece *api.ImportFile) (*uploaded, error) {
	path, err := api.UnquotePath(piece.Path)
	if err != nil {
		return nil, invalid("%v", err)
	}
	file := &uploaded{
		path: path, delete: piece.Delete, mode: cmp.Or(piece.Mode, 0o644), expect: piece.ExpectSha256, merge: piece.Merge,
		size: cmp.Or(piece.Size, uint64(len(piece.Data))), data: piece.Data, order: piece.Order, age: ageOf(piece),
	}
	if file.mode&syscall.S_IFMT == 0 {
		file.mode |= syscall.S_IFREG
	}
	if err := limits.CheckPath(path); err != nil {
		return nil, err
	}
	repeated := u.given[keys.File(path)]
	u.given[keys.File(path)] = true
	switch kind := file.mode &^ 0o777; {
	case repeated:
		return nil, invalid("the import has %q twice", path)
	case gitignore.InGitDir(path) && !file.delete && !u.restore:
		return nil, invalid("%q is under .git, which a workspace does not hold", path)
	case !u.rules.CanWrite(path) || !u.rules.CanRead(path):
		return nil, denied("the tenant %q may not write %q", u.rules.Tenant.Name, path)
	case file.size > limits.FileSize:
		return nil, limits.Check("the size of "+piece.Path, int64(min(file.size, 1<<62)), limits.FileSize)
	case kind == syscall.S_IFLNK && (file.size == 0 || file.size > limits.PathLength || file.size != uint64(len(file.data)) || hasNUL(string(file.data))):
		return nil, invalid("the link %q needs a target of 1 to %d bytes, in one piece and with no NUL", path, limits.PathLength)
	case kind == syscall.S_IFLNK:
		file.mode |= 0o777
	case kind != syscall.S_IFREG:
		return nil, invalid("%q has the mode %#o, but a workspace holds only regular files and links, with permissions up to 0777", path, file.mode)
	}
	return file, nil
}

// complete reads the rest of a file's content.
func (u *upload) complete(file *uploaded) (err error) {
	write := func(data []byte) (int, error) {
		file.data = append(file.data, data...)
		return len(data), nil
	}
	received := uint64(len(file.data))
	if file.size > spoolAbove {
		if file.spool, err = os.CreateTemp(u.dir, "spool"); err != nil {
			return err
		}
		hash := sha256.New()
		defer func() { file.data, file.sha256 = nil, hash.Sum(nil) }()
		write = io.MultiWriter(file.spool, hash).Write
		_, err = write(file.data)
		err = cmp.Or(err, os.Remove(file.spool.Name()))
	}
	for err == nil && received < file.size {
		var piece *api.ImportFile
		if piece, err = u.piece(); err != nil || piece == nil || piece.Path != "" {
			break
		}
		received += uint64(len(piece.Data))
		_, err = write(piece.Data)
	}
	if err == nil && received != file.size {
		return invalid("%q was to have %d bytes, but %d came", file.path, file.size, received)
	}
	return err
}

func discard(files []*uploaded) {
	for _, file := range files {
		if file.spool != nil {
			file.spool.Close()
		}
	}
}
