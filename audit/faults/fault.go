package main

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// A fault breaks some hosts, and returns what mends them.
type fault func(b *testBed, victims []*host) (mend func())

var faults = map[string]fault{
	"kill":     onEach(func(_ *testBed, h *host) func() { h.kill(); return func() { h.start() } }),
	"power":    onEach(powerLoss),
	"pause":    onEach(pause),
	"isolate":  func(b *testBed, v []*host) func() { return b.sever(v, b.others(v), true) },
	"mute":     func(b *testBed, v []*host) func() { return b.sever(v, b.others(v), false) },
	"deafen":   func(b *testBed, v []*host) func() { return b.sever(b.others(v), v, false) },
	"half-cut": halfCut,
	"cut":      func(b *testBed, v []*host) func() { return b.sever(v[:1], v[1:], true) }, // the first victim from the others
	"loss": onEach(func(b *testBed, h *host) func() {
		return h.drop(b.newTable(), fmt.Sprint("numgen random mod 100 < ", 5+b.random.IntN(35)))
	}),
	"full-disk":  onEach(fillDisk),
	"empty-disk": onEach(offline(func(_ *testBed, h *host) { h.run("rm", "-rf", h.data()) })),
	"old-disk":   onEach(restoreCopy),
	"damage":     onEach(offline(damage)),

	"delay":       onEach(delay),
	"slow-disk":   onEach(slowSyncs("50ms", "200ms", "500ms")),
	"slow-power":  thenPowerLoss(slowSyncs("200ms", "350ms", "500ms")), // one quick disk would save what the others lose
	"failed-sync": thenPowerLoss(failSyncs),
	"dead-disk":   onEach(deadDisk),
	"clock-jump":  onEach(clockJump),

	"restart":      inTurn(restart),
	"replace":      inTurn(replace),
	"lose-machine": inTurn(loseMachine),
}

var (
	anyNodeFaults = []string{"kill", "power", "pause", "isolate", "mute", "deafen", "half-cut", "loss"}
	// After one of these a node lacks data that it had synced. The promises allow one such disk at a time.
	diskLosses = []string{"empty-disk", "old-disk", "damage"}
	// None of these may cost a run, even on its own worker.
	gentleFaults = []string{"delay", "slow-disk", "clock-jump", "restart", "replace"}
	// These are injected slowness, and under these a node stays in service.
	slowingFaults = []string{"delay", "loss", "slow-disk", "slow-power"}
	keepingFaults = []string{"delay", "slow-disk", "clock-jump"}
)

func onEach(one func(*testBed, *host) func()) fault {
	return func(b *testBed, victims []*host) func() {
		var mends []func()
		for _, h := range victims {
			mends = append(mends, one(b, h))
		}
		return together(mends)
	}
}

// offline changes a host's disk while its node is down.
func offline(change func(*testBed, *host)) func(*testBed, *host) func() {
	return func(b *testBed, h *host) func() {
		h.kill()
		change(b, h)
		return func() { h.start() }
	}
}

func powerLoss(_ *testBed, h *host) func() {
	h.stopDisk(func() { h.signal(syscall.SIGKILL) }) // the disk stops at once, and does not wait for a sync in flight
	return h.reboot
}

func pause(_ *testBed, h *host) func() {
	h.signal(syscall.SIGSTOP)
	return func() { h.signal(syscall.SIGCONT) }
}

// sever drops what senders send to receivers, and with both the reverse too. Clients still reach every gateway.
func (b *testBed) sever(senders, receivers []*host, both bool) func() {
	var mends []func()
	table := b.newTable()
	for _, h := range receivers {
		mends = append(mends, h.drop(table, "ip saddr { "+addresses(senders)+" }"))
	}
	if both {
		mends = append(mends, b.sever(receivers, senders, false))
	}
	return together(mends)
}

// halfCut parts the victims from half of their peers, who still reach the other half.
func halfCut(b *testBed, victims []*host) func() {
	half := b.shuffled(b.others(victims))[:len(b.hosts)/2]
	fmt.Println("    from", names(half))
	return b.sever(victims, half, true)
}

func fillDisk(_ *testBed, h *host) func() {
	h.mayExit = true
	filler, err := os.Create(h.outside(h.disk() + "/filler"))
	must(err)
	defer filler.Close()
	for offset, size := int64(0), int64(64<<20); size >= 4096; {
		if unix.Fallocate(int(filler.Fd()), 0, offset, size) == nil {
			offset += size
		} else {
			size /= 2
		}
	}
	return func() { must(os.Remove(filler.Name())) }
}

// restoreCopy brings a node back with the copy of its data that an earlier call left, and leaves a newer one. The
// first call takes its copy now, and lets the node go on until it is mended.
func restoreCopy(b *testBed, h *host) func() {
	old, newer := h.file(".old"), h.file(".newer")
	resume := pause(b, h)
	h.run("cp", "-a", h.data(), newer)
	resume()
	return func() {
		h.kill()
		h.run("rm", "-rf", h.data())
		if _, err := os.Stat(old); err == nil {
			h.run("mv", old, h.data())
		} else {
			h.run("cp", "-a", newer, h.data())
		}
		must(os.Rename(newer, old))
		h.start()
	}
}

// damage garbles, shortens or deletes up to three files.
func damage(b *testBed, h *host) {
	h.mayExit = true
	sizes := map[string]int64{}
	var paths []string
	must(filepath.Walk(h.outside(h.data()), func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			paths, sizes[path] = append(paths, path), info.Size()
		}
		return err
	}))
	for _, i := range b.random.Perm(len(paths))[:min(len(paths), 1+b.random.IntN(3))] {
		path, offset := paths[i], b.random.Int64N(sizes[paths[i]])
		way := choose(b.random, []string{"garble", "garble", "shorten", "delete"})
		fmt.Printf("    %s %s at %d of %d\n", way, strings.TrimPrefix(path, h.outside(h.data())), offset, sizes[path])
		switch way {
		case "garble":
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			must(err)
			_, err = file.WriteAt(slices.Repeat([]byte{0xa5}, int(min(512, sizes[path]-offset))), offset)
			must(err)
			must(file.Close())
		case "shorten":
			must(os.Truncate(path, offset))
		case "delete":
			must(os.Remove(path))
		}
	}
}

func choose[T any](random *rand.Rand, choices []T) T { return choices[random.IntN(len(choices))] }
