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
			if name, value, _ := strings.Cut(pair, "="); strings.Contains(value, confine.Cache) || strings.Contains(value, confine.PipCache) {
				shared = append(shared, name)
			}
		}
		if want := []string{"GOCACHEPROG"}; !slices.Equal(shared, want) {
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
	} {
		for _, want := range wants {
			if got := environment(command); !slices.Contains(got, want) {
				t.Errorf("%q lacks %q", got, want)
			}
		}
	}
}

func TestOfPipsCachesOnlyTheDownloadsAreShared(t *testing.T) {
	runner := newRunner(t, Options{})
	const fill = "cd " + confine.PipCache + `; for folder in http http-v2 wheels; do mkdir -p $folder/a && touch $folder/a/b; done`
	const look = "cd " + confine.PipCache + `; echo http/a/* http-v2/a/* $(find . -path "./wheels/*" -type f)`
	kill := background(t, runner, shell(fill+"; echo; sleep 1000"))
	expect(t, runner, shell(look), "http/a/b http-v2/a/b")
	kill()
	settle(runner)
	runner.pool.evict(func(*sandbox) bool { return true })
	expect(t, runner, shell(fill+"; "+look), "http/a/b http-v2/a/b ./wheels/a/b")
	settle(runner)
	expect(t, runner, shell(look), "http/a/b http-v2/a/b")
}

func TestPipIsWarmAgainAfterItsCacheWasRemoved(t *testing.T) {
	runner := newRunner(t, Options{})
	expect(t, runner, shell("rm -r /cache/.pip"), "")
	settle(runner)
	expect(t, runner, shell("cd "+confine.PipCache+" && mkdir http/a http-v2/a"), "")
}

func TestAPipeInPlaceOfPipsCacheStopsNoCommand(t *testing.T) {
	runner := newRunner(t, Options{})
	expect(t, runner, shell("rm -r /cache/.pip; mkfifo /cache/.pip"), "")
	expect(t, runner, shell("true"), "")
}
