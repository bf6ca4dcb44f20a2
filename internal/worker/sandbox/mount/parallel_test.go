package mount_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// Eight processes race through the same files. Each reads a file, and writes its own byte of it.
func TestParallelProgramsSeeEachOthersWritesAndAreRecordedExactly(t *testing.T) {
	const count = 400
	files := map[string]string{"first": "x"}
	for i := range count {
		files[fmt.Sprint("d/", i)] = "........" + strings.Repeat(fmt.Sprint(i), i)
		files[fmt.Sprint("d/", i, ".unread")] = "x"
	}
	w := branchtest.New(t, files)
	b := w.Branch(branch.Options{})
	got := run(t, b, fmt.Sprintf(`python3 -I - <<'END'
import os
open('first').read(); os.listdir('d')
for own in range(8):
    if os.fork() == 0:
        for i in range(%[1]d):
            fd = os.open(f'd/{i}', os.O_RDWR)
            assert os.read(fd, 9999)[8:].decode() == str(i) * i
            os.pwrite(fd, b'%%d' %% own, own); os.close(fd)
        os._exit(0)
assert not any([os.wait()[1] for _ in range(8)])
print([i for i in range(%[1]d) if open(f'd/{i}').read() != '01234567' + str(i) * i])
END`, count), "python3")
	if got != "[]" {
		t.Errorf("these files lack a write: %s", got)
	}
	for i := range count {
		if content, err := b.ReadFile(fmt.Sprint("d/", i)); err != nil || !strings.HasPrefix(string(content), "01234567") {
			t.Fatalf("the branch has %.8q in file %d: %v", content, i, err)
		}
	}
	reads := sealedReads(t, b)
	for path := range files {
		if recorded := slices.Contains(reads, keys.File(path)); recorded == strings.HasSuffix(path, ".unread") {
			t.Fatalf("%s counts as read: %v", path, recorded)
		}
	}
}
