package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The ioctl that stops an ext4 file system dead, and its flag to flush neither data nor journal (linux/ext4.h).
const ext4Shutdown, ext4NoLogFlush = 0x8004587d, 2

// A host is one node's machine: a network namespace, a mount namespace, and an ext4 disk in an image file.
type host struct {
	name, role, address string
	dir, binary         string
	// prefix goes before the node's command line.
	prefix []string
	// holder is a sleeping process that keeps the namespaces while the node is down.
	holder  int
	process *os.Process
	exited  chan struct{}
}

// must stops the trial when the test bed itself fails. The namespaces take everything else down with it.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

func run(arguments ...string) string {
	output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput()
	if err != nil {
		panic(fmt.Sprintf("%q: %v: %s", arguments, err, output))
	}
	return string(output)
}

// inside returns a command line that runs on the host.
func (h *host) inside(arguments ...string) []string {
	return append([]string{"nsenter", "--target", strconv.Itoa(h.holder), "--net", "--mount", "--"}, arguments...)
}

func (h *host) run(arguments ...string) { run(h.inside(arguments...)...) }

func (h *host) file(suffix string) string { return filepath.Join(h.dir, h.name+suffix) }
func (h *host) disk() string              { return h.file(".disk") }
func (h *host) data() string              { return h.disk() + "/data" }
func (h *host) settings() string          { return filepath.Join(h.dir, "cluster/nodes", h.name+".json") }

// outside returns the name under which this process reaches one of the host's paths.
func (h *host) outside(path string) string { return fmt.Sprintf("/proc/%d/root%s", h.holder, path) }

func (h *host) create() {
	holder := exec.Command("sleep", "infinity")
	holder.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS}
	must(holder.Start())
	h.holder = holder.Process.Pid
	run("ip", "link", "add", h.name, "type", "veth", "peer", "name", "eth0", "netns", strconv.Itoa(h.holder))
	run("ip", "link", "set", h.name, "master", "bridge0", "up")
	h.run("ip", "address", "add", h.address+"/24", "dev", "eth0")
	// A host that takes over an address takes over its hardware address too, so that nobody's ARP cache is stale.
	h.run("ip", "link", "set", "eth0", "address", "02:00:"+net.HardwareAddr(net.ParseIP(h.address).To4()).String(), "up")
	h.run("ip", "link", "set", "lo", "up")
	must(os.Mkdir(h.disk(), 0o755))
	run("mkfs.ext4", "-q", "-m", "0", "-b", "4096", h.file(".image"), "1G")
	h.mount()
	h.setClock(0)
}

func (h *host) mount() { h.run("mount", "-o", "loop,discard", h.file(".image"), h.disk()) }

func (h *host) start(flags ...string) {
	log, err := os.OpenFile(h.file(".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	must(err)
	defer log.Close()
	line := h.inside(slices.Concat(h.prefix, []string{h.binary, "serve", "--config", h.settings(), "--data", h.data()}, flags)...)
	node := exec.Command(line[0], line[1:]...)
	node.Stdout, node.Stderr, node.Env = log, log, append(os.Environ(), "AUDIT_CLOCK="+h.file(".clock"))
	must(node.Start())
	exited := make(chan struct{})
	h.process, h.exited = node.Process, exited
	go func() {
		_ = node.Wait() // its log says why
		close(exited)
	}()
}

func (h *host) running() bool {
	select {
	case <-h.exited:
		return false
	default:
		return true
	}
}

// signal does nothing to a node that has exited.
func (h *host) signal(signal syscall.Signal) { _ = h.process.Signal(signal) }

func (h *host) kill() {
	h.signal(syscall.SIGKILL)
	<-h.exited
}

// stop ends the node in the orderly way.
func (h *host) stop() error {
	h.signal(syscall.SIGTERM)
	select {
	case <-h.exited:
		return nil
	case <-time.After(commandPatience):
		return fmt.Errorf("%s still runs %v after SIGTERM", h.name, commandPatience)
	}
}

// freeze pauses the node, and waits until none of its threads is in a system call.
func (h *host) freeze() {
	h.signal(syscall.SIGSTOP)
	moving := func(path string) bool {
		status, err := os.ReadFile(path)
		return err == nil && !strings.Contains(strings.ToLower(string(status)), "\nstate:\tt")
	}
	for ; h.running(); time.Sleep(time.Millisecond) {
		threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", h.process.Pid))
		must(err)
		if !slices.ContainsFunc(threads, moving) {
			return
		}
	}
}

// stopDisk makes the disk drop all that was not synced. Follow it with reboot.
//
// A sync that is in flight as ext4 shuts down can succeed though its bytes are lost, which no disk that honours syncs
// does. So halt is called just before, and has to ensure that the node never sees such a sync return.
func (h *host) stopDisk(halt func()) {
	disk, err := os.Open(h.outside(h.disk()))
	must(err)
	defer disk.Close()
	halt()
	must(unix.IoctlSetPointerInt(int(disk.Fd()), ext4Shutdown, ext4NoLogFlush))
}

// reboot mounts the disk afresh, so that nothing survives in the page cache, and starts the node.
func (h *host) reboot() {
	h.kill()
	h.run("umount", "--lazy", h.disk())
	for strings.TrimSpace(run("losetup", "--associated", h.file(".image"))) != "" {
		time.Sleep(50 * time.Millisecond)
	}
	h.mount()
	h.start()
}

// addRule applies a rule to arriving packets, in a table of its own.
func (h *host) addRule(table, rule string) {
	h.run("nft", fmt.Sprintf("add table ip %[1]s; add chain ip %[1]s in { type filter hook input priority 0; }; add rule ip %[1]s in %[2]s", table, rule))
}

// drop discards the arriving packets that match, until the function that it returns is called.
func (h *host) drop(table, match string) func() {
	h.addRule(table, match+" drop")
	return func() { h.run("nft", "delete table ip "+table) }
}
