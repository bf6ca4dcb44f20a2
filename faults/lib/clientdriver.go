//go:build ignore

// The Go client's driver, as internal/check/clientrules describes it.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

var agent = []string{"sh", "-c", `printf working; echo done >"$BRANCHYARD_RUN"`}

func main() {
	options, err := client.FromEnvironment()
	if err != nil {
		panic(err)
	}
	options.Patience, _ = time.ParseDuration(os.Args[1] + "s")
	cluster, err := client.New(options)
	if err != nil {
		panic(err)
	}
	for _, text := range os.Args[2:] {
		verb, name, _ := strings.Cut(text, ":")
		result, err := step(context.Background(), cluster, verb, name)
		if err != nil {
			fmt.Fprintln(os.Stderr, err)
			result = kind(err)
		}
		fmt.Println(result)
	}
}

func kind(err error) string {
	switch {
	case errors.As(err, new(*client.UnknownOutcomeError)):
		return "unknown"
	case errors.As(err, new(*client.RefusedError)):
		return "refused"
	case errors.Is(err, client.ErrHistoryChanged):
		return "history"
	case errors.Is(err, client.ErrNotFound):
		return "not_found"
	case errors.Is(err, client.ErrUnavailable):
		return "unavailable"
	}
	return "other"
}

func step(ctx context.Context, c *client.Client, verb, name string) (result string, err error) {
	var words []string
	var output strings.Builder
	switch verb {
	case "start":
		_, err = c.Start(ctx, &api.RunSpec{Id: name, Command: agent})
	case "queue":
		_, err = c.Queue(ctx, &api.RunSpec{Id: name, Command: agent})
	case "open":
		_, err = c.Open(ctx, &api.RunSpec{Id: name})
	case "campaign":
		runs := []client.CampaignRun{{ID: name + "-1", Command: agent}, {ID: name + "-2", Command: agent}}
		_, err = c.Campaign(name).Start(ctx, slices.Values(runs), client.CampaignOptions{})
	case "retry":
		_, err = c.Campaign(name).Retry(ctx)
	case "finish":
		status, err := c.Campaign(name).Wait(ctx, nil)
		return fmt.Sprint(status.GetCommitted()), err
	case "wait":
		state, err := c.GetRun(ctx, name, true)
		return state.GetReceipt().GetOutcome(), err
	case "kill":
		receipt, err := c.Kill(ctx, name)
		return receipt.GetOutcome(), err
	case "tenant":
		_, err = c.SetTenant(ctx, &api.Tenant{Name: name, Weight: 2})
		return "set", err
	case "exec":
		_, err = c.Branch(name).Exec(ctx, []string{"tee", name}, strings.NewReader("typed"), &output, nil)
		return output.String(), err
	case "commit":
		receipt, conflict, err := c.Branch(name).Commit(ctx, "")
		if conflict != nil {
			return "conflict", err
		}
		return receipt.GetOutcome(), err
	case "logs":
		_, err = c.Logs(ctx, name, true, func(frame *api.OutputFrame) {
			if !frame.Stderr {
				output.Write(frame.Data)
			}
		})
		return output.String(), err
	case "diff":
		err = c.Diff(ctx, &api.DiffRequest{Id: name, Whole: true}, func(diff *api.FileDiff) error {
			words = append(words, fmt.Sprintf("%s:%d:%d", diff.Path, len(diff.Before.GetData()), len(diff.After.GetData())))
			return nil
		})
		return strings.Join(words, " "), err
	case "files":
		_, err = c.Walk(ctx, &api.ExportRequest{Path: name}, func(path string, file *api.File) error {
			words = append(words, fmt.Sprintf("%s:%d", path, len(file.Data)))
			return nil
		})
		slices.Sort(words)
		return strings.Join(words, " "), err
	case "watch":
		enough := errors.New("enough")
		err = c.Watch(ctx, "", new(uint64), func(commit *api.Commit) error {
			if words = append(words, fmt.Sprint(commit.Version)); strconv.Itoa(len(words)) == name {
				return enough
			}
			return nil
		})
		if errors.Is(err, enough) {
			err = nil
		}
		return strings.Join(words, " "), err
	case "import":
		imported, err := c.Import(ctx, &api.ImportHeader{Id: name}, func(yield func(client.File, error) bool) {
			_ = yield(client.File{Path: "in" + name + "/empty"}, nil) && yield(client.File{Path: "in" + name + "/large", Data: make([]byte, 9<<20)}, nil)
		})
		return imported.GetReceipt().GetOutcome(), err
	default:
		panic("no such step: " + verb)
	}
	return "started", err
}
