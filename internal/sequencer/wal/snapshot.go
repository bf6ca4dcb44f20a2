package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A snapshot is a sealed file that holds the length of its head (4 bytes), the head, and the state.
const snapshotPrefix = "snapshot-"

// WriteSnapshot stores a snapshot, for a later Update to make the base.
func (l *Log) WriteSnapshot(head *pb.SnapshotHead, state io.WriterTo) error {
	file, err := l.createSealed(numberedName(snapshotPrefix, head.Index), func(w io.Writer) error {
		encoded, err := head.MarshalVT()
		if err != nil {
			return err
		}
		if _, err := w.Write(append(order.AppendUint32(nil, uint32(len(encoded))), encoded...)); err != nil {
			return err
		}
		_, err = state.WriteTo(w)
		return err
	})
	if err != nil {
		return fmt.Errorf("writing a snapshot in %s: %w", l.dir, err)
	}
	return file.Close()
}

// ReadSnapshot returns the base and its state.
func (l *Log) ReadSnapshot() (*pb.SnapshotHead, []byte, error) {
	l.mu.Lock()
	name := numberedName(snapshotPrefix, l.base.GetIndex())
	file, err := l.fs.Open(l.path(name))
	l.mu.Unlock()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, l.damaged(name, "it is missing")
	} else if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	data, err := l.readAll(name, file)
	if err != nil {
		return nil, nil, err
	}
	content, err := l.unseal(name, data)
	if err != nil {
		return nil, nil, err
	}
	head, end := new(pb.SnapshotHead), 4+order.Uint32(content)
	return head, content[end:], head.UnmarshalVT(content[4:end])
}

func (l *Log) removeSnapshots(needless func(index uint64) bool) error {
	indexes, err := l.numbers(snapshotPrefix)
	for _, index := range indexes {
		if needless(index) {
			err = errors.Join(err, l.fs.Remove(l.path(numberedName(snapshotPrefix, index))))
		}
	}
	return err
}
