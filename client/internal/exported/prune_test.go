package exported

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyTheNotesOfFoldersThatHaveGoneArePruned(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	file := FileOf(0o100644, []byte{1})
	// export returns the note of a new folder.
	export := func(folder string) string {
		err := errors.Join(os.Mkdir(folder, 0o755), Record(folder, "", Header{Whole: true}, map[string]File{"a": file}))
		notes, failure := Find(folder, "", nil)
		if base, _ := notes.Base("a"); errors.Join(err, failure) != nil || base != file {
			t.Fatalf("the note has %v: %v, %v", base, err, failure)
		}
		return notes[0].name
	}
	exists := func(name string) bool {
		_, err := os.Stat(name)
		return err == nil
	}
	in := t.TempDir()
	stays, moved := export(filepath.Join(in, "stays")), export(filepath.Join(in, "moved"))
	if err := os.Rename(filepath.Join(in, "moved"), filepath.Join(in, "away")); err != nil {
		t.Fatal(err)
	}
	if export(filepath.Join(in, "next")); !exists(moved) {
		t.Error("a note was pruned while there were few")
	}
	if err := os.Truncate(stays, keptBytes); err != nil {
		t.Fatal(err)
	}
	if export(filepath.Join(in, "last")); !exists(stays) || exists(moved) {
		t.Errorf("kept the note of a folder that is in place: %v; of one that is not: %v", exists(stays), exists(moved))
	}
}
