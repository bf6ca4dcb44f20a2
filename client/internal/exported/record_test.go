package exported

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

var one, two = FileOf(0o100644, []byte{1}), FileOf(0o100644, []byte{2})

func hasAny(uint64) bool { return true }

func newFolder(t *testing.T) Folder {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	return Folder{Path: t.TempDir(), Dir: "docs", History: &History{ID: "first", Cluster: "keys", Has: hasAny}}
}

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func export(t *testing.T, f Folder, done Export) {
	t.Helper()
	r, err := f.BeginExport()
	must(t, err)
	must(t, r.EndExport(done))
}

func hasBase(t *testing.T, f Folder, name string, want File) {
	t.Helper()
	r, err := f.Read()
	if must(t, err); r.Base(name) != want {
		t.Errorf("the base of %s is %v, and should be %v", name, r.Base(name), want)
	}
}

func TestNothingIsKnownOfAFolderWhoseExportNeverEnded(t *testing.T) {
	f := newFolder(t)
	export(t, f, Export{Whole: true, Written: map[string]File{"a": one}})
	_, err := f.BeginExport()
	must(t, err)
	hasBase(t, f, "a", Unknown)
	hasBase(t, f, "b", Unknown)
}

func TestAnImportDoesNotNoteOverAnExportThatRanMeanwhile(t *testing.T) {
	for _, sameUser := range []bool{true, false} {
		f := newFolder(t)
		state := os.Getenv("XDG_STATE_HOME")
		export(t, f, Export{Whole: true})
		planned, err := f.Read()
		if must(t, err); !sameUser {
			t.Setenv("XDG_STATE_HOME", t.TempDir())
		}
		export(t, f, Export{Whole: true, Written: map[string]File{"a": one}})
		t.Setenv("XDG_STATE_HOME", state)
		if err := planned.Imported(Import{Files: map[string]File{"a": two}, Landed: true}); (err == nil) != sameUser {
			t.Errorf("the same user: %v; noting gave %v", sameUser, err)
		}
		hasBase(t, f, "a", Unknown)
	}
}

func TestAnExportIsNoChangeOfThePersonsToAnotherDirectory(t *testing.T) {
	f := newFolder(t)
	export(t, f, Export{Whole: true, Written: map[string]File{"a": one, "b": one}})
	other := f
	other.Dir = "drafts"
	export(t, other, Export{Whole: true, Written: map[string]File{"a": one, "b": two, "c": two}})
	hasBase(t, f, "a", one)
	hasBase(t, f, "b", Unknown)
	hasBase(t, f, "c", Unknown)
}

func TestARecordOutlastsOnlyARestoreThatHasItsVersion(t *testing.T) {
	f := newFolder(t)
	export(t, f, Export{Version: 5, Whole: true, Written: map[string]File{"a": one}})
	for last, want := range map[uint64]File{4: Unknown, 5: one} {
		f.History = &History{ID: "second", Cluster: "keys", Has: hasAny, Origins: map[string]uint64{"keys": last}, Restores: 1}
		hasBase(t, f, "a", want)
	}
	f.Path = t.TempDir()
	f.History.Origins["keys"] = 5
	export(t, f, Export{Version: 2, Whole: true, Written: map[string]File{"a": two}})
	f.History.ID = "another restore of that backup"
	hasBase(t, f, "a", Unknown)
}

func TestANoteOfTheFirstFormatCountsWhileItsMarkStands(t *testing.T) {
	f := newFolder(t)
	notes, _ := notesFolder()
	name, err := nameOf(f.Path, f.Dir)
	note := `{"cluster":"keys","version":3,"folder":"/x","dir":"docs","whole":true,"first_unix_ns":1}` + "\n" +
		`{"docs/a":{"mode":33188,"sha256":"01","unix_ns":1}}` + "\n"
	must(t, err, os.MkdirAll(notes, 0o700), os.WriteFile(filepath.Join(notes, name), []byte(note), 0o600))
	mark := func(version int) {
		must(t, unix.Setxattr(f.Path, markAttribute, fmt.Appendf(nil, `{"cluster":"keys","version":%d,"folder":"","dir":"docs","whole":true}`, version), 0))
	}
	hasBase(t, f, "a", Unknown)
	mark(4)
	hasBase(t, f, "a", Unknown)
	mark(3)
	hasBase(t, f, "a", one)
	hasBase(t, f, "b", File{})
	export(t, f, Export{Written: map[string]File{"b": two}})
	hasBase(t, f, "a", one)
	hasBase(t, f, "b", two)
	mark(3)
	hasBase(t, f, "b", Unknown)
}
