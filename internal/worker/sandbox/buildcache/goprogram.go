package buildcache

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/rogpeppe/go-internal/cache"
)

// PrivateGoCache is an agent's GOCACHE, in its scratch space.
const PrivateGoCache = "/tmp/.go-build"

// GoProgramMain is what the go command in a sandbox starts as its GOCACHEPROG. It returns the exit code.
// The arguments are the shared cache, and a word that belongs to the sandbox's current command alone.
func GoProgramMain(args []string) int {
	signal.Ignore(syscall.SIGINT, syscall.SIGQUIT) // the go command outlives these, and needs its cache until it exits
	err := errors.New("only the go command runs this, as GOCACHEPROG says")
	if len(args) == 2 {
		dir := os.Getenv("GOCACHE") // an agent may choose another
		if dir == PrivateGoCache || dir == "" {
			dir = args[0]
		}
		err = serveGo(dir, args[1], os.Stdin, os.Stdout)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "branchyard: Go's build cache:", err)
		return 1
	}
	return 0
}

// A goRequest and a goResponse are the messages of `go doc cmd/go/internal/cacheprog`.
type goRequest struct {
	ID       int64
	Command  string
	ActionID []byte
	BodySize int64
}

type goResponse struct {
	ID            int64
	Err           string     `json:",omitempty"`
	KnownCommands []string   `json:",omitempty"`
	Miss          bool       `json:",omitempty"`
	OutputID      []byte     `json:",omitempty"`
	Size          int64      `json:",omitempty"`
	Time          *time.Time `json:",omitempty"`
	DiskPath      string     `json:",omitempty"`
}

// serveGo answers a go command from the cache in dir, until its requests end.
func serveGo(dir, owner string, requests io.Reader, responses io.Writer) error {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	disk, err := cache.Open(dir)
	if err != nil {
		return err
	}
	store := goStore{disk, owner}
	in, out := bufio.NewReaderSize(requests, 64<<10), json.NewEncoder(responses)
	response := goResponse{KnownCommands: []string{"get", "put", "close"}}
	for {
		if err := out.Encode(response); err != nil {
			return err
		}
		request, body, err := readGoRequest(in)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		switch request.Command {
		case "get":
			response = store.get(request.ActionID)
		case "put":
			response = store.put(request.ActionID, body)
		default:
			response = goResponse{}
		}
		response.ID = request.ID
	}
}

// readGoRequest reads a line of JSON. If that announces a body, it also reads the line that has it in quoted base64.
func readGoRequest(in *bufio.Reader) (request goRequest, body []byte, err error) {
	line, err := nextLine(in)
	if err == nil {
		err = json.Unmarshal(line, &request)
	}
	if err != nil || request.BodySize == 0 {
		return request, nil, err
	}
	if line, err = nextLine(in); err == nil {
		body, err = base64.StdEncoding.AppendDecode(nil, bytes.Trim(line, "\"\n"))
	}
	return request, body, err
}

// nextLine skips empty lines.
func nextLine(in *bufio.Reader) ([]byte, error) {
	for {
		line, err := in.ReadBytes('\n')
		if err != nil || len(line) > 1 {
			return line, err
		}
	}
}

// A goStore is one command's view of Go's build cache. The command finds all that it stored itself. Of what others
// stored, it finds only what cannot depend on a file that Go left out of the key.
type goStore struct {
	disk  *cache.Cache
	owner string
}

// everyone is the owner of the shared entries.
const everyone = ""

// keyOf never gives Go's own key, under which a go command without this program stores everything.
func keyOf(action []byte, owner string) cache.ActionID {
	return sha256.Sum256(append([]byte(owner+"\x00"), action...))
}

func (s goStore) get(action []byte) goResponse {
	for _, owner := range []string{s.owner, everyone} {
		if path, entry, err := s.disk.GetFile(keyOf(action, owner)); err == nil {
			return goResponse{OutputID: entry.OutputID[:], Size: entry.Size, Time: &entry.Time, DiskPath: path}
		}
	}
	return goResponse{Miss: true}
}

func (s goStore) put(action, body []byte) goResponse {
	output, _, err := s.disk.PutNoVerify(keyOf(action, s.owner), bytes.NewReader(body))
	if err == nil && !hidesIncludes(body) {
		_, _, err = s.disk.PutNoVerify(keyOf(action, everyone), bytes.NewReader(body))
	}
	if err != nil {
		return goResponse{Err: err.Error()}
	}
	return goResponse{DiskPath: s.disk.OutputFile(output)}
}
