// Clock writes an overlay for "go build" under which a program's wall clock can be made to jump.
//
// A Go program reads the time without the C library, and a time namespace shifts only the monotonic clocks, so the
// wall clock of one process cannot be moved from outside. The overlay changes time.Now, and nothing in the program: it
// adds the seconds that the file named by AUDIT_CLOCK holds as eight bytes. As after a real jump, timers and
// monotonic readings go on as before.
//
//	go build -overlay "$(go run ./internal/check/audit/clock /tmp/overlay)" ./cmd/branchyard
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"go/build"
	"os"
	"path/filepath"
	"strings"
)

// reading is the first line of time.Now.
const reading = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"

const offsetSource = `package time

import (
	"sync/atomic"
	"syscall"
	"unsafe"
)

var wallOffset = func() *atomic.Int64 {
	path, _ := syscall.Getenv("AUDIT_CLOCK")
	if file, err := syscall.Open(path, syscall.O_RDONLY, 0); err == nil {
		defer syscall.Close(file)
		if page, err := syscall.Mmap(file, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED); err == nil {
			return (*atomic.Int64)(unsafe.Pointer(&page[0]))
		}
	}
	return new(atomic.Int64)
}()
`

func main() {
	err := errors.New("usage: clock FOLDER")
	if len(os.Args) == 2 {
		err = writeOverlay(os.Args[1])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func writeOverlay(folder string) error {
	library := filepath.Join(build.Default.GOROOT, "src", "time")
	source, err := os.ReadFile(filepath.Join(library, "time.go"))
	if err != nil {
		return err
	}
	if !strings.Contains(string(source), reading) {
		return errors.New("time.Now has changed in this version of Go; update audit/clock")
	}
	if err := os.MkdirAll(folder, 0o755); err != nil {
		return err
	}
	replace := map[string]string{}
	for name, text := range map[string]string{
		"time.go":   strings.Replace(string(source), reading, reading+"\tsec += wallOffset.Load()\n", 1),
		"offset.go": offsetSource,
	} {
		replace[filepath.Join(library, name)] = filepath.Join(folder, name+".txt")
		if err := os.WriteFile(filepath.Join(folder, name+".txt"), []byte(text), 0o644); err != nil {
			return err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return err
	}
	path := filepath.Join(folder, "overlay.json")
	fmt.Println(path)
	return os.WriteFile(path, overlay, 0o644)
}
