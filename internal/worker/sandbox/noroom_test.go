package sandbox

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/workspace/limits"
)

const (
	testRoom   = 8 << 20
	mappedSize = testRoom / 4
)

// A roomUser is given an empty file, whose room is then freed. It returns an error unless the kernel did as it expects.
type roomUser struct {
	isRefused bool
	use       func(file *os.File) error
}

var roomUsers = map[string]roomUser{
	"error": {true, writeUntilFull},
	"short": {true, func(file *os.File) error { return wantShort(unix.Write(int(file.Fd()), make([]byte, 2*testRoom))) }},
	"short vector": {true, func(file *os.File) error {
		return wantShort(unix.Writev(int(file.Fd()), slices.Repeat([][]byte{make([]byte, testRoom/8)}, 16)))
	}},
	"short long vector": {true, func(file *os.File) error {
		return wantShort(unix.Pwritev(int(file.Fd()), append(slices.Repeat([][]byte{{1}}, 16), make([]byte, 2*testRoom)), 0))
	}},
	"names": {true, func(file *os.File) (err error) {
		for n := 0; err == nil; n++ {
			err = os.MkdirAll(file.Name()+"s/"+strconv.Itoa(n), 0o700)
		}
		return errors.Join(want(err, unix.ENOSPC), os.RemoveAll(file.Name()+"s"))
	}},
	"mapped hole": {true, func(file *os.File) error { return touchMappedHole(file, nil) }},
	"hole by ftruncate": {true, func(file *os.File) error {
		return touchMappedHole(file, func(pages []byte) error { return errors.Join(file.Truncate(0), file.Truncate(int64(len(pages)))) })
	}},
	"hole by madvise": {true, func(file *os.File) error {
		return touchMappedHole(file, func(pages []byte) error { return unix.Madvise(pages, unix.MADV_REMOVE) })
	}},
	"hole by fallocate": {true, func(file *os.File) error {
		return touchMappedHole(file, func(pages []byte) error {
			return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, int64(len(pages)))
		})
	}},
	"hole by opening": {true, func(file *os.File) error {
		return touchMappedHole(file, func(pages []byte) error {
			return errors.Join(os.WriteFile(file.Name(), nil, 0), endAt(file, len(pages)))
		})
	}},
	"hole by a later write": {true, func(file *os.File) error {
		return touchMappedHole(file, func(pages []byte) error {
			return errors.Join(file.Truncate(0), outlastReview(), endAt(file, len(pages)))
		})
	}},
	"hole past the end": {true, func(file *os.File) error {
		pages, err := unix.Mmap(int(file.Fd()), 0, mappedSize, unix.PROT_WRITE, unix.MAP_SHARED)
		return errors.Join(err, outlastReview(), endAt(file, mappedSize), fillMapping(file, pages))
	}},
	"hole by mprotect": {true, func(file *os.File) error {
		pages, err := unix.Mmap(int(file.Fd()), 0, mappedSize, unix.PROT_READ, unix.MAP_SHARED)
		return errors.Join(err, endAt(file, mappedSize), unix.Mprotect(pages, unix.PROT_WRITE), outlastReview(), fillMapping(file, pages))
	}},
	"hole by mremap": {true, func(file *os.File) error {
		err := endAt(file, 1)
		page, mapErr := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_WRITE, unix.MAP_SHARED)
		pages, growErr := unix.Mremap(page, mappedSize, unix.MREMAP_MAYMOVE)
		return errors.Join(err, mapErr, growErr, endAt(file, mappedSize), fillMapping(file, pages))
	}},

	"mapped file opened again": {false, func(file *os.File) error {
		_, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
		return errors.Join(err, os.WriteFile(file.Name(), nil, 0))
	}},
	"no protection key": {false, func(file *os.File) error { // Node asks for one as it starts
		_, err := unix.Mmap(int(file.Fd()), 0, 2*testRoom, unix.PROT_WRITE, unix.MAP_SHARED) // now every call is watched
		for errno := unix.Errno(0); errno == 0; {
			_, _, errno = unix.Syscall(unix.SYS_PKEY_ALLOC, 0, 0, 0)
		}
		return err
	}},
	"whole vector": {false, func(file *os.File) error {
		_, err := unix.Writev(int(file.Fd()), [][]byte{{1}, {}, {2, 3}})
		return err
	}},
	"full device": {false, func(*os.File) error { return want(os.WriteFile("/dev/full", []byte{1}, 0), unix.ENOSPC) }},
	"full pipe": {false, func(*os.File) error {
		var ends [2]int
		if err := unix.Pipe2(ends[:], unix.O_NONBLOCK); err != nil {
			return err
		}
		return wantShort(unix.Write(ends[1], make([]byte, 2*testRoom)))
	}},
	"own limit": {false, func(file *os.File) error {
		signal.Ignore(unix.SIGXFSZ)
		return errors.Join(unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 100, Max: 100}), wantShort(unix.Write(int(file.Fd()), make([]byte, 2*testRoom))))
	}},
	"killed writer": {false, func(file *os.File) error {
		for range 10 {
			writer := exec.Command("sh", "-c", `exec branchyard rewrite "$0"`, file.Name())
			if err := errors.Join(file.Truncate(0), writer.Start()); err != nil {
				return err
			}
			for size := int64(0); size == 0; {
				size, _ = file.Seek(0, unix.SEEK_END)
			}
			_, _ = writer.Process.Kill(), writer.Wait()
		}
		return nil
	}},
}

