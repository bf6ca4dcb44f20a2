package wal_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/branchyard/branchyard/internal/base/disk/disktest"
	"github.com/branchyard/branchyard/internal/check/sim/world"
	"github.com/branchyard/branchyard/internal/sequencer/wal"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var small = wal.Options{SegmentBytes: 1000, CacheBytes: 500, KeepBytes: 1000, Salt: 7}

// model is what a log should hold.
type model struct {
	state   wal.HardState
	base    uint64
	entries []string // those after the base
}

func (m model) last() uint64 { return m.base + uint64(len(m.entries)) }

func (m model) equal(other model) bool {
	return m.state == other.state && m.base == other.base && slices.Equal(m.entries, other.entries)
}

func read(t *testing.T, log *wal.Log) model {
	t.Helper()
	m := model{state: log.State(), base: log.Base().GetIndex()}
	if m.base > 0 {
		if _, state, err := log.ReadSnapshot(); err != nil || string(state) != fmt.Sprint("state ", m.base) {
			t.Fatalf("the snapshot at %d holds %q: %v", m.base, state, err)
		}
	}
	for last := log.Last().Index; m.last() < last; {
		entries, err := log.Entries(m.last()+1, last, 300)
		if err != nil {
			t.Fatal(err)
		}
		for _, entry := range entries {
			m.entries = append(m.entries, string(entry.Data))
		}
	}
	return m
}

// change makes a random change to the log, and returns what the log holds if that succeeds.
func change(w *world.World, log *wal.Log, m model) (model, error) {
	m.state.Term++
	m.entries = slices.Clone(m.entries)
	var update wal.Update
	switch w.IntN(10) {
	case 0: // a snapshot from a leader
		m.base, m.entries, update.Reset = m.state.Commit+1+w.Uint64N(20), nil, true
		m.state.Commit, update.Base = m.base, &pb.SnapshotHead{Index: m.base}
	case 1: // a snapshot of its own
		if m.state.Commit > m.base {
			m.base, m.entries = m.state.Commit, m.entries[m.state.Commit-m.base:]
			update.Base = &pb.SnapshotHead{Index: m.base}
		}
	case 2: // a new leader replaces the uncommitted entries
		m.entries = m.entries[:m.state.Commit-m.base]
	}
	for range 1 + w.IntN(4) {
		data := fmt.Sprint(m.state.Term, strings.Repeat("x", w.IntN(200)))
		m.entries = append(m.entries, data)
		update.Entries = append(update.Entries, &raftpb.Entry{Term: new(m.state.Term), Index: new(m.last()), Data: []byte(data)})
	}
	m.state.Commit += w.Uint64N(m.last() - m.state.Commit + 1)
	update.State = m.state
	if update.Base != nil {
		if err := log.WriteSnapshot(update.Base, strings.NewReader(fmt.Sprint("state ", m.base))); err != nil {
			return m, err
		}
	}
	if err := log.Save(update); err != nil {
		return m, err
	}
	return m, log.Trim()
}

func TestAFailureAtAnyStepLeavesTheLastOrTheInterruptedSave(t *testing.T) {
	failAtAnyStep(t, small, 60)
}

func TestAFailureAtAnyStepAmongZeros(t *testing.T) {
	zeroing := small
	zeroing.SegmentBytes, zeroing.ZeroBytes = 30_000, 5000
	failAtAnyStep(t, zeroing, 400)
}

func failAtAnyStep(t *testing.T, options wal.Options, steps int) {
	t.Helper()
	for seed := range uint64(100) {
		w := world.New(seed, nil)
		var log *wal.Log
		var machine *world.Machine
		machine = w.NewMachine("m", func() (err error) {
			log, err = wal.Open(machine.Disk.FS(), "log", options)
			return err
		})
		var saved, tried model
		for range 20 {
			if machine.Start(); machine.Stopped != nil {
				t.Fatalf("seed %d: %v", seed, machine.Stopped)
			}
			found := read(t, log)
			if !found.equal(saved) && !found.equal(tried) {
				t.Fatalf("seed %d: found %v, want %v or %v", seed, found, saved, tried)
			}
			machine.Disk.FailAfter(w.IntN(steps), world.Pick(w, world.ErrPowerLost, world.ErrSync, world.ErrFull))
			tried = found
			for err := error(nil); err == nil; {
				saved = tried
				if got := read(t, log); !got.equal(saved) {
					t.Fatalf("seed %d: read %v, want %v", seed, got, saved)
				}
				tried, err = change(w, log, saved)
			}
			machine.Kill()
		}
	}
}

