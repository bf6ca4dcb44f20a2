package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/branchyard/branchyard/client"
)

// call is one use of a command that talks to a cluster.
type call struct {
	*cobra.Command
	ctx     context.Context
	cluster *client.Client
	args    []string
}

// connected turns run into a command's RunE.
func connected(run func(call) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, args []string) error {
		cluster, err := connect()
		if err != nil {
			return err
		}
		defer cluster.Close()
		err = run(call{command, command.Context(), cluster, args})
		if errors.Is(err, client.ErrUnavailable) && command.Name() != "status" {
			err = fmt.Errorf("%w\n`branchyard status` shows what is down, and `branchyard up` starts a local cluster", err)
		}
		return err
	}
}

// connect returns a client of the cluster that the environment names. A refusal is the user's to retry.
func connect() (*client.Client, error) {
	options, err := client.FromEnvironment()
	if err != nil {
		return nil, err
	}
	options.NoRetryOnRefusal = true
	return client.New(options)
}

// arg returns an optional argument.
func (c call) arg(index int) string {
	if index < len(c.args) {
		return c.args[index]
	}
	return ""
}

// workspacePath accepts a path as people type it: "./src/", "/src", or "." for the root.
func workspacePath(typed string) string {
	cleaned := strings.TrimPrefix(path.Clean(typed), "/")
	if cleaned == "." {
		return ""
	}
	return cleaned
}

func atFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Uint64("at", 0, "read this version instead of the head")
	return command
}

// version returns a flag that names a version, or nil if it was not given.
func (c call) version(flag string) *uint64 {
	if !c.Flags().Changed(flag) {
		return nil
	}
	value, _ := c.Flags().GetUint64(flag) // it was given, so it exists
	return &value
}

// progress keeps one line up to date on a terminal, once a command has taken a second.
type progress struct {
	mutex sync.Mutex
	next  time.Time
	shown bool
}

func newProgress() *progress { return &progress{next: time.Now().Add(time.Second)} }

func (p *progress) show(format string, args ...any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Now().Before(p.next) {
		return
	}
	if !term.IsTerminal(int(os.Stderr.Fd())) {
		fmt.Fprintf(os.Stderr, format+"\n", args...)
		p.next = time.Now().Add(10 * time.Second)
		return
	}
	fmt.Fprintf(os.Stderr, "\r\x1b[K"+format, args...)
	p.next, p.shown = time.Now().Add(100*time.Millisecond), true
}

func (p *progress) end() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.shown {
		fmt.Fprint(os.Stderr, "\r\x1b[K")
	}
}
