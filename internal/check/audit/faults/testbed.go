package main

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/cli/chaos/inject"
)

// A testBed is the hosts, and the bridge between them.
type testBed struct {
	hosts    []*host
	random   *rand.Rand
	injector *inject.Injector
	web      *http.Client
	record   *json.Encoder
	tables   int
	// made counts the hosts of each role that there have ever been.
	made map[string]int
	// deck holds the changes of membership that are still to be drawn, and failure why one could not be made.
	deck    []int
	failure error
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
	b.injector = &inject.Injector{Bed: bed{b}}
	b.injector.Client, err = client.New(options)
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
