package patch_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/patch"
)

func TestGitAppliesAPatchWhoseLineEndingsWereCleaned(t *testing.T) {
	clean := func(text string) string { return strings.ReplaceAll(text, "\r\n", "\n") }
	change := func(before, after string) *api.FileDiff {
		return &api.FileDiff{Path: "f", Before: &api.File{Data: []byte(before)}, After: &api.File{Data: []byte(after)}}
	}
	for _, hash := range []string{"sha1", "sha256"} {
		for before, after := range map[string]string{"a\r\n": "a\n", "a\r\nb\r\n": "a\nc\r\n", "a\r\nb\r": "a\nc\r", "\x00\r\n": "\x00\n", "\x00": "\x01"} {
			var text strings.Builder
			patch.WriteCleaned(&text, change(before, after), change(clean(before), clean(after)))
			file := filepath.Join(t.TempDir(), "f")
			if err := os.WriteFile(file, []byte(clean(before)), 0o600); err != nil {
				t.Fatal(err)
			}
			apply := exec.CommandContext(t.Context(), "sh", "-c", "git init -q --object-format="+hash+" && git apply")
			apply.Dir, apply.Stdin = filepath.Dir(file), strings.NewReader(text.String())
			output, err := apply.CombinedOutput()
			if got, _ := os.ReadFile(file); err != nil || string(got) != clean(after) || before[0] == 'a' && !strings.Contains(text.String(), "\n-a\n") {
				t.Errorf("%q gives %q: %v, %s", text.String(), got, err, output)
			}
		}
	}
}