func TestSaveFailsForGoodAfterAFailedSync(t *testing.T) {
	disk := world.NewDisk(world.New(0, nil))
	log, err := wal.Open(disk.FS(), "log", small)
	if err != nil {
		t.Fatal(err)
	}
	disk.FailAfter(0, world.ErrSync)
	first := log.Save(wal.Update{})
	if second := log.Save(wal.Update{}); !errors.Is(first, world.ErrSync) || second != first { //nolint:errorlint // the very same error shows that the disk was not asked again
		t.Fatalf("got %v, then %v", first, second)
	}
}

func TestWhatAFailedSyncLeftReadableIsDurableOnceOpened(t *testing.T) {
	fs := disktest.New()
	open := func(fs vfs.FS) *wal.Log {
		t.Helper()
		log, err := wal.Open(fs, "/log", small)
		if err != nil {
			t.Fatal(err)
		}
		return log
	}
	log := open(fs)
	fs.FailSyncs("segment", world.ErrSync)
	if log.Save(wal.Update{Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1)), Data: []byte("a")}}}) == nil {
		t.Fatal("the sync did not fail")
	}
	fs.FailSyncs("", nil)
	if seen, kept := read(t, open(fs)), read(t, open(fs.AfterPowerLoss())); seen.last() != 1 || !seen.equal(kept) {
		t.Fatalf("a restart saw %v, and a power loss then left %v", seen, kept)
	}
}

func TestEveryFlippedByteIsDamageOrLosesOnlyTheLastSave(t *testing.T) {
	w, fs := world.New(3, nil), vfs.NewCrashableMem()
	log, err := wal.Open(fs, "log", small)
	var previous, last model
	for i := 0; err == nil && (i < 12 || last.base == 0); i++ {
		previous = last
		last, err = change(w, log, last)
	}
	names, _ := fs.List("log")
	if err != nil || len(names) < 3 {
		t.Fatalf("made %v: %v", names, err)
	}
	for _, name := range names {
		info, _ := fs.Stat("log/" + name)
		for offset := range info.Size() {
			copied := fs.CrashClone(vfs.CrashCloneCfg{})
			flip(t, copied, "log/"+name, offset)
			log, err := wal.Open(copied, "log", small)
			if !errors.Is(err, wal.ErrDamaged) && (err != nil || !read(t, log).equal(previous)) {
				t.Fatalf("byte %d of %s went unnoticed: %v", offset, name, err)
			}
		}
	}
}

func TestABadSectorIsDamageAndOneFailedReadIsNot(t *testing.T) {
	for failures, want := range map[int]error{1: nil, 1000: wal.ErrDamaged} {
		fs := vfs.NewMem()
		if _, err := wal.Open(fs, "log", small); err != nil {
			t.Fatal(err)
		}
		_, err := wal.Open(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failures > 0 && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) {
				failures--
				return syscall.EIO
			}
			return nil
		})), "log", small)
		if !errors.Is(err, want) {
			t.Errorf("got %v, and wanted %v", err, want)
		}
	}
}

func flip(t *testing.T, fs vfs.FS, path string, offset int64) {
	t.Helper()
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	var b [1]byte
	_, readErr := file.ReadAt(b[:], offset)
	_, writeErr := file.WriteAt([]byte{b[0] ^ 0x10}, offset)
	if err := errors.Join(readErr, writeErr, file.Close()); err != nil {
		t.Fatal(err)
	}
}

