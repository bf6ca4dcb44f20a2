package buildcache

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const limit = 4 << 20

type fixture struct {
	*testing.T
	*Caches
	shared string
	now    time.Time
}

func (f *fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, now: time.Now()}
	var err error
	f.Caches, err = Open(t.TempDir())
	f.must(err)
	f.shared, err = f.Shared("test")
	f.must(err)
	t.Cleanup(func() { f.must(Remove(f.Dir)) })
	return f
}

func (f *fixture) use(user *User) (done func()) {
	info, err := os.Stat(f.shared)
	f.must(err)
	return f.Use("test", limit, info, user)
}

func (f *fixture) maintain() {
	f.Helper()
	f.now = f.now.Add(time.Minute)
	f.must(f.Maintain(f.now))
}

// write makes a file that was written an hour before it was last read, so long ago.
func (f *fixture) write(path string, kibibytes int, age time.Duration) {
	path = filepath.Join(f.shared, path)
	f.must(os.MkdirAll(filepath.Dir(path), 0o755))
	f.must(os.WriteFile(path, make([]byte, kibibytes<<10), 0o644))
	f.must(os.Chtimes(path, f.now.Add(-age), f.now.Add(-age-time.Hour)))
}

func (f *fixture) count(pattern string) int {
	matches, err := filepath.Glob(filepath.Join(f.Dir, pattern))
	f.must(err)
	return len(matches)
}

func (f *fixture) keeps(pattern string, least, most int) {
	f.Helper()
	if got := f.count("tenant-test/" + pattern); got < least || got > most {
		f.Errorf("%d of %s are left, want %d to %d", got, pattern, least, most)
	}
}

func TestATrimKeepsWhatWasUsedLatelyAndLeavesNoHoles(t *testing.T) {
	f := newFixture(t)
	for n := range 100 {
		f.write(fmt.Sprintf("go-build/%02d/old", n%16+n/16*100), 32, time.Hour+time.Duration(n))
	}
	for n := range 16 {
		f.write(fmt.Sprintf("go-build/%02d/new", n), 32, 0)
		f.write(fmt.Sprintf("venv/lib/%d", n), 16, time.Duration(n*n)*time.Hour)
		f.write(fmt.Sprintf("forgotten/%d", n), 64, 48*time.Hour)
	}
	f.use(&User{})()
	f.maintain()
	f.keeps("go-build/*/new", 16, 16)
	f.keeps("go-build/*/old", 30, 70)
	f.keeps("venv/lib/*", 16, 16)
	f.keeps("forgotten", 0, 0)
	if size := measureFolder(f.shared, limit).bytes; size > limit*3/4 || f.count("tmp/*") > 0 {
		t.Errorf("%d bytes and %d other folders are left", size, f.count("tmp/*"))
	}
}

func TestEachUserFindsTheSharedFolderOpen(t *testing.T) {
	f := newFixture(t)
	for sandbox, begin := range map[string]func(){
		"new":    func() { _, err := f.Shared("test"); f.must(err) },
		"reused": func() { f.use(&User{})() },
	} {
		f.must(os.Chmod(f.shared, os.ModeSticky))
		begin()
		info, err := os.Stat(f.shared)
		f.must(err)
		if info.Mode() != os.ModeDir|0o700 {
			t.Errorf("a %s sandbox finds the mode %v", sandbox, info.Mode())
		}
	}
}

func TestOneToolDoesNotPushTheOthersOut(t *testing.T) {
	f := newFixture(t)
	for n := range 16 {
		f.write(fmt.Sprintf("go-build/%02d/a", n), 32, 2*time.Hour)
		for module := range 4 {
			f.write(fmt.Sprintf("go-mod/host/m%d@v1/%d", module, n), 64, time.Duration(module*n)*time.Minute)
		}
		f.must(os.WriteFile(filepath.Join(f.shared, fmt.Sprint("unread", n)), make([]byte, 200<<10), 0o644))
	}
	for module := range 4 {
		f.must(os.Chmod(filepath.Join(f.shared, fmt.Sprintf("go-mod/host/m%d@v1", module)), 0o555))
	}
	f.use(&User{})()
	f.maintain()
	f.keeps("go-build/*/a", 16, 16)
	f.keeps("go-mod/host/*", 2, 2)
	f.keeps("go-mod/host/*/*", 32, 32)
}

