//go:build race

package hugeheap

// raceDetector touches memory of its own for every block that is allocated.
const raceDetector = true