func want(err error, errno unix.Errno) error {
	if !errors.Is(err, errno) {
		return errors.Join(fmt.Errorf("want %w", errno), err)
	}
	return nil
}

func wantShort(written int, err error) error {
	if err != nil || written > testRoom {
		return errors.Join(fmt.Errorf("it wrote %d bytes", written), err)
	}
	return nil
}

func writeUntilFull(file *os.File) (err error) {
	for page := make([]byte, 4096); err == nil; {
		_, err = file.Write(page)
	}
	return want(err, unix.ENOSPC)
}

// touchMappedHole maps a file, takes most of the room with writes that succeed, and has the kernel fill the mapping.
func touchMappedHole(file *os.File, makeHole func(pages []byte) error) error {
	const size = mappedSize
	err := file.Truncate(size)
	if makeHole != nil {
		_, err = file.Write(make([]byte, size))
	}
	pages, mapErr := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err = errors.Join(err, mapErr); err == nil && makeHole != nil {
		err = makeHole(pages)
	}
	return errors.Join(err, fillMapping(file, pages))
}

func fillMapping(file *os.File, pages []byte) error {
	other := file.Name() + "2"
	return errors.Join(os.WriteFile(other, make([]byte, testRoom-mappedSize/2), 0o600),
		want(unix.Madvise(pages, unix.MADV_POPULATE_WRITE), unix.EFAULT), os.Remove(other))
}

// endAt writes only the last byte of a file of that size.
func endAt(file *os.File, size int) error {
	_, err := file.WriteAt([]byte{1}, int64(size-1))
	return err
}

// outlastReview makes enough calls for the tracer to look at the mappings again.
func outlastReview() (err error) {
	for n := 0; n < 500 && err == nil; n++ {
		_, err = unix.Getpgid(0)
	}
	return err
}

