package admission

import "testing"

func TestOnlyTheSameCommandWaitsLongForItsLastRunsMemory(t *testing.T) {
	for command, want := range []int{0, 1} {
		m, sizes := computingModel(), map[string]int64{"sleeper": workerBytes * 3 / 10}
		m.SetFreeMemory(workerBytes)
		m.learn("varied", workerBytes*7/10)
		m.offerAs(Offer{Tenant: "sleeper", Sandbox: true}, 1, 0)
		m.fill(sizes)
		m.queue[0].ticket.Idle()
		m.offerAs(Offer{Tenant: "varied", Sandbox: true, Command: uint64(command)}, 1, 0)
		for range 2 * usualWait {
			m.Tick()
		}
		if started := m.started("varied"); started != want {
			t.Errorf("command %d: %d runs started", command, started)
		}
	}
}
