//go:build race

package sim

// The race detector makes a simulation ten times slower, and one thread gives it little to find.
const defaultSeeds = 10
