package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

// succeeds returns a function that unwraps a result, and fails the test on an error.
func succeeds[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

// client returns the Go client, as the operator unless change says otherwise.
func (c *cluster) client(change func(*client.Options)) *client.Client {
	options := succeeds(client.FromFolder(c.dir))(c.t)
	if change != nil {
		change(&options)
	}
	connected := succeeds(client.New(options))(c.t)
	c.t.Cleanup(connected.Close)
	return connected
}

func (c *cluster) clientOf(tenant *api.Tenant) *client.Client {
	operator := c.client(nil)
	succeeds(operator.SetTenant(c.t.Context(), tenant))(c.t)
	token := succeeds(operator.CreateToken(c.t.Context(), tenant.Name))(c.t)
	return c.client(func(options *client.Options) { options.Token = token })
}

func filesOf(files ...client.File) iter.Seq2[client.File, error] {
	return func(yield func(client.File, error) bool) {
		for _, file := range files {
			if !yield(file, nil) {
				return
			}
		}
	}
}

func manyFiles(dir string, count int) (files []client.File) {
	for i := range count {
		files = append(files, client.File{Path: fmt.Sprintf("%s/%d/%d", dir, i/50, i), Data: fmt.Append(nil, i)})
	}
	return files
}

func effect(kind api.Effect_Kind, key, value string) *api.RunSpec {
	return &api.RunSpec{Effects: []*api.Effect{{Kind: kind, Key: key, Value: []byte(value), Amount: 1}}}
}

func wantError(t *testing.T, what string, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Errorf("%s: got %v, want %v", what, err, want)
	}
}

func describeTree(t *testing.T, dir string) map[string]string {
	tree := map[string]string{}
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.Readlink(path)
		if err != nil {
			content = string(succeeds(os.ReadFile(path))(t))
		}
		tree[strings.TrimPrefix(path, dir)] = succeeds(entry.Info())(t).Mode().String() + content
		return nil
	})
	return succeeds(tree, err)(t)
}

func TestFoldersThroughTheClient(t *testing.T) {
	c := up(t)
	cluster, ctx := c.client(nil), t.Context()
	large := make([]byte, 9<<20+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)
	dir := writeFiles(t, "empty", "", "large", string(large), "\xff\n\"odd/\"name", "\x00\r\n", "dir/a", "a", "file", "f", "tool", "#!/bin/sh")
	succeeds(0, errors.Join(os.Chmod(dir+"/tool", 0o751), os.Symlink("/nowhere", dir+"/link")))(t)
	roundTrip := func(written, deleted uint64) {
		t.Helper()
		report, out := succeeds(cluster.ImportDir(ctx, dir, client.ImportOptions{Delete: true}))(t), t.TempDir()
		if report.Receipt.Outcome != api.Committed || report.Written != written || report.Deleted != deleted {
			t.Fatalf("got %v, want %d written and %d deleted", report, written, deleted)
		}
		succeeds(cluster.ExportDir(ctx, out, client.ExportOptions{}))(t)
		if !maps.Equal(describeTree(t, dir), describeTree(t, out)) {
			t.Fatal("the export differs from the folder")
		}
	}
	roundTrip(7, 0)
	roundTrip(0, 0)

	succeeds(0, errors.Join(os.RemoveAll(dir+"/dir"), os.Rename(dir+"/file", dir+"/dir"), os.Mkdir(dir+"/file", 0o755), os.Rename(dir+"/tool", dir+"/file/tool")))(t)
	_, err := cluster.ImportDir(ctx, dir, client.ImportOptions{})
	wantError(t, "swapping a file and a directory without deleting", err, client.ErrInvalid)
	roundTrip(2, 3)

	succeeds(0, errors.Join(syscall.Mkfifo(dir+"/pipe", 0o644), os.Mkdir(dir+"/void", 0o755)))(t)
	if skipped := succeeds(cluster.ImportDir(ctx, dir, client.ImportOptions{}))(t).Skipped; len(skipped) != 2 {
		t.Errorf("skipped %v, want the pipe and the empty directory", skipped)
	}
	c.ok("verify")
}

