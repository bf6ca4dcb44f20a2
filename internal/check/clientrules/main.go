// Clientrules holds a client to the rules for retries and unknown outcomes. It plays gateways that fail by a script, and
// runs a driver against them:
//
//	clientrules DRIVER ARG...
//
// A driver finds its cluster in the environment. Its last arguments are its patience in seconds and then its steps, each
// a verb, a colon and a name. It prints one line for each step: the result, or the kind of error. faults/lib has one for
// each client.
package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

func main() {
	if len(os.Args) < 2 {
		fmt.Fprintln(os.Stderr, "usage: clientrules DRIVER ARG...")
		os.Exit(2)
	}
	var failed atomic.Bool
	var group sync.WaitGroup
	pending := make(chan rule)
	for range 4 {
		group.Go(func() {
			for r := range pending {
				if err := r.check(os.Args[1:]); err != nil {
					failed.Store(true)
					fmt.Printf("broken: %s: %v\n", r.name, err)
				}
			}
		})
	}
	for _, r := range rules {
		pending <- r
	}
	close(pending)
	if group.Wait(); failed.Load() {
		os.Exit(1)
	}
	fmt.Printf("all %d rules hold\n", len(rules))
}

func (r rule) check(driver []string) error {
	cluster := &script{answers: strings.Fields(r.answers), ids: map[string]string{}}
	token, config, err := makeTrust(r.certificate)
	if err != nil {
		return err
	}
	var addresses []string
	for range max(r.gateways, 1) {
		server := serve(cluster, config)
		defer server.Close()
		addresses = append(addresses, server.URL)
	}
	patience := "600"
	if r.givesUp {
		patience = "1.5"
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, driver[0], slices.Concat(driver[1:], []string{patience}, strings.Fields(r.steps))...)
	command.Env = append(os.Environ(), "BRANCHYARD_ADDR="+strings.Join(addresses, ","), "BRANCHYARD_TOKEN="+token)
	var stderr strings.Builder
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return fmt.Errorf("%w, after it printed %q\n%s", err, output, stderr.String())
	}
	if got := strings.ReplaceAll(strings.TrimSpace(string(output)), "\n", "; "); got != r.results {
		return fmt.Errorf("got %q, want %q, after %q\n%s", got, r.results, cluster.seen(), stderr.String())
	}
	if got := cluster.seen(); (r.requests != "" || r.certificate != "" && r.certificate != "own") && got != r.requests {
		return fmt.Errorf("the gateways got %q, want %q", got, r.requests)
	}
	return nil
}
