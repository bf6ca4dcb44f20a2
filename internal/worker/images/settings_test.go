package images

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAnImageUsesTheCacheIfItsSettingsNameIt(t *testing.T) {
	for file, want := range map[[2]string]bool{
		{"etc/profile", "STORE=/cache/store"}:                              true,
		{"opt/maven/conf/settings.xml", "<localRepository>/cache</local>"}: true,
		{"usr/local/bin/build", "cd ${STORE:-/cache}\n"}:                   true,
		{"entrypoint", "mkdir -p /cache"}:                                  true,
		{"etc/apt/apt.conf", `Dir "/var/cache/apt"; Other "/caches";`}:     false,
		{"usr/share/doc/notes", "see /cache"}:                              false,
	} {
		image := &Unpacked{Root: t.TempDir()}
		path := filepath.Join(image.Root, file[0])
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			t.Fatal(err)
		} else if err := os.WriteFile(path, []byte(file[1]), 0o644); err != nil {
			t.Fatal(err)
		}
		if got := image.UsesCache(); got != want {
			t.Errorf("with %q, got %v", file, got)
		}
	}
}
