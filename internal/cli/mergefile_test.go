package cli

import (
	"bytes"
	"os"
	"strings"
	"testing"
)

func TestMergeFile(t *testing.T) {
	t.Chdir(t.TempDir())
	for name, text := range map[string]string{"base": "b==1\n", "ours": "b==1\nc==1\n", "theirs": "b==1\nd==1\n", "rival": "b==1\nc==2\n"} {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	const merged = "b==1\nc==1\nd==1\n"
	for _, test := range []struct {
		arguments       string
		code            int
		output, message string
	}{
		{"--as web/requirements.in base ours theirs", 0, merged, ""},
		{"--as notes.txt base ours theirs", exitFailed, "", "under the rule lines"},
		{"--as requirements.txt base ours theirs", exitFailed, "", "what the file does not say"},
		{"--as requirements.in --write base ours rival", exitFailed, "", "the two changes meet at c"},
		{"--as requirements.in base ours missing", exitUsage, "", "no such file"},
		{"--as requirements.in --write base ours theirs", 0, "", ""},
	} {
		var output bytes.Buffer
		root := NewRoot()
		root.SetOut(&output)
		root.SetArgs(strings.Fields("merge-file " + test.arguments))
		code, message := 0, ""
		if err := root.Execute(); err != nil {
			code, message = exitCode(err), err.Error()
		}
		if code != test.code || output.String() != test.output || !strings.Contains(message, test.message) {
			t.Errorf("%s: exit %d, %q, %q", test.arguments, code, output.String(), message)
		}
	}
	if written, _ := os.ReadFile("ours"); string(written) != merged {
		t.Errorf("--write left %q", written)
	}
}
