// Faults builds a cluster of hosts out of namespaces, and breaks them while the audit records.
//
// It needs root, loop and tunnel devices, iproute2, nftables, util-linux, procps, e2fsprogs and strace. It first
// moves itself into new network, mount and process namespaces, so it cannot touch the machine's own, and nothing
// outlives it but its folder.
package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

var (
	binaryPath = flag.String("branchyard", "./branchyard", "the binary under test")
	audit      = flag.String("audit", "./audit", "the audit's binary")
	dir        = flag.String("dir", "./trial", "a new folder for disks, logs and the record")
	seed       = flag.Uint64("seed", 1, "chooses the faults and the runs")
	count      = flag.Int("faults", 200, "how many faults to strike")
	blackouts  = flag.Bool("blackouts", false, "strike nothing but power loss on every host at once")
	mix        = flag.String("mix", "basic", "which faults to draw: basic, rough (delay, bad syncs, clock jumps) or changes (of membership)")
	load       = flag.String("load", "basic", "the audit's load: basic, sandboxes, cpu, commits, neighbours, clauses or full")
	scale      = flag.Int("scale", 1, "multiplies the busy tenants' load")
	workers    = flag.Int("workers", 3, "how many workers; more than 16 reach the leader through gateways")
	calm       = flag.Duration("calm", 20*time.Second, "how long the load runs before the first fault; the flood starts after 10s")
	strike     = flag.String("strike", "", `rounds to strike in place of random ones, such as "kill:leader pause:gateway 7s; power:all 3s"`)
)

var mixes = map[string]func(*testBed) []*blow{"basic": (*testBed).plan, "rough": (*testBed).planRough, "changes": (*testBed).planChange}

var roles = []string{"sequencer", "store", "gateway", "worker"}

// directWorkers is the most workers that call the leader themselves.
const directWorkers = 16

func main() {
	flag.Parse()
	if os.Getpid() != 1 {
		unshare, err := exec.LookPath("unshare")
		must(err)
		must(syscall.Exec(unshare, append([]string{"unshare", "--net", "--pid", "--mount-proc", "--kill-child"}, os.Args...), os.Environ()))
	}
	for _, path := range []*string{binaryPath, audit, dir} {
		absolute, err := filepath.Abs(*path)
		must(err)
		*path = absolute
	}
	if err := trial(); err != nil {
		fmt.Println("FAILED:", err)
		os.Exit(1)
	}
	fmt.Println("passed")
}

func trial() error {
	if mixes[*mix] == nil {
		return fmt.Errorf("there is no mix %q", *mix)
	}
	if err := os.Mkdir(*dir, 0o755); err != nil {
		return err
	}
	b := newTestBed()
	if err := b.settle(); err != nil {
		return err
	}
	if *mix == "rough" || strings.Contains(*strike, "clock-jump") {
		if err := b.requireMovableClocks(); err != nil {
			return err
		}
	}
	record, struck := filepath.Join(*dir, "record.jsonl"), filepath.Join(*dir, "faults.jsonl")
	file, err := os.Create(struck)
	must(err)
	defer file.Close()
	b.record = json.NewEncoder(file)

	recorder := exec.Command(*audit, "record", "-seed", fmt.Sprint(*seed), "-load", *load, "-scale", fmt.Sprint(*scale), "-duration", "24h", record)
	recorder.Stderr = os.Stderr
	started, err := recorder.StdoutPipe()
	must(err)
	must(recorder.Start())
	if !bufio.NewScanner(started).Scan() {
		return recorder.Wait()
	}
	time.Sleep(*calm)
	if *workers > directWorkers {
		err = b.requireRelays()
	}
	if err == nil {
		err = b.strikeAll()
	}
	if err != nil {
		fmt.Println(err) // reading back from such a cluster can take minutes
	}
	_ = recorder.Process.Signal(os.Interrupt) // if it has exited, Wait says why
	err = errors.Join(err, recorder.Wait(), show(*binaryPath, "verify"))
	for _, h := range b.role("worker") {
		err = errors.Join(err, h.stop()) // it removes its cgroups, which would outlive the namespaces
	}
	return errors.Join(err, show(*audit, "check", record, struck))
}

func (b *testBed) strikeAll() error {
	if *strike != "" {
		for _, text := range strings.Split(*strike, ";") {
			blows, hold := b.scripted(text)
			if err := b.round(blows, func() time.Duration { return hold }); err != nil {
				return err
			}
			time.Sleep(12 * time.Second) // so that no window of shares holds two rounds
		}
		return nil
	}
	for done := 0; done < *count; time.Sleep(time.Second) {
		blows := mixes[*mix](b)
		if err := b.round(blows, b.drawHold); err != nil {
			return err
		}
		done += len(blows)
		fmt.Println(time.Now().Format("15:04:05.000"), "faults so far:", done)
	}
	return nil
}

// requireRelays fails unless the sequencers get ten times as many packets from gateways as from workers. The gateways'
// own count of relayed calls would not do, since it includes the probes of workers that call the leader themselves.
func (b *testBed) requireRelays() error {
	senders, table := []string{"gateway", "worker"}, b.newTable()
	for _, h := range b.role("sequencer") {
		for _, role := range senders {
			h.addRule(table+role, "ip saddr { "+addresses(b.role(role))+" } counter")
		}
	}
	time.Sleep(3 * time.Second)
	packets := map[string]int{}
	for _, h := range b.role("sequencer") {
		for _, role := range senders {
			_, counter, _ := strings.Cut(run(h.inside("nft", "list table ip "+table+role)...), "counter packets ")
			var count int
			_, err := fmt.Sscan(counter, &count)
			must(err)
			packets[role] += count
		}
	}
	if fmt.Println("packets to the sequencers:", packets); packets["gateway"] <= 10*packets["worker"] {
		return errors.New("the workers' calls do not go through the gateways")
	}
	return nil
}

func show(program string, arguments ...string) error {
	command := exec.Command(program, arguments...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	if err := command.Run(); err != nil {
		return fmt.Errorf("%s: %w", arguments[0], err)
	}
	return nil
}
