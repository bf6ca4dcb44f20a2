package image

import (
	"archive/tar"
	"bufio"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// The names by which a layer removes what lower ones have: one entry, or all of a folder's.
const (
	WhiteoutPrefix = ".wh."
	OpaqueWhiteout = ".wh..wh..opq"
)

var errTooLarge = fmt.Errorf("%w: an image may unpack to %d GiB and %d files", limits.ErrExceeded, MaxBytes>>30, maxEntries)

// A Reader reads the layers of one image, and holds them to its limits. Its zero value is ready.
type Reader struct{ bytes, entries, streamed int64 }

// Count adds one file or folder of some size to what the image has.
func (r *Reader) Count(size int64) error {
	r.bytes, r.entries = r.bytes+min(max(size, 0), MaxBytes+1), r.entries+1
	if r.bytes > MaxBytes || r.entries > maxEntries {
		return errTooLarge
	}
	return nil
}

// A Visitor is given one entry of a layer. Its name, and the target of a hard link, are clean paths inside the root.
type Visitor func(header *tar.Header, content io.Reader) error

// ReadLayer visits a layer's entries. Only at the end can it tell whether the layer has the hash diffID.
func (r *Reader) ReadLayer(plain io.Reader, diffID string, visit Visitor) error {
	hash := sha256.New()
	// Headers and padding are bounded too.
	const most = 2 * MaxBytes
	stream := &io.LimitedReader{R: io.TeeReader(plain, hash), N: most - r.streamed}
	err := r.readArchive(tar.NewReader(stream), visit)
	if err == nil {
		_, err = io.Copy(io.Discard, stream)
	}
	r.streamed = most - stream.N
	switch got := fmt.Sprintf("sha256:%x", hash.Sum(nil)); {
	case stream.N == 0:
		return errTooLarge
	case err == nil && got != diffID:
		return fmt.Errorf("it is damaged: its content has the hash %s, and should have %.80q", got, diffID)
	}
	return err
}

func (r *Reader) readArchive(archive *tar.Reader, visit Visitor) error {
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := r.readEntry(header, archive, visit); err != nil {
			return fmt.Errorf("%.300q: %w", header.Name, err)
		}
	}
}

func (r *Reader) readEntry(header *tar.Header, content io.Reader, visit Visitor) error {
	if err := r.Count(header.Size); err != nil {
		return err
	}
	names := []*string{&header.Name}
	if header.Typeflag == tar.TypeLink {
		names = append(names, &header.Linkname)
	}
	for _, name := range names {
		*name = path.Clean(strings.TrimLeft(*name, "/"))
		if *name != "." && limits.CheckPath(*name) != nil {
			return errors.New("a path leaves the root, or is too long")
		}
	}
	if removed, ok := strings.CutPrefix(path.Base(header.Name), WhiteoutPrefix); ok && limits.CheckPath(removed) != nil {
		return errors.New("it is a whiteout that names no file")
	}
	if header.Name == "." || header.Typeflag == tar.TypeXGlobalHeader {
		return nil
	}
	return visit(header, content)
}

// Decompress reads what is plain, or compressed with gzip or zstd.
func Decompress(stored io.Reader) (io.ReadCloser, error) {
	buffered := bufio.NewReaderSize(stored, 256<<10)
	magic, err := buffered.Peek(4)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case bytes.HasPrefix(magic, []byte("\x1f\x8b")):
		return gzip.NewReader(buffered)
	case string(magic) == "\x28\xb5\x2f\xfd":
		decoder, err := zstd.NewReader(buffered, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(128<<20))
		if err != nil {
			return nil, err
		}
		return decoder.IOReadCloser(), nil
	}
	return io.NopCloser(buffered), nil
}
