package gotool

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"maps"
	"math"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/agent"
)

// An action is a run of a tool that gives the same files whenever its key is the same.
type action struct {
	key     hash.Hash
	outputs []string
}

// runTool is the go command's -toolexec. What it cannot describe as an action just runs.
func runTool(argv []string) (err error) {
	var a *action
	switch tool, last := path.Base(argv[0]), argv[len(argv)-1]; {
	case tool == "compile" && valueOf(argv, "-buildid") != "":
		a, err = compileAction(argv)
	case tool == "vet" && path.Base(last) == "vet.cfg":
		a, err = vetAction(argv)
	case tool == "link" && valueOf(argv, "-buildid") != "":
		return postponeLink(argv)
	}
	if err != nil {
		return err
	} else if a != nil {
		return a.perform(argv)
	}
	program, err := exec.LookPath(argv[0])
	if err != nil {
		return err
	}
	return syscall.Exec(program, argv, os.Environ())
}

// valueOf returns that of a flag, or nothing.
func valueOf(argv []string, flag string) string {
	for i, word := range argv {
		if value, ok := strings.CutPrefix(word, flag+"="); ok {
			return value
		} else if word == flag && i+1 < len(argv) {
			return argv[i+1]
		}
	}
	return ""
}

func newAction(tool string, outputs ...string) *action {
	a := &action{key: sha256.New(), outputs: slices.DeleteFunc(outputs, func(name string) bool { return name == "" })}
	fmt.Fprintf(a.key, "%q %d\n", tool, len(a.outputs))
	return a
}

func (a *action) addFile(name string) error {
	content, err := os.ReadFile(name)
	fmt.Fprintf(a.key, "%x\n", sha256.Sum256(content))
	return err
}

// compileAction starts from Go's own key. What assembly and C include reaches the compiler only through files that other
// tools have just made, and those are added.
func compileAction(argv []string) (*action, error) {
	a, symbols := newAction(argv[0], valueOf(argv, "-o"), valueOf(argv, "-asmhdr")), valueOf(argv, "-symabis")
	fmt.Fprintf(a.key, "%q\n", valueOf(argv, "-buildid"))
	if slices.Contains(argv, "-complete") {
		return a, nil
	} else if symbols != "" {
		return a, a.addFile(symbols)
	}
	for _, word := range argv {
		if strings.HasSuffix(word, ".go") && !strings.HasPrefix(word, "-") && word != valueOf(argv, "-p") {
			if err := a.addFile(word); err != nil {
				return nil, err
			}
		}
	}
	if slices.Contains(argv, "-std") {
		return a, nil
	}
	return a, noteC(valueOf(argv, "-p"))
}

// vetAction covers every file that vet is told of. Go's own key leaves out those that the build ignores.
func vetAction(argv []string) (*action, error) {
	text, err := os.ReadFile(argv[len(argv)-1])
	if err != nil {
		return nil, err
	}
	var config struct {
		GoFiles, NonGoFiles, IgnoredFiles   []string
		ImportMap, PackageFile, PackageVetx map[string]string
		VetxOutput, Stdout                  string
	}
	var all map[string]json.RawMessage
	if err := cmp.Or(json.Unmarshal(text, &config), json.Unmarshal(text, &all)); err != nil {
		return nil, err
	} else if config.ImportMap["runtime/cgo"] != "" { // vet then reads the files that //line comments name
		return nil, nil
	}
	tool, err := os.Stat(argv[0])
	if err != nil {
		return nil, err
	}
	for _, name := range []string{"PackageFile", "PackageVetx", "VetxOutput", "Stdout"} { // these paths differ each time
		delete(all, name)
	}
	a := newAction(argv[0], config.VetxOutput, config.Stdout)
	fmt.Fprintf(a.key, "%d %d %q %q %q\n", tool.Size(), tool.ModTime().UnixNano(), argv[1:len(argv)-1], Lasting(os.Environ()), all)
	for _, name := range slices.Concat(config.GoFiles, config.NonGoFiles, config.IgnoredFiles) {
		err = cmp.Or(err, a.addFile(name))
	}
	for _, imported := range slices.Sorted(maps.Keys(config.PackageVetx)) {
		fmt.Fprintf(a.key, "facts %q ", imported)
		err = cmp.Or(err, a.addFile(config.PackageVetx[imported]))
	}
	for _, imported := range slices.Sorted(maps.Keys(config.PackageFile)) {
		fmt.Fprintf(a.key, "package %q ", imported)
		err = cmp.Or(err, a.addArchive(config.PackageFile[imported]))
	}
	if err != nil {
		return nil, nil //nolint:nilerr // vet says whether it needs that file
	}
	return a, nil
}

// addArchive adds the build id at the start of a compiled package, in which Go has put a digest of the whole.
func (a *action) addArchive(name string) error {
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	start := make([]byte, 1024)
	count, _ := io.ReadFull(file, start) // what is missing is noticed below
	_, rest, _ := bytes.Cut(start[:count], []byte("\nbuild id "))
	id, _, found := bytes.Cut(rest, []byte("\n"))
	if !found {
		return a.addFile(name)
	}
	fmt.Fprintf(a.key, "%s\n", id)
	return nil
}

// perform takes the outputs from the worker. If that has none, it makes them and hands them in.
func (a *action) perform(argv []string) error {
	worker, err := ask(Output, path.Base(argv[0]), string(a.key.Sum(nil)))
	if err != nil {
		return err
	}
	reply, err := worker.Hear()
	if err != nil {
		return err
	} else if reply[0] == Have {
		return a.receive(worker)
	}
	tool := exec.Command(argv[0], argv[1:]...)
	said, err := tool.CombinedOutput()
	if _, _ = os.Stderr.Write(said); err != nil || len(said) > 0 { // Go takes both streams as one
		return quietly(err)
	}
	files := make([][]byte, len(a.outputs))
	for i, name := range a.outputs {
		if files[i], err = os.ReadFile(name); errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
	}
	var packed bytes.Buffer
	if err := agent.WriteFrame(bufio.NewWriter(&packed), files); err != nil {
		return err
	}
	_ = worker.sendBytes(&packed, int64(packed.Len())) // it may have no room
	return nil
}

func (a *action) receive(worker Conn) error {
	var packed bytes.Buffer
	if _, err := worker.ReceiveBytes(&packed, math.MaxInt64); err != nil {
		return err
	}
	files, err := agent.ReadFrame(bufio.NewReader(&packed), len(a.outputs), packed.Len())
	for i, content := range files {
		err = cmp.Or(err, os.WriteFile(a.outputs[i], content, 0o666))
	}
	return err
}
