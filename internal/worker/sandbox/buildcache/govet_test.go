package buildcache

import (
	"errors"
	"fmt"
	"os"
	"path"
	"strings"
	"testing"
)

func TestOnlyAGoCommandThatNamesNoLibraryHasTheirFacts(t *testing.T) {
	for line, want := range map[string]bool{
		"/workspace test ./...": true, "/workspace/a vet": true, "/workspace test -v -run fmt -count=1 . ./a.b/c/": true,
		"/workspace test -v fmt": false, "/workspace vet all": false, "/workspace vet ./vendor/...": false,
		"/workspace vet ./a/../vendor/b": false, "/workspace/vendor/b vet": false, "/workspace/a vet ../vendor/b": false,
		"/go/src/fmt vet .": false, "/ vet ./mod/m@v1": false, "/workspace vet /go/src/fmt": false,
	} {
		words, proc := strings.Fields(line), t.TempDir()
		if err := os.WriteFile(proc+"/cmdline", []byte("go\x00"+strings.Join(words[1:], "\x00")+"\x00"), 0o644); err != nil {
			t.Fatal(err)
		}
		if got := (goProcess{proc, words[0], "/go", "/mod"}).namesNoLibrary(); got != want {
			t.Errorf("%s: %v", line, got)
		}
	}
}

func TestFactsAreSharedOnlyIfTheyCanBeNoneButALibrarys(t *testing.T) {
	type vet struct {
		dir, sources, facts string
		only                bool
	}
	standard, own := vet{"/go/src/fmt", "/go/src/fmt", "", true}, vet{"/workspace/a", "/workspace/a", "", true}
	for name, c := range map[string]struct {
		open []vet
		want bool
	}{
		"standard":               {[]vet{standard}, true},
		"downloaded":             {[]vet{{"/mod/m@v1", "/mod/m@v1", "", true}}, true},
		"beside other facts":     {[]vet{standard, {own.dir, own.dir, "other", true}}, true},
		"beside the same facts":  {[]vet{standard, own, standard}, false},
		"own":                    {[]vet{own}, false},
		"own and named vendor":   {[]vet{{"/workspace/vendor", "/workspace/vendor", "", true}}, false},
		"a report":               {[]vet{{standard.dir, standard.dir, "", false}}, false},
		"made by cgo":            {[]vet{{"/go/src/net", "/tmp/go-build/b1", "", true}}, false},
		"another kind of output": {nil, false},
	} {
		proc := t.TempDir()
		err := os.Mkdir(proc+"/fd", 0o755)
		for i, v := range c.open {
			work := t.TempDir()
			config := fmt.Sprintf(`{"Dir": %q, "GoFiles": [%q], "VetxOnly": %v}`, v.dir, path.Join(v.sources, "a.go"), v.only)
			err = errors.Join(err, os.WriteFile(work+"/vet.cfg", []byte(config), 0o644),
				os.WriteFile(work+"/vet.out", []byte(v.facts), 0o644), os.Symlink(work+"/vet.out", fmt.Sprint(proc, "/fd/", i)))
		}
		if got := (goProcess{proc, "/workspace", "/go", "/mod"}).isStoringLibraryFacts(nil); got != c.want || err != nil {
			t.Errorf("%s: %v (%v)", name, got, err)
		}
	}
}
