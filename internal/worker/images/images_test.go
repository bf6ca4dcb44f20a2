package images

import (
	"archive/tar"
	"bytes"
	"context"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/image"
)

// fakeImage is a Source. Each part is its own hash.
type fakeImage struct {
	manifest api.ImageManifest
	fetches  atomic.Int32
}

func (f *fakeImage) digest() string { return image.Digest(f.manifest.Config) }

func (f *fakeImage) Manifest(context.Context, string) (*api.ImageManifest, error) {
	f.fetches.Add(1)
	return &f.manifest, nil
}

func (*fakeImage) Part(_ context.Context, hash []byte) ([]byte, error) { return hash, nil }

// newImage takes layers of words: NAME=CONTENT, FOLDER/, NAME->TARGET, NAME=>HARD_TARGET or DEVICE!.
func newImage(layers ...string) *fakeImage {
	f, config := &fakeImage{}, image.Config{}
	for _, layer := range layers {
		var data bytes.Buffer
		archive := tar.NewWriter(&data)
		for word := range strings.FieldsSeq(layer) {
			header, content := &tar.Header{Name: word, Typeflag: tar.TypeDir}, ""
			if name, target, ok := strings.Cut(word, "->"); ok {
				header = &tar.Header{Name: name, Typeflag: tar.TypeSymlink, Linkname: target}
			} else if name, target, ok := strings.Cut(word, "=>"); ok {
				header = &tar.Header{Name: name, Typeflag: tar.TypeLink, Linkname: target, Mode: 0o6700}
			} else if name, text, ok := strings.Cut(word, "="); ok {
				header, content = &tar.Header{Name: name, Size: int64(len(text)), Mode: 0o6700}, text
			} else if name, ok := strings.CutSuffix(word, "!"); ok {
				header = &tar.Header{Name: name, Typeflag: tar.TypeChar, Devmajor: 1, Devminor: 3}
			}
			_ = archive.WriteHeader(header)
			_, _ = archive.Write([]byte(content))
		}
		archive.Close()
		config.RootFS.DiffIDs = append(config.RootFS.DiffIDs, image.Digest(data.Bytes()))
		f.manifest.Layers = append(f.manifest.Layers, &api.ImageLayer{Parts: [][]byte{data.Next(700), data.Bytes()}})
	}
	config.Runtime.Env = []string{"A=1"}
	f.manifest.Config, _ = json.Marshal(config)
	return f
}

func unpackInto(t *testing.T, root string, f *fakeImage) error {
	_, err := unpack(t.Context(), f, f.digest(), root, func(int64) error { return nil })
	return err
}

// describe gives the files and links of a root, apart from /etc, in the words of newImage.
func describe(t *testing.T, root string) string {
	var words []string
	_ = fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, _ error) error {
		if target, _ := os.Readlink(root + "/" + name); target != "" {
			words = append(words, name+"->"+target)
		} else if !entry.IsDir() && !strings.HasPrefix(name, "etc/") {
			if info, _ := entry.Info(); info.Mode() != 0o755 {
				t.Errorf("%s has the mode %v", name, info.Mode())
			}
			content, _ := os.ReadFile(root + "/" + name)
			words = append(words, name+"="+string(content))
		}
		return nil
	})
	return strings.Join(words, " ")
}

func TestLayersApplyInOrder(t *testing.T) {
	for want, layers := range map[string][]string{
		"a=2 d/b=1":                  {"./ ./a=1 /d/b=1 null! void=>null", "a=2 d/"},
		"b=1":                        {"a=1 b=1 d/e/f=1", ".wh.a= .wh.d= .wh.absent= no/.wh.such="},
		"d/e/new=2 d/late=2 other=1": {"d/old=1 d/e/old=1 other=1", "d/e/new=2 d/.wh..wh..opq= d/late=2"},
		"a=2":                        {"a=1", "a=2 .wh.a="},
		"a=3 h=1":                    {"a=1", "h=>a", "a=3"},
		"d=2 f/x=2":                  {"d/x=1 f=1", "d=2 f/ f/x=2"},
		"lib->/usr/lib usr/lib/x=2":  {"usr/lib/ lib->/usr/lib", "lib/x=2"},

		"new/t=2 old->new":  {"old/t=1 new/t=2", "old->new old/.wh.t= old/.wh..wh..opq="},
		"new/d/t=1 old/t=2": {"new/d/t=1 old->new", "old/.wh..wh..opq= old/d/.wh.t= old/t=2 old/"},
		"new/t=1 old/t=2":   {"new/t=1 old->new", "old/t=2 .wh.old="},
		"d/own=2 l->d":      {"d/x=1 l->d", "l/own=2 d/.wh..wh..opq= d/.wh.own="},
		"empty=":            {"old=1", ".wh.old= empty=>.wh.old"},
		"d/a=1 l->d":        {"d/a=1 l->d d/a=>d/a l/a=>d/a"},
		"":                  {"null!", "void=>null"},

		"d/new=2 l->d":         {"d/old=1 l->d", "l/new=2 l/.wh.old= l/.wh.new="},
		"d/e/new=2 l->d":       {"d/e/old=1 l->d", "l->d l/e/new=2 l/e/.wh..wh..opq="},
		"a/t=1 b/t=2 l->b":     {"a/t=1 b/t=2 l->a", "l/.wh.t= l->b"},
		"moved=1":              {"d/old=1", "moved=>d/old .wh..wh..opq="},
		"first=1 old=2 then=2": {"old=1", "first=>old .wh.old= old=2 then=>old"},
	} {
		root := t.TempDir()
		if err := unpackInto(t, root, newImage(layers...)); err != nil || describe(t, root) != want {
			t.Errorf("%q gave %q and %v, want %q", layers, describe(t, root), err, want)
		}
	}
}

