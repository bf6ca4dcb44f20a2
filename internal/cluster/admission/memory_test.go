package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const megabyte, workerBytes = 1 << 20, 4000 * megabyte

// fill has each run that has started take some memory and sleep, until no more start. It returns what they all hold.
func (m *model) fill(sizes map[string]int64) (held int64) {
	for i := 0; i < len(m.queue); i++ {
		run := m.queue[i]
		held += sizes[run.tenant]
		run.ticket.Holds(sizes[run.tenant], true)
		run.ticket.Computing(0)
	}
	m.SetFreeMemory(workerBytes - held)
	return held
}

func TestRunsThatDoNotFitInMemoryWaitTheirTurn(t *testing.T) {
	m, sizes := computingModel(), map[string]int64{"agents": 200 * megabyte}
	m.SetFreeMemory(workerBytes)
	m.offerAs(Offer{Tenant: "agents", Sandbox: true}, 100, 0)
	for ended := 0; ended < 100; ended++ {
		held := m.fill(sizes)
		if held > workerBytes*3/4 || held < min(workerBytes/2, int64(100-ended)*sizes["agents"]) {
			t.Fatalf("after %d runs, %d hold %d MB, and %v were refused", ended, len(m.queue), held/megabyte, m.refused)
		}
		first := m.queue[0]
		m.queue = m.queue[1:]
		first.ticket.Done()
	}
}

func TestABurstOnManyCoresWaitsUntilItsFirstRunsHaveGrown(t *testing.T) {
	m := computingModel()
	m.Controller = New(Options{Cores: 64, Sandboxes: 1000})
	m.SetFreeMemory(workerBytes)
	m.offerAs(Offer{Tenant: "agents", Sandbox: true}, 100, 0)
	for _, run := range m.queue {
		run.ticket.Holds(megabyte, false)
	}
	if m.Tick(); len(m.queue) != 11 {
		t.Errorf("%d runs of unknown size started", len(m.queue))
	}
	if m.fill(map[string]int64{"agents": megabyte}); len(m.queue) != 100 {
		t.Errorf("%d small runs started", len(m.queue))
	}
}

func TestRunsThatGrowLateClaimWhatEarlierOnesNeeded(t *testing.T) {
	m := computingModel()
	m.SetFreeMemory(workerBytes)
	m.offerAs(Offer{Tenant: "agents", Sandbox: true}, 1, 0)
	m.queue[0].ticket.Holds(200*megabyte, true)
	m.queue[0].ticket.Done()
	m.queue = nil
	m.offerAs(Offer{Tenant: "agents", Sandbox: true}, 100, 0)
	if m.fill(map[string]int64{"agents": megabyte}); len(m.queue) < 12 || len(m.queue) > 14 {
		t.Errorf("%d runs started", len(m.queue))
	}
	for range 2 * memoryTicks / 3 {
		m.Tick()
	}
	if m.fill(map[string]int64{"agents": megabyte}); len(m.queue) <= 14 {
		t.Error("they stayed small, and no more started")
	}
}

func TestMemoryThatComesFreeGoesToTheTenantBelowItsPart(t *testing.T) {
	m, sizes := computingModel(), map[string]int64{"first": 200 * megabyte, "second": 200 * megabyte}
	m.SetFreeMemory(workerBytes)
	m.offerAs(Offer{Tenant: "first", Sandbox: true}, 100, 0)
	m.fill(sizes)
	m.offerAs(Offer{Tenant: "second", Sandbox: true}, 100, 0)
	for range 14 {
		if held := m.fill(sizes); held > workerBytes*7/8 {
			t.Fatalf("the runs hold %d MB", held/megabyte)
		}
		first := m.queue[0]
		m.queue = m.queue[1:]
		first.ticket.Done()
	}
	if m.started("first") > 7 || m.started("second") < 7 {
		t.Errorf("they have %d and %d runs", m.started("first"), m.started("second"))
	}
}

