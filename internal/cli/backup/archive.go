package backup

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/zstd"
)

// An archive is a backup's file. Every pass over it reads the same bytes, or fails.
type archive struct {
	file *os.File
	size int64
	// digest is that of the first whole pass.
	digest []byte
}

func newArchive(file *os.File) (*archive, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a regular file, and a restore reads its backup several times: save it to a file first", file.Name())
	}
	return &archive{file: file, size: info.Size()}, nil
}

func (a *archive) each(visit func(*tar.Header, io.Reader) error) error {
	hash := sha256.New()
	plain, err := zstd.NewReader(io.TeeReader(io.NewSectionReader(a.file, 0, a.size), hash))
	if err != nil {
		return err
	}
	defer plain.Close()
	for entries := tar.NewReader(plain); ; {
		header, err := entries.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		if err == nil {
			err = visit(header, entries)
		}
		if err != nil {
			return err
		}
	}
	if _, err := io.Copy(io.Discard, plain); err != nil { // reaches the checksum
		return err
	}
	if a.digest == nil {
		a.digest = hash.Sum(nil)
	} else if !bytes.Equal(a.digest, hash.Sum(nil)) {
		return fmt.Errorf("%s was changed during the restore: restore it again, into a new cluster", a.file.Name())
	}
	return nil
}
