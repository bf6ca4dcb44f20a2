package operate

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cli"
	"github.com/branchyard/branchyard/internal/cli/archive"
	"github.com/branchyard/branchyard/internal/cli/archive/bucket"
)

// quietPeriod is how often an archiver repeats one kind of news to a person.
const quietPeriod = time.Minute

func newArchive() *cobra.Command {
	var forget, newBase bool
	var prune uint64
	command := &cobra.Command{
		Use:   "archive URL",
		Short: "Keep copying the cluster to a folder or to S3",
		Long: `Copy commits, bodies, receipts, the queue and the settings to file:///FOLDER or s3://BUCKET/PREFIX, about once a second,
until it is stopped. Started again, it goes on where it was. Tokens and secrets are not copied. ` + "`status`" + ` shows its lag,
and ` + "`restore --from URL`" + ` makes a new cluster from it. With --json it prints a line for each version that it confirms.

S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and takes AWS_SESSION_TOKEN, AWS_REGION and AWS_ENDPOINT_URL.
The URL may end with the options region, endpoint and use_path_style.`,
		Example: "  branchyard archive file:///mnt/elsewhere/archive\n  branchyard archive 's3://backups/main?region=eu-west-1'\n  branchyard archive s3://backups/main --prune 5000000",
		Args:    cobra.ExactArgs(1),
		RunE: cli.Connected(func(c cli.Call) error {
			if forget {
				return forgetArchive(c)
			}
			to, err := bucket.Open(c.Operands[0])
			if err != nil {
				return cli.UsageError("%v", err)
			}
			report := reportArchiving(c)
			history, err := c.Cluster.History(c.Context())
			for errors.Is(err, client.ErrUnavailable) && sleep.For(c.Context(), time.Second) {
				report(archive.Event{Kind: "trouble", Detail: err.Error()})
				history, err = c.Cluster.History(c.Context())
			}
			if err != nil {
				return err
			}
			archiver := archive.NewArchiver(c.Cluster, history.Id, to, report)
			archiver.NewBase = newBase
			if err := archiver.Run(c.Context()); c.Context().Err() == nil {
				return err
			}
			return nil
		}),
	}
	command.Flags().BoolVar(&newBase, "new-base", false, "begin with a full base, even if none is due")
	command.Flags().BoolVar(&forget, "forget", false, "copy nothing, and have the cluster stop keeping history for this archive and showing its lag; name one that is gone as status does")
	command.Flags().Uint64Var(&prune, "prune", 0, "copy nothing, and delete the objects that no restore of this `version` or a later one needs")
	command.MarkFlagsMutuallyExclusive("new-base", "forget", "prune")
	keep := command.RunE
	command.RunE = func(command *cobra.Command, args []string) error {
		if command.Flags().Changed("prune") { // it needs no cluster
			return pruneArchive(command, args[0], prune)
		}
		return keep(command, args)
	}
	return command
}

func forgetArchive(c cli.Call) error {
	history, err := c.Cluster.History(c.Context())
	if err != nil {
		return err
	}
	status, err := c.Cluster.Status(c.Context())
	if err != nil {
		return err
	}
	return archive.Forget(c.Context(), c.Cluster, history.Id, status.Archives, c.Operands[0])
}

func pruneArchive(command *cobra.Command, address string, version uint64) error {
	from, err := bucket.Open(address)
	if err != nil {
		return cli.UsageError("%v", err)
	}
	history, _ := command.Flags().GetString("in-history") // every command has it
	pruned, err := archive.Prune(command.Context(), from, history, version)
	if err != nil {
		return fmt.Errorf("pruning: %w", err)
	}
	return cli.Report(command, pruned, func(out io.Writer) {
		fmt.Fprintf(out, "deleted %s; the archive begins at version %d\n", cli.Count(pruned.Objects, "object"), pruned.Oldest)
	})
}

func reportArchiving(c cli.Call) func(archive.Event) {
	var mutex sync.Mutex
	said := map[string]time.Time{}
	return func(event archive.Event) {
		mutex.Lock()
		defer mutex.Unlock()
		_ = cli.Report(c.Command, event, func(out io.Writer) { // the archive goes on if nobody listens
			if event.Kind != "base" && event.Kind != "lost" && time.Since(said[event.Kind]) < quietPeriod {
				return
			}
			switch said[event.Kind] = time.Now(); event.Kind {
			case "base":
				fmt.Fprintf(out, "wrote a base of version %d\n", event.Version)
				delete(said, "confirmed")
			case "confirmed":
				fmt.Fprintf(out, "version %d can be restored\n", event.Version)
			default:
				fmt.Fprintf(c.ErrOrStderr(), "branchyard: %s\n", cli.Inert(event.Detail))
			}
		})
	}
}

func printArchives(out io.Writer, archives []*api.ArchiveStatus) {
	for _, a := range archives {
		state := "nothing is confirmed until a base is written"
		if a.Confirmed != nil {
			state = fmt.Sprintf("at version %d, %s and %.1f s behind", *a.Confirmed, cli.Count(a.Lag, "version"), a.LagSeconds)
		}
		if !a.Holds {
			state += "; `retain` no longer waits for it"
		}
		fmt.Fprintf(out, "archive %s: %s\n", cli.Inert(a.Url), state)
	}
}