func TestATenantsFirstRunDoesNotWaitForMemory(t *testing.T) {
	m := computingModel()
	m.offerAs(Offer{Tenant: "large", Sandbox: true}, 1, 0)
	m.fill(map[string]int64{"large": workerBytes * 85 / 100})
	m.offerAs(Offer{Tenant: "small", Sandbox: true}, 2, 0)
	if started := m.started("small"); started != 1 {
		t.Errorf("%d of its runs started", started)
	}
}

func TestTenantsOnlyRunsWaitIfTheyDoNotFit(t *testing.T) {
	for _, known := range []bool{true, false} {
		m, sizes := computingModel(), map[string]int64{}
		m.SetFreeMemory(workerBytes)
		for i := range 30 {
			tenant := fmt.Sprint("team", i)
			if sizes[tenant] = 250 * megabyte; known {
				m.learn(tenant, sizes[tenant])
			}
		}
		for tenant := range sizes {
			m.offerAs(Offer{Tenant: tenant, Sandbox: true}, 1, 0)
		}
		for ended := range len(sizes) {
			m.fill(sizes)
			m.Tick()
			if held := m.fill(sizes); held > workerBytes*7/8 || held == 0 {
				t.Fatalf("known %v: after %d runs, %d MB are held", known, ended, held/megabyte)
			}
			m.endOldest()
		}
	}
}

func TestALargeOnlyRunGetsTheMemoryThatComesFree(t *testing.T) {
	m, sizes := computingModel(), map[string]int64{"flood": 200 * megabyte}
	m.SetFreeMemory(workerBytes)
	m.learn("large", workerBytes/2)
	m.offerAs(Offer{Tenant: "flood", Sandbox: true}, 100, 0)
	m.fill(sizes)
	m.offerAs(Offer{Tenant: "large", Sandbox: true}, 1, 0)
	for ended := 0; m.started("large") == 0; ended++ {
		if m.Tick(); ended > 10 {
			t.Fatal("the flood keeps it out")
		}
		m.endOldest()
		m.fill(sizes)
	}
	if held := m.fill(sizes); held+workerBytes/2 > workerBytes*7/8 {
		t.Errorf("it started beside %d MB", held/megabyte)
	}
}

// learn has an idle worker end one run of some size.
func (m *model) learn(tenant string, bytes int64) {
	m.offerAs(Offer{Tenant: tenant, Sandbox: true}, 1, 0)
	m.queue[0].ticket.Holds(bytes, true)
	m.endOldest()
}

func (m *model) endOldest() {
	first := m.queue[0]
	m.queue = m.queue[1:]
	first.ticket.Done()
}

func TestTenantsShareTheRoomForInput(t *testing.T) {
	m := computingModel()
	m.SetInputRoom(8 * megabyte)
	for i, tenant := range []string{"first", "second"} {
		for range 10 {
			m.Offer(&Offer{Tenant: tenant, Bytes: megabyte, Start: func(*Ticket) {}, Refuse: func(*pb.Refusal) {}})
		}
		if m.lines[tenant].bytes != 8*megabyte>>i {
			t.Errorf("the %s tenant holds %d bytes", tenant, m.lines[tenant].bytes)
		}
	}
}

func TestALargeRunThatHasEndedKeepsNoSmallOnesOut(t *testing.T) {
	for _, c := range []struct {
		next   string
		weight uint32
		build  time.Duration
		runs   int
	}{{"blue", 1, time.Minute, 40}, {"blue", 1000, time.Second, 40}, {"red", 1, time.Second, 1}} {
		m, sizes := computingModel(), map[string]int64{"red": megabyte, "blue": megabyte}
		m.SetWeight("red", c.weight)
		m.offerAs(Offer{Tenant: "red", Sandbox: true}, 31, 0)
		m.pass(c.build, sizes)
		m.queue[0].ticket.Holds(1500*megabyte, true)
		m.endOldest()
		m.offerAs(Offer{Tenant: c.next, Sandbox: true}, c.runs, 0)
		if m.pass(2*time.Second, sizes); len(m.queue) != 30+c.runs {
			t.Errorf("%+v: %d started", c, len(m.queue)-30)
		}
	}
}
