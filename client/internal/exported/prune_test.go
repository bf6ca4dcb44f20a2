package exported

import (
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyTheNotesOfFoldersThatHaveGoneArePruned(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	file := FileOf(0o100644, []byte{1})

	noteOfNew := func(folder string) string {
		f := Folder{Path: folder, History: &History{ID: "one", Has: hasAny}}
		if err := os.Mkdir(folder, 0o755); err != nil {
			t.Fatal(err)
		}
		export(t, f, Export{Whole: true, Written: map[string]File{"a": file}})
		hasBase(t, f, "a", file)
		notes, _ := notesFolder()
		name, _ := nameOf(folder, everyDir)
		return filepath.Join(notes, name)
	}
	exists := func(name string) bool {
		_, err := os.Stat(name)
		return err == nil
	}
	in := t.TempDir()
	stays, moved := noteOfNew(filepath.Join(in, "stays")), noteOfNew(filepath.Join(in, "moved"))
	if err := os.Rename(filepath.Join(in, "moved"), filepath.Join(in, "away")); err != nil {
		t.Fatal(err)
	}
	if noteOfNew(filepath.Join(in, "next")); !exists(moved) {
		t.Error("a note was pruned while there were few")
	}
	if err := os.Truncate(stays, keptBytes); err != nil {
		t.Fatal(err)
	}
	if noteOfNew(filepath.Join(in, "last")); !exists(stays) || exists(moved) {
		t.Errorf("kept the note of a folder that is in place: %v; of one that is not: %v", exists(stays), exists(moved))
	}
}
