package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"time"
)

// planRough draws faults that leave a node running, but slow or misled, among ordinary ones.
func (b *testBed) planRough() []*blow {
	sequencers, stores := b.leaderMostlyFirst(b.shuffled(b.role("sequencer"))), b.shuffled(b.role("store"))
	gateway, worker := choose(b.random, b.role("gateway")), choose(b.random, b.role("worker"))
	keepers := choose(b.random, [][]*host{sequencers, stores, slices.Concat(sequencers, stores)})
	switch b.random.IntN(12) {
	case 0:
		return []*blow{newBlow("slow-power", true, keepers...)}
	case 1:
		return []*blow{newBlow("failed-sync", true, keepers...)}
	case 2:
		return []*blow{newBlow("clock-jump", false, b.hosts...), newBlow("kill", false, sequencers[0]), newBlow("slow-disk", false, stores...)}
	case 3:
		return []*blow{newBlow("delay", false, b.hosts...), newBlow("power", false, sequencers[0]), newBlow("power", false, stores[0])}
	}
	var blows []*blow
	for _, h := range b.shuffled([]*host{sequencers[0], sequencers[1], stores[0], gateway, worker})[:4+b.random.IntN(2)] {
		kinds := []string{"delay", "delay", "loss", "clock-jump", choose(b.random, anyNodeFaults)}
		if h.role == "sequencer" || h.role == "store" {
			kinds = append(kinds, "slow-disk", "slow-power", "failed-sync", "dead-disk")
		}
		blows = append(blows, newBlow(choose(b.random, kinds), false, h))
	}
	return blows
}

// tamperWithSyncs has strace change the node's syncs, until the function that it returns is called.
func (h *host) tamperWithSyncs(how string) func() {
	tracer := exec.Command("strace", "-f", "-qq", "-A", "-o", h.file(".syncs"), "-p", strconv.Itoa(h.process.Pid),
		"-e", "trace=fsync,fdatasync", "-e", "signal=none", "-e", "inject=fsync,fdatasync:"+how)
	must(tracer.Start())
	return func() {
		_ = tracer.Process.Kill() // on SIGTERM it can wait for ever for a node that was killed
		if _ = tracer.Wait(); tracer.ProcessState.ExitCode() == 1 && h.running() {
			panic("strace could not attach to " + h.name)
		}
	}
}

func slowSyncs(lags ...string) func(*testBed, *host) func() {
	return func(b *testBed, h *host) func() {
		lag := choose(b.random, lags)
		fmt.Println("   ", h.name, "by", lag)
		return h.tamperWithSyncs("delay_enter=" + lag)
	}
}

// thenPowerLoss ends a fault of syncs by cutting the power, which loses whatever was acknowledged without one.
func thenPowerLoss(tamper func(*testBed, *host) func()) fault {
	return func(b *testBed, victims []*host) func() {
		stop := onEach(tamper)(b, victims)
		return func() {
			for _, h := range victims {
				h.signal(syscall.SIGKILL) // stopping a disk takes long enough for the other nodes to finish their syncs
			}
			reboot := onEach(powerLoss)(b, victims)
			stop()
			reboot()
		}
	}
}

func failSyncs(_ *testBed, h *host) func() { return h.tamperWithSyncs("error=EIO") }

// deadDisk drops what was not synced, and fails every later use of the disk under the running node.
func deadDisk(_ *testBed, h *host) func() {
	h.stopDisk(h.freeze)
	h.signal(syscall.SIGCONT)
	return h.reboot
}

func clockJump(b *testBed, h *host) func() {
	offset := choose(b.random, []time.Duration{time.Minute, time.Hour, 400 * 24 * time.Hour}) * choose(b.random, []time.Duration{-1, 1})
	fmt.Println("   ", h.name, "by", offset)
	h.setClock(offset)
	return func() { h.setClock(0) }
}

// setClock moves the wall clock of a node that was built with the overlay of audit/clock.
func (h *host) setClock(offset time.Duration) {
	file, err := os.OpenFile(h.file(".clock"), os.O_CREATE|os.O_WRONLY, 0o644)
	must(err)
	must(errors.Join(binary.Write(file, binary.NativeEndian, int64(offset.Seconds())), file.Close()))
}

// requireMovableClocks fails unless a gateway's answers show its clock to jump.
func (b *testBed) requireMovableClocks() error {
	gateway := b.role("gateway")[0]
	gateway.setClock(time.Hour)
	defer gateway.setClock(0)
	response, err := b.web.Get("https://" + gateway.address + ":7431/healthz")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if date, err := http.ParseTime(response.Header.Get("Date")); err != nil || time.Until(date) < time.Hour/2 {
		return errors.New("this binary's clock cannot jump; build it with the overlay of audit/clock")
	}
	return nil
}