func TestATrimKeepsNoHalfOfWhatIsBeingUnpacked(t *testing.T) {
	const files = 300
	f := newFixture(t)
	f.write("large", 2*limit>>10, 0)
	f.write("package/0", 0, 0)
	unpacking, err := os.OpenRoot(filepath.Join(f.shared, "package"))
	f.must(err)
	defer unpacking.Close()
	done, ended := f.use(&User{Stop: func(error) {}}), make(chan error)
	var longestPause time.Duration
	last := time.Now()
	go func() {
		var err error
		for n := range files {
			time.Sleep(time.Millisecond)
			err = errors.Join(err, unpacking.WriteFile(fmt.Sprint(n), nil, 0o644))
			longestPause, last = max(longestPause, time.Since(last)), time.Now()
		}
		ended <- err
	}()
	f.maintain()
	f.must(<-ended)
	done()
	// A writer that the machine has stalled cannot be told from one that has finished.
	if got := f.count("tenant-test/package/*"); got != 0 && got != files && longestPause < quiet/4 {
		t.Errorf("%d of %d files were kept", got, files)
	}
}

// An unpacking may pause for any time, and Go's note that it is unfinished is in another folder.
func TestATrimKeepsOnlyWholeGoModules(t *testing.T) {
	f := newFixture(t)
	for n := range 16 {
		f.write(fmt.Sprintf("go-mod/host/large@v1/%d", n), limit>>10/16, 0)
		f.write(fmt.Sprintf("go-mod/other/paused@v1/%d", n), 4, 0)
		f.write(fmt.Sprintf("go-mod/other/done@v1/%d", n), 4, 0)
	}
	f.must(os.Chmod(filepath.Join(f.shared, "go-mod/other/done@v1"), 0o555))
	f.use(&User{})()
	f.maintain()
	f.keeps("go-mod/*/large@v1", 0, 0)
	f.keeps("go-mod/*/paused@v1", 0, 0)
	f.keeps("go-mod/*/done@v1/*", 16, 16)
}

func TestATrimDividesOnlyWhatSurvivesHoles(t *testing.T) {
	f := newFixture(t)
	for n := range 16 {
		for _, folder := range []string{"venv/lib", "go-mod/cache/vcs/clone", "ccache/a/b"} {
			f.write(fmt.Sprint(folder, "/", n), limit>>10/16, 0)
		}
	}
	f.use(&User{})()
	f.maintain()
	f.keeps("venv", 0, 0)
	f.keeps("go-mod/cache/vcs", 0, 0)
	f.keeps("ccache/a/b/*", 10, 12)
}

func TestAReplacedFolderLastsAsLongAsItsUsers(t *testing.T) {
	f := newFixture(t)
	f.write("large", 2*limit>>10, 0)
	before, err := os.Stat(f.shared)
	f.must(err)
	var stopped error
	done := f.use(&User{Stop: func(why error) { stopped = why }})
	f.maintain()
	f.keeps("large", 0, 0)
	if f.count("tmp/*/large") != 1 || f.Use("test", limit, before, &User{}) != nil {
		t.Fatal("the old folder must stay, and get no new user")
	}

	var detached []*folder
	for folder := range f.tenants[f.shared].detached {
		detached = append(detached, folder)
	}
	if f.boundDetached(detached, limit, lowDiskBytes); stopped != nil {
		t.Errorf("its user was stopped on a disk with room: %v", stopped)
	}
	if f.boundDetached(detached, limit, lowDiskBytes-1); !errors.Is(stopped, ErrFull) {
		t.Errorf("on a full disk its user got %v", stopped)
	}
	done()
	if f.maintain(); f.count("tmp/*") != 0 {
		t.Error("the old folder outlived its user")
	}
}