func TestAnImportIsAllOrNothing(t *testing.T) {
	c := up(t)
	cluster, ctx := c.client(nil), t.Context()
	count := func() (files int) {
		succeeds(cluster.Walk(ctx, &api.ExportRequest{EntriesOnly: true}, func(string, *api.File) error { files++; return nil }))(t)
		return files
	}
	// interrupted yields enough for several chunks, and then calls midway.
	interrupted := func(midway func() error) iter.Seq2[client.File, error] {
		return func(yield func(client.File, error) bool) {
			filesOf(manyFiles("many", 60_000)...)(yield)
			yield(client.File{Path: "last"}, midway())
		}
	}

	broken := errors.New("the source broke")
	_, err := cluster.Import(ctx, &api.ImportHeader{Id: "broken"}, interrupted(func() error {
		eventually(t, "the import is accepted", func() bool {
			_, err := cluster.GetRun(ctx, "broken", false)
			return err == nil
		})
		return broken
	}))
	if wantError(t, "a broken source", err, broken); c.receipt("broken").Outcome == api.Committed || count() != 0 {
		t.Fatal("a broken import left something")
	}

	var winner *api.Receipt
	lost := succeeds(cluster.Import(ctx, &api.ImportHeader{Base: new(uint64(0))}, interrupted(func() error {
		winner = succeeds(cluster.Import(ctx, nil, filesOf(client.File{Path: "many/0/7"})))(t).Receipt
		if got := count(); got != 1 {
			t.Errorf("in the middle of an import, a reader saw %d files", got)
		}
		return nil
	})))(t).Receipt
	if lost.Reason != api.ReasonConflict || lost.Conflicts[0].Path != "many/0/7" || lost.Conflicts[0].Run != winner.Id || count() != 1 {
		t.Fatalf("got %v, want a conflict with %s", lost, winner.Id)
	}

	expecting := succeeds(cluster.Import(ctx, nil, filesOf(client.File{Path: "many/0/7", Data: []byte("x"), ExpectSHA256: []byte{}})))(t)
	if expecting.Receipt.Reason != api.ReasonConflict {
		t.Errorf("expecting no file where there is one gave %v", expecting.Receipt)
	}

	succeeds(cluster.Import(ctx, nil, interrupted(func() error { return nil })))(t)
	if got := count(); got != 60_001 {
		t.Errorf("the workspace has %d files, want 60001", got)
	}
}

func TestAnImportAgainstABaseThatTheLedgerHasForgotten(t *testing.T) {
	c := up(t)
	cluster, ctx := c.client(nil), t.Context()
	c.put("edited", "1", "deleted", "1", "still", "1")
	c.sh("echo 2 > edited; rm deleted; mkdir new; echo 2 > new/file")
	c.sh("sleep 3") // the ledger sweeps every second, and forgets what came before this run
	against := func(path, text string) *api.Receipt {
		return succeeds(cluster.Import(ctx, &api.ImportHeader{Base: new(uint64(1))}, filesOf(
			client.File{Path: path, Data: []byte(text)}, client.File{Path: "other-" + text, Data: []byte(text)})))(t).Receipt
	}
	for _, path := range []string{"edited", "deleted", "new/file"} {
		if lost := against(path, "3"); lost.Reason != api.ReasonConflict || lost.Conflicts[0].Path != path || lost.Conflicts[0].Version != 2 {
			t.Errorf("importing %s gave %v", path, lost)
		}
	}
	for path, text := range map[string]string{"still": "4", "edited": "1"} {
		if landed := against(path, text); landed.Outcome != api.Committed {
			t.Errorf("importing %s gave %v", path, landed)
		}
	}
	c.prints("2\n", "cat", "edited")
}

func TestATenantSeesOnlyWhatIsItsOwn(t *testing.T) {
	c := up(t)
	operator, ctx := c.client(nil), t.Context()
	owner, other := c.clientOf(&api.Tenant{Name: "owner"}), c.clientOf(&api.Tenant{Name: "other", ReadPrefixes: []string{"open"}, WritePrefixes: []string{"open"}})
	imported := succeeds(owner.Import(ctx, nil, filesOf(client.File{Path: "open/a"}, client.File{Path: "secret/b"})))(t).Receipt
	succeeds(owner.Run(ctx, effect(api.Effect_KIND_CONTEXT_PUT, "private/owner/secret", "x")))(t)
	succeeds(owner.Run(ctx, effect(api.Effect_KIND_MESSAGE_SEND, "secret", "x")))(t)

	refusals := map[string]struct{ err, want error }{}
	expect := func(what string, want error) func(any, error) {
		return func(_ any, err error) { refusals[what] = struct{ err, want error }{err, want} }
	}
	expect("receipt", client.ErrNotFound)(other.GetRun(ctx, imported.Id, false))
	expect("logs", client.ErrNotFound)(other.Logs(ctx, imported.Id, false, nil))
	expect("kill", client.ErrNotFound)(other.Kill(ctx, imported.Id))
	expect("kill all", client.ErrDenied)(nil, other.KillTenant(ctx, "owner"))
	expect("reusing an id", client.ErrInvalid)(other.Run(ctx, &api.RunSpec{Id: imported.Id, Command: []string{"true"}}))
	expect("running as another", client.ErrDenied)(other.Run(ctx, &api.RunSpec{Tenant: "owner", Command: []string{"true"}}))
	expect("a file", client.ErrDenied)(other.ReadFile(ctx, "secret/b", nil))
	expect("a missing file", client.ErrDenied)(other.ReadFile(ctx, "secret/none", nil))
	expect("an import", client.ErrDenied)(other.Import(ctx, nil, filesOf(client.File{Path: "secret/c"})))
	expect("context", client.ErrDenied)(other.Context(ctx, "private/owner/secret", nil))
	expect("a mailbox", client.ErrDenied)(other.Messages(ctx, "owner/secret", nil))
	expect("a token", client.ErrDenied)(other.CreateToken(ctx, "other"))
	expect("its own quota", client.ErrDenied)(other.SetTenant(ctx, &api.Tenant{Name: "other", Weight: 9}))
	expect("the policy", client.ErrDenied)(other.SetPolicy(ctx, ""))
	for what, got := range refusals {
		wantError(t, what, got.err, got.want)
	}

	everything := func(who *client.Client) string {
		var seen strings.Builder
		succeeds(who.Walk(ctx, &api.ExportRequest{}, func(path string, _ *api.File) error { seen.WriteString(path); return nil }))(t)
		succeeds(0, who.Diff(ctx, &api.DiffRequest{Version: imported.Version}, func(diff *api.FileDiff) error { seen.WriteString(diff.Path); return nil }))(t)
		return fmt.Sprint(seen.String(), succeeds(who.List(ctx, "", nil))(t), succeeds(who.Log(ctx, "", nil, 0))(t),
			succeeds(who.ListContext(ctx, "", nil))(t), succeeds(who.Mailboxes(ctx, nil))(t))
	}
	if mine, theirs := everything(owner), everything(other); strings.Count(mine, "secret") != 8 || strings.Contains(theirs, "secret") || !strings.Contains(theirs, "open/a") {
		t.Errorf("the owner sees %s\nthe other sees %s", mine, theirs)
	}
	for _, receipt := range succeeds(other.Runs(ctx, &api.ListRunsRequest{}))(t).Ended {
		if receipt.Tenant != "other" {
			t.Errorf("a tenant's runs include %v", receipt)
		}
	}

	succeeds(0, operator.RevokeTokens(ctx, "other", ""))(t)
	_, err := other.Head(ctx)
	wantError(t, "a revoked token", err, client.ErrDenied)
}

