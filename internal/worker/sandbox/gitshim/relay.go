package gitshim

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// Some commands tell of files that their words do not name, and whose objects they do not open. This program relays the
// output or the input that names those, and has the worker record each read first.

const relayBytes = 64 << 10

var errOutdated = errors.New("another run has just changed what this command shows: run it again")

// printsIDs reports whether the command may print the id of such a file, which stands for its content.
func (c *command) printsIDs() bool {
	if slices.Contains([]string{"diff-tree", "diff-index", "whatchanged", "merge-tree"}, c.name) {
		return true
	}
	words, _ := beforeDashes(c.args)
	return (c.history || c.name == "reflog") && slices.ContainsFunc(words, func(word string) bool {
		return word == "--raw" || strings.HasPrefix(word, "--patch-with-r") || listsObjects(word)
	})
}

// readsNames reports whether a command takes the names of objects from its input.
func readsNames(name string, args []string) bool {
	isBatch := func(word string) bool { return strings.HasPrefix(word, "--batch") }
	return name == "cat-file" && slices.ContainsFunc(args, isBatch)
}

// runRelayed runs git with the relay that it needs, if any.
func (c *command) runRelayed(git process) error {
	switch {
	case c.printsIDs():
		output := &idRelay{worker: c.worker}
		git.Stdout = output
		err := git.run()
		if errors.Is(err, syscall.EPIPE) {
			return nil // the reader has had enough, and git had already ended
		}
		return cmp.Or(output.refusal, err)
	case readsNames(c.name, c.args):
		return c.runWithNames(git)
	}
	return git.run()
}

func (w *worker) show(request *gitcall.Request) error {
	reply, err := w.call(gitcall.Show, request)
	if err == nil && reply.Outdated {
		return errOutdated
	}
	return err
}

// An idRelay prints git's output once every word of it that may be a file's id is a read.
type idRelay struct {
	worker  *worker
	word    []byte // the hexadecimal digits that the output so far ends in
	refusal error
}

func (r *idRelay) Write(output []byte) (int, error) {
	var ids []string
	for _, char := range output {
		if strings.IndexByte(digits+"abcdef", char) >= 0 {
			r.word = append(r.word[:min(len(r.word), longestID)], char)
			continue
		}
		if len(r.word) >= shortestID && len(r.word) <= longestID {
			ids = append(ids, string(r.word))
		}
		r.word = r.word[:0]
	}
	if len(ids) > 0 {
		slices.Sort(ids)
		r.refusal = r.worker.show(&gitcall.Request{Printed: slices.Compact(ids)})
	}
	if r.refusal != nil {
		return 0, r.refusal
	}
	return os.Stdout.Write(output)
}

// A nameInput is cat-file's input, with the lines that have been taken from it and not yet given to git.
type nameInput struct {
	*bufio.Reader
	pending string
	err     error // the one that came after them
}

// executeCurrent starts a command again each time that the repository has to move first. When a line of cat-file's input
// names what has just changed, git answers the earlier ones and ends, and another git takes the rest.
func (c *command) executeCurrent(request *gitcall.Request, opened *gitcall.Reply) error {
	if readsNames(c.name, c.args) {
		c.names = &nameInput{Reader: bufio.NewReaderSize(os.Stdin, relayBytes)}
	}
	for {
		try := *c
		result := try.execute(new(*request), opened)
		if errors.Is(result, errMovedFirst) {
			continue
		}
		if !errors.Is(result, errOutdated) || c.names == nil {
			return result
		}
		moved, err := c.worker.call(gitcall.Open, request)
		if err != nil || moved.Trunk == opened.Trunk {
			return cmp.Or(err, result)
		}
		opened = moved
	}
}

// take sets pending to the lines that have arrived, unless it has some.
func (n *nameInput) take(end byte) {
	if n.pending != "" {
		return
	}
	n.pending, n.err = n.ReadString(end)
	arrived, _ := n.Peek(n.Buffered())
	whole := bytes.LastIndexByte(arrived, end) + 1
	n.pending += string(arrived[:whole])
	_, _ = n.Discard(whole) // they are in the buffer
}

// runWithNames does not wait for the end of the input, which a caller may keep open after git has died.
func (c *command) runWithNames(git process) error {
	relay, err := dial()
	if err != nil {
		return err
	}
	git.Stdin = nil
	input, err := git.StdinPipe()
	if err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() {
		defer input.Close()
		ended <- c.relayNames(relay, input)
	}()
	err = git.run()
	select {
	case refusal := <-ended:
		return cmp.Or(err, refusal) // a git that failed has left lines unanswered
	default:
		return err
	}
}

// relayNames passes on the lines of the input, as many at a time as have arrived.
func (c *command) relayNames(relay *worker, git io.Writer) error {
	end := byte('\n')
	if hasOption(c.args, "-z", "-Z") {
		end = 0
	}
	for {
		c.names.take(end)
		lines, readErr := c.names.pending, c.names.err
		if err := c.showNamed(relay, strings.Split(lines, string(end))); err != nil {
			return err
		}
		c.names.pending = ""
		_, writeErr := io.WriteString(git, lines)
		if writeErr != nil || errors.Is(readErr, io.EOF) {
			return nil //nolint:nilerr // git has ended, and its exit code says why
		}
		if readErr != nil {
			return readErr
		}
	}
}

// showNamed records the paths and the trees that lines of cat-file's input name.
func (c *command) showNamed(relay *worker, lines []string) error {
	request := &gitcall.Request{ShowsTrees: true, ShowsIDs: true}
	hasCommands := slices.ContainsFunc(c.args, func(word string) bool { return strings.HasPrefix(word, "--batch-co") })
	hasRest := slices.ContainsFunc(c.args, func(word string) bool { return strings.Contains(word, "%(rest)") })
	var names []string
	for _, name := range lines {
		name = strings.TrimSuffix(name, "\r")
		if hasCommands {
			_, name, _ = strings.Cut(name, " ")
		}
		if end := strings.IndexAny(name, " \t"); hasRest && end >= 0 {
			name = name[:end]
		}
		_, isID := gitformat.ParseID(name)
		switch {
		case isID:
			request.Objects, request.Printed = append(request.Objects, name), append(request.Printed, name)
		case name != "" && !strings.Contains(name, "\n"):
			names = append(names, name)
		}
		for i, char := range name[:min(len(name), limits.PathLength)] { // a revision or a stage may have colons too
			if char == ':' {
				request.Paths = append(request.Paths, c.pathInRevision(name[i+1:]))
			}
		}
	}
	ids, err := c.resolve(names)
	if err != nil {
		return err
	}
	request.Objects = append(request.Objects, ids.of(names)...)
	return relay.show(request)
}

// pathInRevision returns what PATH means in REVISION:PATH.
func (c *command) pathInRevision(path string) string {
	if strings.HasPrefix(path, "./") || strings.HasPrefix(path, "../") {
		path, _ = relative(resolve(c.dir, path))
	}
	path, _ = relative(absolute(path))
	return path
}
