package confine

import (
	"errors"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// GoStandIn is a script by which the binary stands in for go. Only some checks have its folder on their PATH.
// Programs look for Go's own files beside the go that they find, so it is no link, and lies among links to those.
const GoStandIn = goRoot + "/bin/go"

const goRoot = "/.branchyard/go"

// GoStandInVerb is the binary's first argument when it is that program. The script's path follows, and then Go's arguments.
const GoStandInVerb = "go-stand-in"

// addGoStandIn adds nothing unless the go on some PATH is a toolchain's own. What lies beside a wrapper could be anything.
func addGoStandIn(searchPath string) error {
	program, err := resolve(firstProgram(strings.Split(searchPath, ":"), "go"))
	root := path.Dir(path.Dir(program))
	if _, toolsErr := os.Stat(root + "/pkg/tool"); err != nil || toolsErr != nil || program != root+"/bin/go" {
		return nil //nolint:nilerr // go is then called as it is
	}
	files, filesErr := os.ReadDir(root)
	programs, programsErr := os.ReadDir(root + "/bin")
	err = errors.Join(filesErr, programsErr, os.MkdirAll(path.Dir(GoStandIn), 0o755))
	for _, file := range files {
		if file.Name() != "bin" {
			err = errors.Join(err, os.Symlink(root+"/"+file.Name(), goRoot+"/"+file.Name()))
		}
	}
	for _, beside := range programs { // each leads where the PATH did without this folder
		if found := firstProgram(strings.Split(searchPath, ":"), beside.Name()); found != "" && beside.Name() != "go" {
			err = errors.Join(err, os.Symlink(found, goRoot+"/bin/"+beside.Name()))
		}
	}
	return errors.Join(err, os.WriteFile(GoStandIn, []byte("#!"+BinaryDir+"/branchyard "+GoStandInVerb+"\n"), 0o755))
}

// resolve is filepath.EvalSymlinks, whose package would put off the start of every scripted agent.
func resolve(name string) (string, error) {
	fd, err := unix.Open(name, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", err
	}
	defer CloseAll(fd)
	return os.Readlink("/proc/self/fd/" + strconv.Itoa(fd))
}
