package replica

import "testing"

func TestCachesFollowTheMachine(t *testing.T) {
	const MiB, GiB = 1 << 20, 1 << 30
	for machine, want := range map[int64]budget{
		GiB:       {working: 256 * MiB, names: 128 * MiB, blocks: 64 * MiB, filters: 32 * MiB},
		4 * GiB:   {working: GiB, names: 512 * MiB, blocks: 256 * MiB, filters: 128 * MiB},
		128 * GiB: {working: GiB, names: 8 * GiB, blocks: 4 * GiB, filters: 4 * GiB},
	} {
		if got := budgetFor(Options{MachineBytes: machine}); got != want {
			t.Errorf("with %d bytes it is %+v", machine, got)
		}
	}
}
