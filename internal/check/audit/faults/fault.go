package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/cli/chaos/inject"
)

// A fault breaks some hosts in a way that needs this bed, and returns what mends them.
type fault func(b *testBed, victims []*host) (mend func())

var faults = map[string]inject.Action{
	"kill":     inject.Kill,
	"power":    onEach(powerLoss).action(),
	"pause":    inject.Pause,
	"isolate":  inject.Isolate,
	"mute":     inject.Mute,
	"deafen":   inject.Deafen,
	"half-cut": fault(halfCut).action(),
	"cut":      fault(func(b *testBed, v []*host) func() { return b.sever(v[:1], v[1:], true) }).action(), // the first victim from the others
	"loss": slowing(onEach(func(b *testBed, h *host) func() {
		return h.drop(b.newTable(), fmt.Sprint("numgen random mod 100 < ", 5+b.random.IntN(35)))
	}).action()),
	"full-disk":  onEach(fillDisk).action(),
	"empty-disk": inject.EmptyDisk,
	"old-disk":   onEach(restoreCopy).action(),
	"damage":     inject.Wreck,

	"delay":       sparing(slowing(onEach(delay).action())),
	"slow-disk":   sparing(slowing(onEach(slowSyncs("50ms", "200ms", "500ms")).action())),
	"slow-power":  slowing(thenPowerLoss(slowSyncs("200ms", "350ms", "500ms")).action()), // one quick disk would save what the others lose
	"failed-sync": thenPowerLoss(failSyncs).action(),
	"dead-disk":   onEach(deadDisk).action(),
	"clock-jump":  sparing(onEach(clockJump).action()),

	"restart":      inTurn(restart),
	"replace":      inTurn(replace),
	"lose-machine": inTurn(loseMachine),
}

func slowing(a inject.Action) inject.Action {
	a.Slows = true
	return a
}

func sparing(a inject.Action) inject.Action {
	a.Spares = true
	return a
}

var (
	anyNodeFaults = []string{"kill", "power", "pause", "isolate", "mute", "deafen", "half-cut", "loss"}
	// After one of these a node lacks data that it had synced. The promises allow one such disk at a time.
	diskLosses = []string{"empty-disk", "old-disk", "damage"}
	// None of these may cost a run, even on its own worker.
	gentleFaults = []string{"delay", "slow-disk", "clock-jump", "restart", "replace"}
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

func powerLoss(_ *testBed, h *host) func() {
	h.stopDisk(func() { h.signal(syscall.SIGKILL) }) // the disk stops at once, and does not wait for a sync in flight
	return h.reboot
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

func fillDisk(b *testBed, h *host) func() {
	b.injector.MayExit(h.name)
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
func restoreCopy(_ *testBed, h *host) func() {
	old, newer := h.file(".old"), h.file(".newer")
	h.signal(syscall.SIGSTOP)
	h.run("cp", "-a", h.data(), newer)
	h.signal(syscall.SIGCONT)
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

func choose[T any](random *rand.Rand, choices []T) T { return choices[random.IntN(len(choices))] }
