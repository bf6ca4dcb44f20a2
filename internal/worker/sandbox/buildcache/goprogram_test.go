package buildcache

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
)

// askGo sends one request as a new go command of some owner would.
func askGo(t *testing.T, dir, owner, command, action, body string) (response goResponse) {
	t.Helper()
	var in, out bytes.Buffer
	request := goRequest{ID: 7, Command: command, ActionID: []byte(action), BodySize: int64(len(body))}
	if err := json.NewEncoder(&in).Encode(request); err != nil {
		t.Fatal(err)
	}
	in.WriteString("\n")
	if body != "" {
		fmt.Fprintf(&in, "%q\n", base64.StdEncoding.EncodeToString([]byte(body)))
	}
	if err := serveGo(dir, owner, &in, &out); err != nil {
		t.Fatal(err)
	}
	_, answer, _ := strings.Cut(out.String(), "\n")
	if err := json.Unmarshal([]byte(answer), &response); err != nil || response.ID != 7 || response.Err != "" {
		t.Fatalf("%s of %s was answered with %q (%v)", command, action, answer, err)
	}
	return response
}

func archiveOf(members ...string) string {
	archive := archiveMagic
	for _, member := range members {
		archive += fmt.Sprintf("%-48s%-10d`\n%s%s", "name", len(member), member, "\n"[:len(member)%2])
	}
	return archive
}

func TestCommandsShareOnlyGoEntriesThatHideNoIncludes(t *testing.T) {
	const standard = "\n!\n" + objectMagic + "12345678\x10\x00\x00\x00"
	dir := t.TempDir()
	for name, entry := range map[string]struct {
		body   string
		shared bool
	}{
		"empty":           {"", true},
		"long":            {strings.Repeat("long\n", 100_000), true},
		"pure Go":         {archiveOf("export", "/workspace/a.go"), true},
		"standard":        {archiveOf("export", standard, "C"), true},
		"downloaded":      {archiveOf("export", "/cache/go-mod/m@v1/a.go", "C"), true},
		"own":             {archiveOf("export", "/workspace/a.go", "C"), false},
		"trimmed paths":   {archiveOf("export", "m/a.go", "C"), false},
		"standard source": {cgoHeading + "\n\n//line /usr/local/go/src/net/a.go:1:1", true},
		"own source":      {cgoHeading + "\n\n//line /workspace/a.go:1:1", false},
	} {
		askGo(t, dir, "first", "put", name, entry.body)
		if other := askGo(t, dir, "second", "get", name, ""); other.Miss == entry.shared {
			t.Errorf("%s: another command got %+v", name, other)
		}
		askGo(t, dir, "second", "put", name, "other content")
		own := askGo(t, dir, "first", "get", name, "")
		body, err := os.ReadFile(own.DiskPath)
		if err != nil || string(body) != entry.body || own.Size != int64(len(body)) {
			t.Errorf("%s: its own command got %+v, with %.40q (%v)", name, own, body, err)
		}
	}
}