func TestATrimmedCacheSharesNoFileWithTheOldOne(t *testing.T) {
	f := newFixture(t)
	f.write("large", 2*limit>>10, 0)
	f.write("tool/version", 1, 0)
	f.write("sparse/holes", 1, 0)
	f.must(os.Truncate(filepath.Join(f.shared, "sparse/holes"), 100*limit))
	old, err := os.OpenFile(filepath.Join(f.shared, "tool/version"), os.O_WRONLY, 0)
	f.must(err)
	defer old.Close()
	defer f.use(&User{Stop: func(error) {}})()
	f.maintain()
	f.must(old.Truncate(0))
	if kept, err := os.ReadFile(filepath.Join(f.shared, "tool/version")); len(kept) != 1<<10 {
		t.Errorf("the new cache has %d bytes (%v)", len(kept), err)
	}
	f.keeps("sparse", 0, 0)
}

func TestAPrivateCacheIsBoundedAndThenDeleted(t *testing.T) {
	f := newFixture(t)
	var stopped error
	path, discard, err := f.Private("test", limit, &User{Stop: func(why error) { stopped = why }})
	f.must(err)
	f.must(os.WriteFile(filepath.Join(path, "large"), make([]byte, 2*limit), 0o644))
	if f.must(f.Caches.maintain(f.tenants[f.shared], f.now, lowDiskBytes-1)); !errors.Is(stopped, ErrFull) {
		t.Errorf("on a full disk its user got %v", stopped)
	}
	discard()
	if f.maintain(); f.count("../checks/*") != 0 {
		t.Error("the folder outlived its user")
	}
}

func TestACacheIsMeasuredOnlyAsFarAsItsLimitAndRemovedWhole(t *testing.T) {
	const names = 5000
	f := newFixture(t)
	for n := range names {
		f.must(os.WriteFile(filepath.Join(f.shared, fmt.Sprint(n)), nil, 0o600))
	}
	var size int64
	allocations := testing.AllocsPerRun(1, func() { size = measureFolder(f.shared, entryBytes).bytes })
	if size <= entryBytes || allocations > names {
		t.Errorf("it measured %d bytes with %v allocations", size, allocations)
	}
	f.must(Remove(f.shared))
	f.keeps("*", 0, 0)
}

func TestAVeryDeepCacheCostsTheWorkerLittle(t *testing.T) {
	const depth = 2000
	f := newFixture(t)
	dir, err := unix.Open(f.shared, unix.O_CLOEXEC, 0)
	for name, level := strings.Repeat("d", 255), 0; level < depth && err == nil; level++ {
		parent := dir
		if err = unix.Mkdirat(parent, name, 0o700); err == nil {
			dir, err = unix.Openat(parent, name, unix.O_CLOEXEC, 0)
			unix.Close(parent)
		}
	}
	f.must(errors.Join(err, unix.Close(dir)))
	f.use(&User{})()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f.maintain()
	runtime.ReadMemStats(&after)
	if left := f.count("*/*"); left > 0 || after.TotalAlloc-before.TotalAlloc > depth*100<<10 {
		t.Errorf("%d entries are left, after %d MiB were allocated", left, (after.TotalAlloc-before.TotalAlloc)>>20)
	}
}

func TestAnIdleCacheIsTrimmedOnceTheDiskIsShortOfRoom(t *testing.T) {
	f := newFixture(t)
	f.write("large", 2*smallBytes>>10, 0)
	restarted, err := Open(f.Dir)
	f.must(err)
	f.must(restarted.maintainFor(f.now, 1<<40))
	f.keeps("large", 1, 1)
	f.must(restarted.maintainFor(f.now.Add(time.Minute), 1<<20))
	f.keeps("large", 0, 0)
}
