// Faults builds a cluster of hosts out of namespaces, and breaks them while the audit records.
//
// It needs root, loop and tunnel devices, iproute2, nftables, util-linux, procps, e2fsprogs and strace. It first
// moves itself into new network, mount and process namespaces, so it cannot touch the machine's own, and nothing
// outlives it but its folder.
package main

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/client"
)

var (
	binaryPath = flag.String("branchyard", "./branchyard", "the binary under test")
	audit      = flag.String("audit", "./audit", "the audit's binary")
	dir        = flag.String("dir", "./trial", "a new folder for disks, logs and the record")
	seed       = flag.Uint64("seed", 1, "chooses the faults and the runs")
	count      = flag.Int("faults", 200, "how many faults to strike")
	blackouts  = flag.Bool("blackouts", false, "strike nothing but power loss on every host at once")
	mix        = flag.String("mix", "basic", "which faults to draw: basic, rough (delay, bad syncs, clock jumps) or changes (of membership)")
	load       = flag.String("load", "basic", "the audit's load: basic, sandboxes, cpu, commits, neighbours or clauses")
	scale      = flag.Int("scale", 1, "multiplies the busy tenants' load")
	workers    = flag.Int("workers", 3, "how many workers; more than 16 reach the leader through gateways")
	strike     = flag.String("strike", "", `rounds to strike in place of random ones, such as "kill:leader pause:gateway 7s; power:all 3s"`)
)

var mixes = map[string]func(*testBed) []*blow{"basic": (*testBed).plan, "rough": (*testBed).planRough, "changes": (*testBed).planChange}

var roles = []string{"sequencer", "store", "gateway", "worker"}

// directWorkers is the most workers that call the leader themselves.
const directWorkers = 16

// A testBed is the hosts, and the bridge between them.
type testBed struct {
	hosts   []*host
	random  *rand.Rand
	cluster *client.Client
	web     *http.Client
	record  *json.Encoder
	leader  string
	tables  int
	// made counts the hosts of each role that there have ever been.
	made map[string]int
	// deck holds the changes of membership that are still to be drawn, and failure why one could not be made.
	deck    []int
	failure error
}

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
	time.Sleep(20 * time.Second) // the flood starts on a sound cluster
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

func newTestBed() *testBed {
	b := &testBed{random: rand.New(rand.NewPCG(*seed, 0)), made: map[string]int{}}
	run("ip", "link", "set", "lo", "up")
	run("ip", "link", "add", "bridge0", "address", "02:00:00:00:00:01", "up", "type", "bridge")
	run("ip", "address", "add", "192.168.50.1/24", "dev", "bridge0")
	// Few sandboxes, so that the audit's flood saturates them on any machine.
	initialize := []string{*binaryPath, "init", "--no-cgroups", "--slots", fmt.Sprint(max(1, 36 / *workers))}
	if *load == "cpu" {
		initialize = []string{*binaryPath, "init", "--slots", "64"}
	}
	counts := map[string]int{"sequencer": 5, "store": 4, "gateway": 2, "worker": *workers}
	for _, role := range roles {
		for range counts[role] {
			b.newHost(role, b.nextAddress())
		}
		initialize = append(initialize, "--"+role+"s", addresses(b.role(role)))
	}
	folder := filepath.Join(*dir, "cluster")
	must(errors.Join(os.Setenv("BRANCHYARD_DIR", folder), os.Unsetenv("BRANCHYARD_ADDR"), os.Unsetenv("BRANCHYARD_TOKEN")))
	run(initialize...)
	for _, h := range b.hosts {
		h.start(fmt.Sprint("--bootstrap=", h.role == "sequencer"))
	}

	options, err := client.FromFolder(folder)
	must(err)
	b.cluster, err = client.New(options)
	must(err)
	authority, err := os.ReadFile(filepath.Join(folder, "authority.pem"))
	must(err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	b.web = &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	return b
}

func (b *testBed) nextAddress() string {
	last := 10
	for _, count := range b.made {
		last += count
	}
	return fmt.Sprint("192.168.50.", last)
}

// newHost makes the host for a role's next node, under the name that the cluster will give that node.
func (b *testBed) newHost(role, address string) *host {
	b.made[role]++
	h := &host{name: fmt.Sprint(role, "-", b.made[role]), role: role, address: address, dir: *dir, binary: *binaryPath}
	if role == "worker" && *load == "cpu" {
		h.prefix = []string{"taskset", "--cpu-list", fmt.Sprint(nthCore(b.made[role] - 1))} // as if on a machine of its own
	}
	h.create()
	b.hosts = append(b.hosts, h)
	return h
}

// nthCore counts round the cores that this process may use.
func nthCore(n int) int {
	var allowed unix.CPUSet
	must(unix.SchedGetaffinity(0, &allowed))
	n %= allowed.Count()
	for core := 0; ; core++ {
		if allowed.IsSet(core) {
			if n--; n < 0 {
				return core
			}
		}
	}
}

func (b *testBed) role(role string) []*host {
	return slices.DeleteFunc(slices.Clone(b.hosts), func(h *host) bool { return h.role != role })
}

func (b *testBed) others(than []*host) []*host {
	return slices.DeleteFunc(slices.Clone(b.hosts), func(h *host) bool { return slices.Contains(than, h) })
}

func (b *testBed) shuffled(hosts []*host) []*host {
	b.random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	return hosts
}

// newTable names a table of packet rules, so that overlapping faults can be mended one by one.
func (b *testBed) newTable() string {
	b.tables++
	return fmt.Sprint("fault", b.tables)
}

func addresses(hosts []*host) string {
	var list []string
	for _, h := range hosts {
		list = append(list, h.address)
	}
	return strings.Join(list, ",")
}

func names(hosts []*host) []string {
	var list []string
	for _, h := range hosts {
		list = append(list, h.name)
	}
	return list
}