func init() {
	roles["use-room"] = func(args []string) error {
		file, err := os.Create("/dev/shm/file")
		if err != nil {
			return err
		}
		return errors.Join(roomUsers[args[0]].use(file), os.Remove(file.Name()), file.Close())
	}
	// map-small-hole does as the go command does with its counters, until its file is deleted.
	roles["map-small-hole"] = func([]string) error {
		file, err := os.Create("/dev/shm/mapped")
		if err != nil {
			return err
		}
		_, err = file.WriteAt([]byte{0}, 16<<10)
		_, mapErr := unix.Mmap(int(file.Fd()), 0, 16<<10, unix.PROT_WRITE, unix.MAP_SHARED)
		fmt.Println()
		for err = errors.Join(err, mapErr); err == nil; _, err = os.Stat(file.Name()) {
			time.Sleep(10 * time.Millisecond)
		}
		return want(err, unix.ENOENT)
	}
	// protect-heap does as a program with a database and a collector does.
	roles["protect-heap"] = func([]string) error {
		file, err := os.Create("/dev/shm/mapped")
		if err != nil {
			return err
		}
		_, err = unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
		heap, heapErr := unix.Mmap(-1, 0, 1, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		err = errors.Join(err, heapErr)
		for n := 0; n < 300 && err == nil; n++ {
			err = errors.Join(unix.Mprotect(heap, unix.PROT_WRITE), outlastReview())
		}
		return err
	}
	roles["rewrite"] = func(args []string) error {
		file, err := os.OpenFile(args[0], os.O_WRONLY, 0)
		for bytes := make([]byte, testRoom/2); err == nil; {
			_, err = file.WriteAt(bytes, 0)
		}
		return err
	}
}

func TestACommandHearsOfEachRefusalOfRoomAndNoOther(t *testing.T) {
	original := marksUnavailable
	defer func() { marksUnavailable = original }()
	runner := newRunner(t, Options{})
	for way, unavailable := range map[string]func() error{"as this worker can": original, "traced": func() error { return errors.ErrUnsupported }} {
		marksUnavailable = unavailable
		for name, user := range roomUsers {
			t.Run(way+"/"+name, func(t *testing.T) {
				command := shell(`branchyard use-room "$1"`, name)
				var heard error
				command.Limits.ScratchBytes, command.Refused = testRoom, func(err error) { heard = err }
				if expect(t, runner, command, ""); errors.Is(heard, limits.ErrExceeded) != user.isRefused {
					t.Errorf("it heard %v", heard)
				}
			})
		}
	}
}

func TestAFullVolumeIsHeardOfOnlyByTheCommandThatFilledIt(t *testing.T) {
	runner := newRunner(t, Options{})
	stop := background(t, runner, watched(t, shell("echo; sleep 99")))
	defer stop()
	command := shell(`! head -c 99M /dev/zero >/tmp/file 2>/dev/null && rm /tmp/file`)
	var heard error
	command.Limits, command.Refused = Limits{MemoryBytes: 96 << 20, ScratchBytes: 64 << 20}, func(err error) { heard = err }
	if expect(t, runner, command, ""); !errors.Is(heard, limits.ErrExceeded) {
		t.Errorf("it heard %v", heard)
	}
}

// Each stop for the tracer is a switch that the thread counts.
func TestAMarkedCommandsWritesDoNotStop(t *testing.T) {
	runner := newRunner(t, Options{})
	const writes = 5000
	_, output := run(t, runner, watched(t, shell(`branchyard map-small-hole | {
		read mapped; sh -c 'for n in $(seq $0); do echo $n >/dev/shm/file; done; grep ^voluntary /proc/$$/status' $1; rm /dev/shm/mapped; }`, strconv.Itoa(writes))))
	switches, err := strconv.Atoi(strings.TrimPrefix(output, "voluntary_ctxt_switches:\t"))
	if unavailable := marksUnavailable(); err != nil || (switches >= writes) != (unavailable != nil) {
		t.Errorf("it had %s, and of marks the worker says %v", output, unavailable)
	}
}

// A thread that the tracer interrupts in a call such as epoll_wait gets EINTR.
func TestAnMprotectOfAHeapInterruptsNoOtherThread(t *testing.T) {
	_, output := run(t, newRunner(t, Options{}), watched(t, shell(`sleep 99 & branchyard protect-heap && grep ^voluntary /proc/$!/status; kill $!`)))
	if switches, err := strconv.Atoi(strings.TrimPrefix(output, "voluntary_ctxt_switches:\t")); err != nil || switches >= 100 {
		t.Errorf("a sleeper had %s", output)
	}
}
