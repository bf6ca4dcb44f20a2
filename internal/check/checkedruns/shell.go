package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
)

var author = []string{
	"GIT_AUTHOR_NAME=Agent", "GIT_AUTHOR_EMAIL=agent@example.com", "GIT_COMMITTER_NAME=Agent", "GIT_COMMITTER_EMAIL=agent@example.com",
}

// shell runs a script that stops at its first failure, and returns its standard output even if it failed.
func shell(dir string, env []string, script string, args ...string) (string, error) {
	command := exec.Command("sh", append([]string{"-ec", script, "sh"}, args...)...)
	var stdout, stderr bytes.Buffer
	command.Dir, command.Env, command.Stdout, command.Stderr = dir, slices.Concat(os.Environ(), author, env), &stdout, &stderr
	err := command.Run()
	if err != nil {
		err = fmt.Errorf("`%s` %q: %w\n%s%s", script, args, err, ending(stdout.Bytes()), ending(stderr.Bytes()))
	}
	return strings.TrimSpace(stdout.String()), err
}

func ending(output []byte) []byte { return output[max(0, len(output)-2000):] }

// A checker runs the check in a clone on the local disk.
type checker struct{ setup, check, clone, cache string }

func (c checker) run(script string) error {
	if err := os.MkdirAll(c.cache, 0o755); err != nil {
		return err
	}
	env := []string{"XDG_CACHE_HOME=" + c.cache, "GOCACHE=" + c.cache + "/go-build", "GOFLAGS=", "PYTHONDONTWRITEBYTECODE="}
	_, err := shell(c.clone, env, `sh -c "$1"`, script)
	return err
}
