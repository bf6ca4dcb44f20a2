package buildcache

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path"
	"syscall"
	"time"

	"github.com/rogpeppe/go-internal/cache"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// PrivateGoCache is an agent's GOCACHE, in its scratch space.
const PrivateGoCache = "/tmp/.go-build"

// GoProgramMain is what the go command in a sandbox starts as its GOCACHEPROG. It returns the exit code.
// The arguments are the shared cache, a word that belongs to the sandbox's current command alone, and one for its root.
func GoProgramMain(args []string) int {
	signal.Ignore(syscall.SIGINT, syscall.SIGQUIT) // the go command outlives these, and needs its cache until it exits
	err := errors.New("only the go command runs this, as GOCACHEPROG says")
	if len(args) == 3 {
		own, shared := cmp.Or(os.Getenv("GOCACHE"), PrivateGoCache), args[0]
		if own != PrivateGoCache { // the agent has chosen another
			shared = own
		}
		dir, _ := os.Getwd() // without it, less is shared
		asker := goProcess{fmt.Sprint("/proc/", os.Getppid()), dir, os.Getenv("GOROOT"), os.Getenv("GOMODCACHE")}
		err = serveGo(goFolder{dir: own, owner: args[1]}, goFolder{dir: shared, owner: args[2]}, asker, os.Stdin, os.Stdout)
		shareGoModules(path.Join(confine.Home, OwnGoModules), confine.Cache) // the go command waits for this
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

// serveGo answers a go command, until its requests end.
func serveGo(own, shared goFolder, asker goProcess, requests io.Reader, responses io.Writer) error {
	if err := errors.Join(own.open(), shared.open()); err != nil {
		return err
	}
	store := goStore{own: &own, shared: &shared, asker: asker}
	if asker.namesNoLibrary() && asker.usesGosVet(os.Getenv("GOFLAGS")) {
		store.facts = &goFolder{Cache: shared.Cache, owner: shared.owner + " facts"}
	}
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
		var action cache.ActionID
		copy(action[:], request.ActionID)
		switch request.Command {
		case "get":
			response = store.get(action)
		case "put":
			response = store.put(action, body)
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

// A goFolder holds the entries of one owner, among others'.
type goFolder struct {
	*cache.Cache
	dir, owner string
}

func (f *goFolder) open() (err error) {
	if err = os.MkdirAll(f.dir, 0o777); err == nil {
		f.Cache, err = cache.Open(f.dir)
	}
	return err
}

// key never gives Go's own, under which a go command without this program stores everything.
func (f *goFolder) key(action cache.ActionID) cache.ActionID {
	return sha256.Sum256(append([]byte(f.owner+"\x00"), action[:]...))
}

// A goStore is one command's view of Go's build cache. Only what keyCoversInputs is shared, and vet's facts about
// libraries. The rest is the command's own, and lies in GOCACHE, where `go clean` finds it.
type goStore struct {
	own, shared *goFolder
	// facts is nil unless the asker may have those.
	facts *goFolder
	asker goProcess
}

func (s *goStore) get(action cache.ActionID) goResponse {
	for _, f := range []*goFolder{s.own, s.shared, s.facts} {
		if f == nil {
			continue
		}
		if path, entry, err := f.GetFile(f.key(action)); err == nil {
			return goResponse{OutputID: entry.OutputID[:], Size: entry.Size, Time: &entry.Time, DiskPath: path}
		}
	}
	return goResponse{Miss: true}
}

func (s *goStore) put(action cache.ActionID, body []byte) goResponse {
	f := s.own
	if keyCoversInputs(body) && s.share(cache.Subkey(action, "stdout")) { // what the compiler printed, which Go repeats
		f = s.shared
	} else if s.facts != nil && kindOfGoEntry(body) == noPackage && s.asker.isStoringLibraryFacts(body) {
		f = s.facts
	}
	output, _, err := f.PutNoVerify(f.key(action), bytes.NewReader(body))
	if err != nil {
		return goResponse{Err: err.Error()}
	}
	return goResponse{DiskPath: f.OutputFile(output)}
}

// share reports whether it could copy one of the command's own entries to the shared ones.
func (s *goStore) share(action cache.ActionID) bool {
	body, _, err := s.own.GetBytes(s.own.key(action))
	return err == nil && s.shared.PutBytes(s.shared.key(action), body) == nil
}
