package mount_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/check/hosttest"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/worker/sandbox"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// These tests hold the cases in which faster designs of the mount lost reads.

func sealedReads(t *testing.T, b *branch.Branch) []keys.Key {
	t.Helper()
	effects, err := b.Seal()
	if err != nil {
		t.Fatal(err)
	}
	return effects.Reads
}

func TestEveryWayOfLookingIsRecordedOnWarmCaches(t *testing.T) {
	for _, size := range []int{1, 3 << 20} {
		files := map[string]string{}
		for _, name := range []string{"read", "mapped", "stat", "access", "opath", "target", "untouched", "l/stat", "l/only"} {
			files["d/"+name] = name + string(make([]byte, size))
		}
		w := branchtest.New(t, files)
		links := w.Branch(branch.Options{})
		run(t, links, `ln -s nowhere d/readlink; ln -s target d/via`)
		w.Commit(links)

		run(t, w.Branch(branch.Options{}), `find . -type f | xargs cat >/dev/null; ls -lR; test ! -e d/miss
			printf y | dd of=d/read conv=notrunc status=none`)
		b := w.Branch(branch.Options{})
		got := run(t, b, `cd d; head -c4 read; python3 -Ic "
import mmap, os
os.stat('stat'); os.access('access', os.F_OK); os.open('opath', os.O_PATH); os.path.exists('miss')
os.readlink('readlink'); open('via').read(); os.listdir('l'); os.stat('l/stat')
mmap.mmap(os.open('mapped', os.O_RDONLY), 0, prot=mmap.PROT_READ)[0]"`, "python3")
		if got != "read" {
			t.Errorf("after another run's write, the file starts with %q", got)
		}
		reads := sealedReads(t, b)
		for name, want := range map[string]bool{
			"read": true, "mapped": true, "stat": true, "access": true, "opath": true, "miss": true, "readlink": true,
			"via": true, "target": true, "l/stat": true, "l/only": false, "untouched": false,
		} {
			if slices.Contains(reads, keys.File("d/"+name)) != want {
				t.Errorf("with files of %d bytes, %s counts as read: %v", size, name, !want)
			}
		}
		if !slices.Contains(reads, keys.Names("d/l")) || slices.Contains(reads, keys.Names("d")) {
			t.Errorf("with files of %d bytes, the listings that count as read are not just d/l", size)
		}
	}
}

// The kernel drops its cached names when a sandbox is short of memory.
func TestReadsStayRecordedPastTheMemoryLimit(t *testing.T) {
	hosttest.NeedMount(t)
	files := map[string]string{}
	for i := range 2000 {
		files[fmt.Sprint("many/", i)] = ""
	}
	b := branchtest.New(t, files).Branch(branch.Options{})
	_, err := runner.Run(t.Context(), &sandbox.Command{
		Argv:   []string{"sh", "-c", "ls -l many >/dev/null; dd if=/dev/zero of=/dev/null bs=70M count=1"},
		Branch: b, Limits: sandbox.Limits{MemoryBytes: 64 << 20},
	})
	if err != nil {
		t.Fatal(err)
	}
	reads := sealedReads(t, b)
	for path := range files {
		if !slices.Contains(reads, keys.File(path)) {
			t.Fatalf("%s does not count as read", path)
		}
	}
}
