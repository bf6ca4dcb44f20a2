// Faults builds a cluster of fourteen hosts out of namespaces, and breaks them while the audit records.
//
// It needs root, loop devices, iproute2, nftables, util-linux and e2fsprogs. It first moves itself into new network,
// mount and process namespaces, so it cannot touch the machine's own, and nothing outlives it but its folder.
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

	"github.com/branchyard/branchyard/client"
)

var (
	binary    = flag.String("branchyard", "./branchyard", "the binary under test")
	audit     = flag.String("audit", "./audit", "the audit's binary")
	dir       = flag.String("dir", "./trial", "a new folder for disks, logs and the record")
	seed      = flag.Uint64("seed", 1, "chooses the faults and the runs")
	count     = flag.Int("faults", 200, "how many faults to strike")
	blackouts = flag.Bool("blackouts", false, "strike nothing but power loss on every host at once")
	strike    = flag.String("strike", "", `rounds to strike in place of random ones, such as "kill:leader pause:gateway 7s; power:all 3s"`)
)

// A testBed is the hosts, and the bridge between them.
type testBed struct {
	hosts   []*host
	random  *rand.Rand
	cluster *client.Client
	web     *http.Client
	record  *json.Encoder
	leader  string
	tables  int
}

func main() {
	flag.Parse()
	if os.Getpid() != 1 {
		unshare, err := exec.LookPath("unshare")
		must(err)
		must(syscall.Exec(unshare, append([]string{"unshare", "--net", "--pid", "--mount-proc", "--kill-child"}, os.Args...), os.Environ()))
	}
	for _, path := range []*string{binary, audit, dir} {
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
	if err := os.Mkdir(*dir, 0o755); err != nil {
		return err
	}
	b := newTestBed()
	if err := b.settle(); err != nil {
		return err
	}
	record, struck := filepath.Join(*dir, "record.jsonl"), filepath.Join(*dir, "faults.jsonl")
	file, err := os.Create(struck)
	must(err)
	defer file.Close()
	b.record = json.NewEncoder(file)

	recorder := exec.Command(*audit, "record", "-seed", fmt.Sprint(*seed), "-duration", "24h", record)
	recorder.Stderr = os.Stderr
	started, err := recorder.StdoutPipe()
	must(err)
	must(recorder.Start())
	if !bufio.NewScanner(started).Scan() {
		return recorder.Wait()
	}
	time.Sleep(20 * time.Second) // the flood starts on a sound cluster
	if err = b.strikeAll(); err != nil {
		fmt.Println(err) // reading back from such a cluster can take minutes
	}
	_ = recorder.Process.Signal(os.Interrupt) // if it has exited, Wait says why
	return errors.Join(err, recorder.Wait(), show(*binary, "verify"), show(*audit, "check", record, struck))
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
		blows := b.plan(b.leader)
		if err := b.round(blows, b.drawHold); err != nil {
			return err
		}
		done += len(blows)
		fmt.Println(time.Now().Format("15:04:05.000"), "faults so far:", done)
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
	b := &testBed{random: rand.New(rand.NewPCG(*seed, 0))}
	run("ip", "link", "set", "lo", "up")
	run("ip", "link", "add", "bridge0", "address", "02:00:00:00:00:01", "up", "type", "bridge")
	run("ip", "address", "add", "10.77.0.1/24", "dev", "bridge0")
	// Few sandboxes, so that the audit's flood saturates them on any machine.
	initialize := []string{*binary, "init", "--no-cgroups", "--slots", "12"}
	for _, role := range []struct {
		name  string
		count int
	}{{"sequencer", 5}, {"store", 4}, {"gateway", 2}, {"worker", 3}} {
		for i := range role.count {
			h := &host{name: fmt.Sprint(role.name, "-", i+1), role: role.name, address: fmt.Sprint("10.77.0.", 10+len(b.hosts)), dir: *dir, binary: *binary}
			h.create()
			b.hosts = append(b.hosts, h)
		}
		initialize = append(initialize, "--"+role.name+"s", addresses(b.role(role.name)))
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
