package sandbox

import (
	"slices"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

func TestOnlyKnownCachesAreShared(t *testing.T) {
	image := []string{
		"XDG_CACHE_HOME=/cache", "PIP_CACHE_DIR=/cache/pip", "CARGO_TARGET_DIR=/cache/target", "OUT=/cache", "LIBS=/usr/lib:/cache/lib",
		"MAVEN_OPTS=-Xmx1g -Dmaven.repo.local=/cache/m2", "FLAGS=--out /cache -v", "STORE=file:///cache/store", `JSON={"dir":"/cache"}`,
	}
	for _, command := range []*Command{{}, {ImageEnv: image}} {
		var shared []string
		for _, pair := range environment(command) {
			if name, value, _ := strings.Cut(pair, "="); strings.Contains(value, confine.Cache) {
				shared = append(shared, name)
			}
		}
		if want := []string{"BRANCHYARD_PIP_FILES", "GOCACHEPROG"}; !slices.Equal(shared, want) {
			t.Errorf("with the image's %q, %q lead to the shared cache, want %q", command.ImageEnv, shared, want)
		}
	}
}

func TestAnImagesPathsInTheCacheAreTheRunsOwn(t *testing.T) {
	image := []string{"VENV=/cache/venv", "PATH=/cache/venv/bin:/bin", "OTHER=/caches:/var/cache/x http://cache/ http://host:80/cache", "PIP_CACHE_DIR=/cache/pip"}
	for command, wants := range map[*Command][]string{
		{ImageEnv: image}: {
			"VENV=/home/agent/.cache/venv", "PATH=" + confine.BinaryDir + ":/home/agent/.cache/venv/bin:/cache/venv/bin:/bin", image[2],
			"PIP_CACHE_DIR=/home/agent/.cache/pip",
		},
		{ImageEnv: image, Env: image[:1]}:  {image[0]},
		{ImageEnv: image, ColdCache: true}: {image[0], "XDG_CACHE_HOME=/cache"},

		{ImageEnv: image, ColdCache: true, CachesAtHome: true}: {"VENV=/home/agent/.cache/venv", "XDG_CACHE_HOME=/home/agent/.cache"},
	} {
		for _, want := range wants {
			if got := environment(command); !slices.Contains(got, want) {
				t.Errorf("%q lacks %q", got, want)
			}
		}
	}
}
