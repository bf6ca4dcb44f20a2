package inject

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
)

// filesHarmed is how many files one fault damages or truncates.
const filesHarmed = 3

// setAsideMark is in the names of files that a node has already found damaged, and no longer reads.
const setAsideMark = "damaged"

// eachFile visits the regular files under dir, by their relative names in lexical order.
func eachFile(dir string, visit func(name string, info fs.FileInfo) error) error {
	return fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		return visit(name, info)
	})
}

// CopyDisk copies a stopped node's files. Unlike os.CopyFS, it passes over the sockets that a crash leaves.
func CopyDisk(from, to string) error {
	if err := os.Mkdir(to, 0o700); err != nil {
		return err
	}
	return eachFile(from, func(name string, info fs.FileInfo) error {
		source, err := os.Open(filepath.Join(from, name))
		if err != nil {
			return err
		}
		defer source.Close()
		if err := os.MkdirAll(filepath.Join(to, filepath.Dir(name)), 0o700); err != nil {
			return err
		}
		sink, err := os.OpenFile(filepath.Join(to, name), os.O_WRONLY|os.O_CREATE, info.Mode())
		if err != nil {
			return err
		}
		_, err = io.Copy(sink, source)
		return errors.Join(err, sink.Close())
	})
}

// harm is one thing that can happen to a file at an offset.
type harm struct {
	name string
	do   func(file *os.File, offset int64) error
}

var (
	invert  = harm{"inverted", invertSector}
	shorten = harm{"cut", (*os.File).Truncate}
	remove  = harm{"deleted", func(file *os.File, _ int64) error { return os.Remove(file.Name()) }}
)

// harmFiles harms a few of a stopped node's files, or up to a few, each in one of some ways at a random offset. It says where.
func harmFiles(dir string, random *rand.Rand, upTo bool, ways []harm) (string, error) {
	var names []string
	sizes := map[string]int64{}
	err := eachFile(dir, func(name string, info fs.FileInfo) error {
		if sizes[name] = info.Size(); info.Size() > 0 && !strings.Contains(name, setAsideMark) {
			names = append(names, name)
		}
		return nil
	})
	if err != nil {
		return "", err
	}
	var places []string
	order, count := random.Perm(len(names)), filesHarmed
	if upTo {
		count = 1 + random.IntN(filesHarmed)
	}
	for _, i := range order[:min(count, len(names))] {
		file, err := os.OpenFile(filepath.Join(dir, names[i]), os.O_RDWR, 0)
		if err != nil {
			return "", err
		}
		offset, way := random.Int64N(sizes[names[i]]), ways[0]
		if len(ways) > 1 {
			way = ways[random.IntN(len(ways))]
		}
		if err := errors.Join(way.do(file, offset), file.Close()); err != nil {
			return "", err
		}
		places = append(places, fmt.Sprintf("%s %s at %d of %d", names[i], way.name, offset, sizes[names[i]]))
	}
	return strings.Join(places, ", "), nil
}

// invertSector flips every bit of up to a sector.
func invertSector(file *os.File, offset int64) error {
	sector := make([]byte, 512)
	size, err := file.ReadAt(sector, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	for i := range sector {
		sector[i] = ^sector[i]
	}
	_, err = file.WriteAt(sector[:size], offset)
	return err
}
