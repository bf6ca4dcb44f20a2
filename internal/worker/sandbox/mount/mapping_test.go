package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
)

// fillMapping is "branchyard fill PATHS" in a sandbox, for one path. It maps a file, closes it, and fills the mapping with x.
// Nothing that it calls afterwards waits for the pages to be written, or could tell it that they were not.
func fillMapping(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	mapping, err := syscall.Mmap(int(file.Fd()), 0, int(info.Size()), syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	copy(mapping, bytes.Repeat([]byte("x"), len(mapping)))
	return nil
}

func TestMappingThatOutlivesItsDescriptorReachesTheBranch(t *testing.T) {
	for _, size := range []int{1, 1 << 20, 2 << 20, 4 << 20, 8 << 20} {
		b := newBranch(t)
		run(t, b, "truncate -s "+strconv.Itoa(size)+" f; exec branchyard fill f")
		content, err := b.ReadFile("f")
		if arrived := bytes.Count(content, []byte("x")); arrived != size {
			t.Errorf("%d of %d bytes arrived (%v)", arrived, size, err)
		}
	}
}

func TestTypedCallsComeAfterWritesToAMapping(t *testing.T) {
	for _, test := range []struct{ call, answer, path, content string }{
		{"read d/f", "xxxx", "d/f", "xxxx"},
		{"write d/f typed", "", "d/f", "typed\n"},
		{"append d/f typed", "", "d/f", "xxxxtyped\n"},
		{"rename d/f g", "", "g", "xxxx"},
		{"rename d e", "", "e/f", "xxxx"},
		{"changed", "d/f", "d/f", "xxxx"},
		{"seal", "xxxx", "", ""},
	} {
		b := branchtest.New(t, map[string]string{"d/f": "old\n"}).Branch(branch.Options{})
		if got := run(t, b, "branchyard fill d/f "+test.call); got != test.answer {
			t.Errorf("%s answered %q, want %q", test.call, got, test.answer)
		}
		if got, _ := b.ReadFile(test.path); string(got) != test.content {
			t.Errorf("%s left %q, want %q", test.call, got, test.content)
		}
	}
}

// Each file takes at least one request, so these are far more than the kernel will have in flight.
func TestWritesToManyMappingsAreAllSubmitted(t *testing.T) {
	for _, test := range []struct{ files, size int }{{400, 1}, {40, 1 << 18}, {3, 4 << 20}} {
		script := fmt.Sprintf(`files=$(seq %d); truncate -s %d $files; branchyard fill "$files" count`, test.files, test.size)
		if got := run(t, newBranch(t), script); got != strconv.Itoa(test.files*test.size) {
			t.Errorf("%s bytes arrived, of %d files of %d", got, test.files, test.size)
		}
	}
}

func TestWritesToMappingsAreSubmittedWhileAnotherIsWrittenWithoutRest(t *testing.T) {
	const script = `files=$(seq 400); truncate -s 1 $files; truncate -s 1M busy; mkfifo /tmp/began
python3 -c "
import mmap, os
mapping = mmap.mmap(os.open('busy', os.O_RDWR), 0); open('/tmp/began', 'w').close()
while True: mapping[::8192] = b'y' * 128" &
cat /tmp/began; branchyard fill "$files" count`
	if got := run(t, newBranch(t), script, "python3"); got != "400" {
		t.Errorf("%s of 400 bytes arrived", got)
	}
}

// countSealed seals a branch, and returns how many times x is in the files that it would commit.
func countSealed(b *branch.Branch) (count int, err error) {
	effects, err := b.Seal()
	if err != nil {
		return 0, err
	}
	for _, content := range effects.Contents {
		data := content.Data
		if content.Source != nil {
			data = make([]byte, content.Mutation.Body.Size)
			if _, err := content.Source.ReadAt(data, 0); err != nil {
				return 0, err
			}
		}
		count += bytes.Count(data, []byte("x"))
	}
	return count, nil
}

func TestATypedCallIsAnsweredWhileOthersKeepTheMountBusy(t *testing.T) {
	script := `echo typed >f
		for p in $(seq 16); do (i=0; while :; do i=$((i+1)); echo $i >busy$p; done) & done
		branchyard typed read f`
	if got := run(t, newBranch(t), script); got != "typed" {
		t.Errorf("got %q", got)
	}
}

func TestMappingThatCannotBeSavedFailsTheBranch(t *testing.T) {
	w := branchtest.New(t, map[string]string{"f": string(make([]byte, 1<<20))})
	// The program gets SIGBUS if the kernel writes some pages before it has filled them all.
	run(t, w.Branch(branch.Options{Tenant: &api.Tenant{ScratchBytes: 1 << 19}}), "branchyard fill f || true")
	if err := w.Failure(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("the branch failed with %v", err)
	}
}