func TestWatchAndRunsOutliveGateways(t *testing.T) {
	c := up(t)
	cluster, ctx := c.client(nil), t.Context()
	const runs = 600
	watched := make(chan *api.Commit, runs)
	watching, stop := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer stop()
	watcher.Go(func() {
		defer close(watched)
		_ = cluster.Watch(watching, "", new(uint64(0)), func(commit *api.Commit) error { watched <- commit; return nil })
	})

	pipeline := succeeds(cluster.NewPipeline(ctx))(t)
	defer pipeline.Close()
	var ended sync.WaitGroup
	start := func() {
		for range runs / 3 {
			ended.Add(1)
			pipeline.Go(effect(api.Effect_KIND_COUNTER_ADD, "runs", ""), func(result *api.RunResult, err error) {
				defer ended.Done()
				if result.GetReceipt().GetOutcome() != api.Committed {
					t.Errorf("got %v, %v", result, err)
				}
			})
		}
	}
	gateways := slices.DeleteFunc(c.nodes(), func(n nodeStatus) bool { return n.Role != "gateway" })
	start()
	succeeds(0, syscall.Kill(gateways[0].PID, syscall.SIGSTOP))(t)
	start()
	ended.Wait()
	succeeds(0, syscall.Kill(gateways[0].PID, syscall.SIGCONT))(t)
	start()
	succeeds(0, syscall.Kill(gateways[1].PID, syscall.SIGKILL))(t)
	ended.Wait()

	for version := uint64(1); version <= runs; version++ {
		if commit := <-watched; commit.GetVersion() != version {
			t.Fatalf("watch gave %v, want version %d", commit, version)
		}
	}
	if got := succeeds(cluster.Counter(ctx, "runs", nil))(t); got != fmt.Sprint(runs) {
		t.Errorf("%d runs added %s", runs, got)
	}
}

func TestPlainJSON(t *testing.T) {
	c := up(t)
	options := succeeds(client.FromFolder(c.dir))(t)
	post := func(token, method, body string, wantStatus int) string {
		t.Helper()
		request := succeeds(http.NewRequest(http.MethodPost, "http://"+options.Addresses[0]+"/branchyard.v1.Branchyard/"+method, bytes.NewBufferString(body)))(t)
		request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + token}}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		answer := succeeds(io.ReadAll(response.Body))(t)
		if response.StatusCode != wantStatus {
			t.Fatalf("%s answered %s: %s", method, response.Status, answer)
		}
		return string(answer)
	}
	contains(t, post(options.Token, "Run", `{"spec": {"command": ["sh", "-c", "printf hi > a"]}}`, http.StatusOK), `"committed"`)
	contains(t, post(options.Token, "Read", `{"path": "a"}`, http.StatusOK), `"aGk="`)
	post(options.Token, "Read", `{"path": "a", "at": 0}`, http.StatusNotFound)
	contains(t, post(options.Token, "Read", `{"path": "a", "at": 9}`, http.StatusBadRequest), "no version 9")
	contains(t, post(options.Token, "Run", `{"spec": {"command": ["true"], "dryrun": true}}`, http.StatusBadRequest), "dryrun")
	post("guess", "Read", `{"path": "a"}`, http.StatusUnauthorized)
	contains(t, c.exits(1, "tenant", "pause", "misspelt").stderr, "no tenant")
	c.ok("tenant", "pause", api.DefaultTenant)
	contains(t, post(options.Token, "Run", `{"spec": {"command": ["true"]}}`, http.StatusTooManyRequests), "paused")
}
