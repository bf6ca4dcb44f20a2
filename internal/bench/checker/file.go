package checker

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// cached is the hash of some text and the number that reading it adds to a run's sum. Several readers may fill it at once.
type cached struct {
	// hash is 0 until it is known.
	hash   atomic.Uint64
	number atomic.Int64
}

func (c *cached) get(compute func() (uint64, int64)) (uint64, int64) {
	if hash := c.hash.Load(); hash != 0 {
		return hash, c.number.Load()
	}
	hash, number := compute()
	c.number.Store(number)
	c.hash.Store(hash)
	return hash, number
}

func (c *cached) forget() { c.hash.Store(0) }

// file is some literal bytes followed by filler, at one path for all its life. The filler is computed when it is needed,
// so a file takes about 150 bytes whatever its size.
type file struct {
	head []byte
	tag  string
	cached
	pad int32
	// shared says that other files have the same head, gone that its path no longer leads to it, and
	// compared that the cluster has shown it.
	shared, gone, compared bool
}

// hexPairs holds the two hex digits of each byte.
var hexPairs = func() (pairs [256]uint16) {
	const digits = "0123456789abcdef"
	for i := range pairs {
		pairs[i] = uint16(digits[i>>4])<<8 | uint16(digits[i&15])
	}
	return pairs
}()

// content is valid until scratch is used again. A missing file has none.
func (f *file) content(seed int64, scratch *[]byte) []byte {
	if f == nil {
		return nil
	}
	if f.pad == 0 {
		return f.head
	}
	const lineBytes = 2*sha256.Size + 1
	size := len(f.head) + lineBytes*int(f.pad)
	*scratch = slices.Grow((*scratch)[:0], size)[:size]
	rest := (*scratch)[copy(*scratch, f.head):]
	input := append(append(append(strconv.AppendInt(make([]byte, 0, 128), seed, 10), ':'), f.tag...), ':')
	for j := range int64(f.pad) {
		line := (*[lineBytes]byte)(rest[j*lineBytes:])
		sum := sha256.Sum256(strconv.AppendInt(input, j, 10))
		for i := range sum {
			binary.BigEndian.PutUint16(line[2*i:], hexPairs[sum[i]])
		}
		line[lineBytes-1] = '\n'
	}
	return *scratch
}

// summary returns the hash of a file's content and the number that it starts with.
func (f *file) summary(seed int64, scratch *[]byte) (uint64, int64) {
	if f == nil {
		return xxhash.Sum64(nil), 0
	}
	return f.get(func() (uint64, int64) {
		content := f.content(seed, scratch)
		return xxhash.Sum64(content), leadingNumber(string(content[:min(len(content), 24)]))
	})
}

// directory holds its children by name. A nil child is a directory.
type directory struct {
	children map[string]*file
	cached
}

// listing is the sorted names, joined by newlines. A missing directory has none.
func (d *directory) listing() string {
	if d == nil {
		return ""
	}
	names := slices.AppendSeq(make([]string, 0, len(d.children)), maps.Keys(d.children))
	slices.Sort(names)
	return strings.Join(names, "\n")
}

// summary returns the hash of the listing and the number of names.
func (d *directory) summary() (uint64, int64) {
	if d == nil {
		return xxhash.Sum64(nil), 0
	}
	return d.get(func() (uint64, int64) { return xxhash.Sum64String(d.listing()), int64(len(d.children)) })
}
