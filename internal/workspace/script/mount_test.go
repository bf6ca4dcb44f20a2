package script

import (
	"io"
	"os"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/agent"
)

// ruled is a socket that notes which files it was asked for.
type ruled struct {
	agent.Calls
	asked *[]string
}

func (r ruled) ReadFile(path string) ([]byte, error) {
	*r.asked = append(*r.asked, path)
	return nil, nil
}

func (r ruled) WriteFile(path string, _ []byte) error {
	*r.asked = append(*r.asked, path)
	return nil
}

func TestMountAgentsUseTheSocketOnlyForFilesWithARule(t *testing.T) {
	t.Chdir(t.TempDir())
	sent := &Script{Mount: true, Merged: []string{"logs/"}, Steps: []Step{
		{Op: Add, Path: "a/b/n", Number: 2}, {Op: Add, Path: "a/b/n", Number: 3}, {Op: Rename, Path: "a/b/n", Name: "c/n"},
		{Op: List}, {Op: Write, Path: "sum", Text: "{sum}"}, {Op: Add, Path: "logs/n"},
	}}
	s, err := Parse(sent.Encode())
	if err != nil || !s.Mount {
		t.Fatalf("got %+v, %v", s, err)
	}
	var asked []string
	if _, err := s.Run(mounted{Calls: ruled{asked: &asked}, merged: s.Merged}, nil, io.Discard); err != nil {
		t.Fatal(err)
	}
	// The sum is the 2 that it read, and the one directory that the rename left.
	for path, want := range map[string]string{"c/n": "5\n", "sum": "3"} {
		if got, err := os.ReadFile(path); string(got) != want {
			t.Errorf("%s is %q, %v", path, got, err)
		}
	}
	if !slices.Equal(asked, []string{"logs/n", "logs/n"}) {
		t.Errorf("the socket was asked for %q", asked)
	}
}
