package replica

import "cmp"

// A budget is how many bytes each cache and buffer may hold.
type budget struct {
	// working is divided among the things that only need to be large enough for the pace of commits.
	working int64
	// These describe what is stored, so they grow with the machine.
	names, blocks, filters int64
}

// budgetFor leaves most of a machine's memory to cache bodies. Nothing is taken until it is used.
func budgetFor(options Options) budget {
	const least, most = 64 << 20, 1 << 30
	machine := options.MachineBytes
	working := cmp.Or(options.MemoryBytes, min(max(cmp.Or(machine/4, most), least), most))
	return budget{working: working, names: max(working/2, machine/16), blocks: max(working/4, machine/32), filters: max(working/8, machine/32)}
}
