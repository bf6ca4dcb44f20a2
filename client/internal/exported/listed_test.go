package exported

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/branchyard/branchyard/api"
)

func TestANoteIsReadWholeOrNotAtAll(t *testing.T) {
	name, file := filepath.Join(t.TempDir(), "note"), FileOf(0o100644, []byte{1, 2})
	spaced := " two\nlines "
	targets := []*target{
		{Dir: "a", Whole: true, Files: map[string]File{"plain": file, spaced: Unknown, api.QuotePath("\xff"): file}},
		{Dir: "empty", Files: map[string]File{}},
		{Dir: "b", Version: 3, Files: map[string]File{"gone": {}}},
	}
	if err := writeNote(name, header{Mark: "mark"}, targets); err != nil {
		t.Fatal(err)
	}
	var first header
	if got, err := readListed(name, &first); err != nil || first.Mark != "mark" || !reflect.DeepEqual(got, targets) {
		t.Fatalf("got %v, %v and %v", first, got, err)
	}
	whole, _ := os.ReadFile(name)
	for size := range len(whole) {
		if err := os.WriteFile(name, whole[:size], 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := readListed(name, &first); err == nil {
			t.Errorf("it took %q for a note", whole[:size])
		}
	}
}

func TestReadingANoteAllocatesNothingForEachFile(t *testing.T) {
	const files = 10000
	name, all := filepath.Join(t.TempDir(), "note"), map[string]File{}
	for i := range files {
		all[fmt.Sprint("dir/", i)] = Unknown
	}
	err := writeNote(name, header{}, []*target{{Files: all}})
	if count := testing.AllocsPerRun(1, func() { _, err = readListed(name, &header{}) }); err != nil || count > files/20 {
		t.Errorf("it took %v allocations, and got %v", count, err)
	}
}
