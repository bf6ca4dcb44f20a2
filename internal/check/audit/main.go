// Audit checks a cluster's promises from the outside, with nothing but the public client.
//
// "audit record" loads an empty cluster with shell agents, readers and a watcher, and writes down all that it sent and
// got back. "audit check" judges that record against a model of the workspace. Breaking the cluster meanwhile is
// somebody else's job; the program in faults/ does it on one machine.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"time"

	"github.com/branchyard/branchyard/client"
)

const usage = `usage: audit record [-seed N] [-duration D] [-load L] [-scale N] RECORD   (the cluster is in BRANCHYARD_ADDR and BRANCHYARD_TOKEN)
       audit check RECORD [FAULTS]
       audit timeline RECORD [FAULTS]`

func main() {
	err := errors.New(usage)
	switch {
	case len(os.Args) > 2 && os.Args[1] == "record":
		err = recordCommand(os.Args[2:])
	case len(os.Args) > 2 && os.Args[1] == "check":
		err = checkCommand(os.Args[2:])
	case len(os.Args) > 2 && os.Args[1] == "timeline":
		var events []*event
		if events, err = readEvents(os.Args[2:]); err == nil {
			err = printTimeline(os.Stdout, events)
		}
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func recordCommand(arguments []string) error {
	flags := flag.NewFlagSet("record", flag.ExitOnError)
	var p plan
	flags.Uint64Var(&p.seed, "seed", 1, "chooses the runs")
	flags.DurationVar(&p.duration, "duration", time.Minute, "how long to offer runs; an interrupt ends that sooner")
	flags.StringVar(&p.profile, "load", basicProfile, "what the busy tenants compete for: basic, sandboxes, cpu, commits, neighbours, clauses or full")
	flags.IntVar(&p.scale, "scale", 1, "multiplies the busy tenants' load")
	if flags.Parse(arguments) != nil || flags.NArg() != 1 || profiles[p.profile].offer == nil || p.scale < 1 {
		return errors.New(usage)
	}
	options, err := client.FromEnvironment()
	if err != nil {
		return err
	}
	file, err := os.Create(flags.Arg(0))
	if err != nil {
		return err
	}
	interruptible, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	return errors.Join(record(interruptible, options, newRecorder(file), p), file.Close())
}

func checkCommand(paths []string) error {
	events, err := readEvents(paths)
	if err != nil {
		return err
	}
	verdict := check(events)
	verdict.print(os.Stdout)
	if len(verdict.violations) > 0 {
		return errors.New("the record breaks a promise")
	}
	return nil
}
