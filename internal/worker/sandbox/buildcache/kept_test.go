package buildcache

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/cache"
)

func TestARenewalKeepsOnlyWhatGoUsed(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	first, second := t.TempDir(), t.TempDir()
	open := func(folder string) *cache.Cache {
		must(os.MkdirAll(filepath.Join(folder, GoBuild), 0o700))
		builds, err := cache.Open(filepath.Join(folder, GoBuild))
		must(err)
		return builds
	}
	has := func(folder string, key byte) bool {
		_, _, err := open(folder).GetFile(cache.ActionID{key})
		return err == nil
	}
	must(errors.Join(open(first).PutBytes(cache.ActionID{1}, []byte("used")), open(first).PutBytes(cache.ActionID{2}, []byte("idle"))))
	must(errors.Join(os.MkdirAll(first+"/go-mod/m@v1", 0o700), os.MkdirAll(first+"/ccache/a", 0o700)))
	must(errors.Join(SealGo(first, true), SeedGo(first, second)))
	has(second, 1)
	must(SealGo(second, true))
	if !has(second, 1) || has(second, 2) || !has(first, 2) {
		t.Errorf("the used entry is kept: %v. The idle one: %v, and in the old cache: %v", has(second, 1), has(second, 2), has(first, 2))
	}
	_, moduleErr := os.Stat(second + "/go-mod/m@v1")
	if _, otherErr := os.Stat(first + "/ccache"); moduleErr != nil || otherErr == nil {
		t.Errorf("the module gave %v, and another tool's cache %v", moduleErr, otherErr)
	}
}
