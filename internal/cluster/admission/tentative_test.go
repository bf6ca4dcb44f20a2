package admission

import (
	"testing"
	"time"
)

// besideSleepers has a tenant's runs of some size hold as much memory as they may.
func besideSleepers(percent int64, count int) *model {
	m := computingModel()
	m.SetFreeMemory(workerBytes)
	m.offerAs(Offer{Tenant: "agents", Sandbox: true}, count, 0)
	m.pass(8*time.Second, map[string]int64{"agents": workerBytes * percent / 100})
	return m
}

func TestSleepersThatNearlyFillTheMemoryKeepOutNoSmallRun(t *testing.T) {
	for percent, count := range map[int64]int{13: 6, 17: 5, 29: 3, 80: 1} {
		for command, most := range map[uint64]time.Duration{0: 10 * time.Second, 1: 3 * time.Second} {
			m := besideSleepers(percent, count)
			if sleepers := len(m.queue); m.next(Offer{Command: command}, 1, most) == nil {
				t.Errorf("beside %d runs of %d%%, command %d did not start", sleepers, percent, command)
			}
		}
	}
}

// next offers some runs that may be repeated, and returns the first to start within some time.
func (m *model) next(offer Offer, count int, within time.Duration) *Ticket {
	before := len(m.queue)
	offer.Tenant, offer.Sandbox, offer.Repeatable = "agents", true, true
	m.offerAs(offer, count, 0)
	for ; len(m.queue) == before; within -= TickInterval {
		if within <= 0 {
			return nil
		}
		m.Tick()
	}
	return m.queue[before].ticket
}

func TestFewOfABatchOfLargeRunsAreTriedInVain(t *testing.T) {
	m := besideSleepers(13, 6)
	tried := 0
	for run := m.next(Offer{Command: 1}, 50, time.Second); run != nil; run = m.next(Offer{}, 0, 30*time.Second) {
		if room := run.Room(); room == 0 || room+workerBytes*78/100 > workerBytes*8/9 {
			t.Fatalf("it may take %d MB", room/megabyte)
		}
		tried++
		run.Outgrew()
		run.Leave()
		run.Enter(false, func() { t.Error("it started twice") })
	}
	if tried == 0 || tried > 3 {
		t.Errorf("%d were tried", tried)
	}
	if m.next(Offer{Command: 2}, 1, 3*time.Second) == nil {
		t.Error("a new arrival was not tried")
	}
}

func TestATentativeAttemptMayTakeAllThatCostsNoEviction(t *testing.T) {
	for _, percent := range []int64{75, 80, 86} {
		room := int64(besideSleepers(percent, 1).next(Offer{Command: 1}, 1, 3*time.Second).Room())
		if left := workerBytes*8/9 - workerBytes*percent/100 - room; left < 0 || left > megabyte {
			t.Errorf("beside a run of %d%%, it may take %d MB, which leaves %d", percent, room/megabyte, left/megabyte)
		}
	}
}

func TestATentativeAttemptLetsNoOtherInAndGetsTheMemoryThatComesFree(t *testing.T) {
	m := computingModel()
	m.offerAs(Offer{Tenant: "agents", Sandbox: true}, 1, 0)
	m.queue[0].ticket.Holds(workerBytes*45/100, true)
	m.SetFreeMemory(workerBytes * 55 / 100)
	small := m.next(Offer{Command: 1}, 1, 3*time.Second)
	small.Holds(megabyte, true)
	m.offerAs(Offer{Tenant: "agents", Sandbox: true}, 5, 0)
	if m.pass(5*time.Second, nil); len(m.queue) != 2 || small.Room() == 0 {
		t.Errorf("%d have started, and it may take %d bytes", len(m.queue), small.Room())
	}
	if m.endOldest(); small.Room() != 0 {
		t.Error("it is still confined")
	}
}

func TestARunThatMayBeTheSenderIsConfinedToo(t *testing.T) {
	m := besideSleepers(75, 1)
	m.queue[0].ticket.Receiving()
	run := m.next(Offer{Command: 1}, 1, 3*time.Second)
	if run.Room() == 0 {
		t.Fatal("it may take all the memory")
	}
	run.Outgrew()
	run.Leave()
	run.Enter(false, func() { t.Error("it started twice") })
	m.pass(time.Minute, nil)
}

func TestASenderThatComesBackWithReservationsIsNotKeptOut(t *testing.T) {
	m := besideSleepers(75, 1)
	m.queue[0].ticket.Receiving()
	run, started := m.next(Offer{Command: 1}, 1, 3*time.Second), false
	run.Leave()
	run.Enter(true, func() { started = true })
	if m.pass(3*time.Second, nil); !started {
		t.Error("it waits for the memory of the run that waits for it")
	}
}