func TestTrimBoundsTheLog(t *testing.T) {
	w, fs := world.New(1, nil), vfs.NewMem()
	log, err := wal.Open(fs, "log", small)
	var m model
	for i := 0; err == nil && i < 2000; i++ {
		m, err = change(w, log, m)
	}
	names, _ := fs.List("log")
	if err != nil || len(names) > 30 || log.Bytes() > 30_000 {
		t.Fatalf("%d bytes in %d files: %v", log.Bytes(), len(names), err)
	}
	if _, err := log.Entries(2, 2, 100); !errors.Is(err, wal.ErrTrimmed) {
		t.Fatalf("reading an old entry: %v", err)
	}
}

func TestBytesBetweenEntriesSpanSegments(t *testing.T) {
	const size, entries = 1000, 40
	log, err := wal.Open(vfs.NewMem(), "log", wal.Options{SegmentBytes: 3 * size})
	for index := uint64(1); err == nil && index <= entries; index++ {
		err = log.Save(wal.Update{Entries: []*raftpb.Entry{{Index: &index, Term: new(uint64(1)), Data: make([]byte, size)}}})
	}
	if err != nil {
		t.Fatal(err)
	}
	for first := int64(1); first <= entries; first++ {
		if bytes, want := log.BytesBetween(uint64(first), entries), (entries-first)*size; bytes < want || bytes > want*5/4 {
			t.Errorf("entry %d is %d bytes before the last, and the data between has %d", first, bytes, want)
		}
	}
	if bytes := log.BytesBetween(entries+1, entries) + log.BytesBetween(entries, 1); bytes != 0 {
		t.Error("nothing is", bytes, "bytes")
	}
}

func TestFewSavesMakeTheFileLonger(t *testing.T) {
	const saves = 2000
	for size, most := range map[int]int{8 << 10: saves / 20, 300 << 10: saves} {
		fs, grown, length := vfs.NewMem(), 0, int64(0)
		log, err := wal.Open(fs, "log", wal.DefaultOptions(1))
		for index := uint64(1); err == nil && index <= saves && length < 20<<20; index++ {
			err = log.Save(wal.Update{Entries: []*raftpb.Entry{{Index: &index, Term: new(uint64(1)), Data: make([]byte, size)}}})
			if info, _ := fs.Stat("log/segment-0000000000000001"); info.Size() != length {
				grown, length = grown+1, info.Size()
			}
		}
		if zeros := length - log.Bytes(); err != nil || grown > most || most == saves && zeros > 0 {
			t.Errorf("with entries of %d bytes the file grew %d times, and ends in %d zeros: %v", size, grown, zeros, err)
		}
	}
}

func TestDamageBeforeZerosIsFound(t *testing.T) {
	fs := vfs.NewMem()
	log, err := wal.Open(fs, "log", wal.DefaultOptions(1))
	for index := uint64(1); err == nil && index <= 100; index++ {
		err = log.Save(wal.Update{Entries: []*raftpb.Entry{{Index: &index, Term: new(uint64(1)), Data: []byte("data")}}})
	}
	const path = "log/segment-0000000000000001"
	if info, _ := fs.Stat(path); err != nil || info.Size() == log.Bytes() {
		t.Fatal("the segment has no zeros:", err)
	}
	flip(t, fs, path, log.Bytes()-150) // in the last group but one
	if _, err := wal.Open(fs, "log", wal.DefaultOptions(2)); !errors.Is(err, wal.ErrDamaged) {
		t.Fatal(err)
	}
}

func BenchmarkSave(b *testing.B) {
	log, err := wal.Open(vfs.Default, b.TempDir(), wal.DefaultOptions(1))
	if err != nil {
		b.Fatal(err)
	}
	defer log.Close()
	data := bytes.Repeat([]byte{1}, 32<<10)
	b.SetBytes(int64(len(data)))
	for index := uint64(1); b.Loop(); index++ {
		if err := log.Save(wal.Update{Entries: []*raftpb.Entry{{Index: new(index), Data: data}}}); err != nil {
			b.Fatal(err)
		}
	}
}
