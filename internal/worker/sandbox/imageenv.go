package sandbox

import (
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// droppedFromImages are the variables that describe the sandbox, or name folders that tools must be able to write to.
var droppedFromImages = []string{
	"HOME", "PWD", "USER", "TMPDIR", "XDG_CACHE_HOME", "GOMODCACHE", "GOPATH", "CARGO_HOME", "CLAUDE_ENV_FILE",
}

// imagePath returns the folders in which an image may have programs.
func imagePath(pairs []string) string {
	if folders, found := lastValue(pairs, "PATH"); found {
		return folders
	}
	return confine.UsualPath
}

func lastValue(pairs []string, name string) (string, bool) {
	for _, pair := range slices.Backward(pairs) {
		if value, found := strings.CutPrefix(pair, name+"="); found {
			return value, true
		}
	}
	return "", false
}

// imageEnvironment returns what an image's variables change in the default environment.
func imageEnvironment(pairs []string) (env []string) {
	for _, pair := range pairs {
		switch name, value, _ := strings.Cut(pair, "="); {
		case name == "PATH":
			env = append(env, "PATH="+confine.BinaryDir+":"+value)
		case name == "PYTHONPATH":
			env = append(env, "PYTHONPATH="+confine.PythonDir+":"+value)
		case name == "ASAN_OPTIONS":
			env = append(env, sanitizerOptions+":"+value)
		case !slices.Contains(droppedFromImages, name) && !strings.HasPrefix(name, "BRANCHYARD_"):
			env = append(env, pair)
		}
	}
	return env
}