func TestAnImageReachesNothingOutsideItsRoot(t *testing.T) {
	for _, layer := range []string{
		"../out/new=x", "h=>../out/private", "h=>OUT/private", ".wh...=", "d/.wh..=", "d/.wh.=",
		"l->OUT l/new=x", "l->../out l/new=x", "l->.. l/out/private=x", "l->OUT/private l=x", "l->OUT l/ l/new=x",
		"l->OUT h=>l/private", "l->OUT/private h=>l h=x", "l->OUT l/.wh.private=", "l->../out l/.wh..wh..opq=",
		"etc->OUT", "etc/passwd->OUT/private", "etc/hosts->../../out/private", "etc/profile.d->OUT", "a->b b->a a/x=1",
	} {
		dir := t.TempDir()
		root, out := dir+"/root", dir+"/out"
		for _, err := range []error{
			os.Mkdir(root, 0o755), os.Mkdir(out, 0o755), os.WriteFile(out+"/private", []byte("secret"), 0o755),
			os.Chmod(out+"/private", 0o755),
		} {
			if err != nil {
				t.Fatal(err)
			}
		}
		_ = unpackInto(t, root, newImage(strings.ReplaceAll(layer, "OUT", out)))
		users, _ := os.ReadFile(root + "/etc/passwd")
		if outside := describe(t, out); outside != "private=secret" || strings.Contains(describe(t, root)+string(users), "secret") {
			t.Errorf("%s left %q outside, and %q inside", layer, outside, describe(t, root))
		}
	}
}

func TestBadImagesAreRefusedWithTheCause(t *testing.T) {
	damaged, huge := newImage("a=1"), newImage("")
	damaged.manifest.Layers[0].Parts[0][512]++
	var header bytes.Buffer
	_ = tar.NewWriter(&header).WriteHeader(&tar.Header{Name: "huge", Size: image.MaxBytes + 1})
	huge.manifest.Layers[0].Parts = [][]byte{header.Bytes()}
	var wide string
	for i := range 101 {
		wide += strings.Repeat("x", i+1) + "/ "
	}
	for cause, f := range map[string]*fakeImage{
		"layer 1: it is damaged": damaged, "may unpack to 32 GiB": huge, "over 100 entries": newImage(wide),
		`layer 2: "../a": a path leaves the root`: newImage("", "../a=1"), "has 0 layers": newImage(),
	} {
		if err := unpackInto(t, t.TempDir(), f); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
}

func TestATrialRefusesWhatAWorkerWould(t *testing.T) {
	for layer, sound := range map[string]bool{
		"h=>f": true, "f/x=1 .wh.f=": true, "h=>absent": false, "h=>h": false, "h=>d": false, "f/x=1": false, "etc=1": false,
	} {
		f := newImage("f=1 d/", layer)
		trial, err := NewTrial(t.TempDir())
		for i := 0; i < len(f.manifest.Layers) && err == nil; i++ {
			plain := bytes.Join(f.manifest.Layers[i].Parts, nil)
			err = trial.Apply(bytes.NewReader(plain), image.Digest(plain))
		}
		if err == nil {
			err = trial.Finish()
		}
		trial.Close()
		if workers := unpackInto(t, t.TempDir(), f); (err == nil) != sound || (workers == nil) != sound {
			t.Errorf("%s gave %v in a trial, and %v on a worker", layer, err, workers)
		}
	}
}

func TestAnImageIsUnpackedOnceAndEvictedWhenUnused(t *testing.T) {
	dir := t.TempDir()
	var err error
	f, hasRoom := newImage("a=1"), true
	var cache *Cache
	restart := func() {
		if cache != nil {
			cache.Close()
		}
		if cache, err = Open(dir, func(int64) bool { return hasRoom }); err != nil {
			t.Fatal(err)
		}
	}
	use := func() (release func()) {
		unpacked, release, err := cache.Use(t.Context(), f.digest(), f)
		if err != nil || describe(t, unpacked.Root) != "a=1" || unpacked.Env[0] != "A=1" {
			t.Errorf("got %v, %v", unpacked, err)
		}
		return release
	}
	evict := func(after time.Duration, named bool, fetches int32, kept int) {
		t.Helper()
		cache.working.Wait()
		err := cache.Evict(time.Now().Add(after), func(string) bool { return named })
		if left, _ := os.ReadDir(dir); err != nil || len(left) != kept || f.fetches.Load() != fetches {
			t.Fatalf("%d are kept after %d fetches (%v), want %d after %d", len(left), f.fetches.Load(), err, kept, fetches)
		}
	}
	restart()
	var users sync.WaitGroup
	for range 8 {
		users.Go(func() { use()() })
	}
	users.Wait()
	restart()
	release := use()
	evict(2*idleLimit, false, 1, 1)
	release()
	evict(0, true, 1, 1)
	evict(2*idleLimit, true, 1, 0)
	use()()
	evict(0, false, 2, 0)

	use()()
	cache.working.Wait()
	marks, _ := filepath.Glob(dir + "/*/" + envName)
	os.Remove(marks[0]) // as if the worker had died before the image was whole
	restart()
	use()()
	hasRoom = false
	evict(0, true, 4, 0)
	if _, _, err := cache.Use(t.Context(), f.digest(), f); err == nil || !strings.Contains(err.Error(), "nearly full") {
		t.Errorf("a full disk gave %v", err)
	}
	evict(0, true, 5, 0)
}
