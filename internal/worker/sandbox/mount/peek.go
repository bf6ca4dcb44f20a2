package mount

import "time"

// wordsPatience is long, since a program whose words are unknown is excused nothing.
const wordsPatience = 5 * time.Second

// peek looks into a program's memory, which another of its threads may hold while it waits for the mount.
func peek[T any](look func(thread uint32) T, thread uint32, patience time.Duration) (seen T, answered bool) {
	peeked := make(chan T, 1)
	go func() { peeked <- look(thread) }()
	timer := time.NewTimer(patience)
	defer timer.Stop()
	select {
	case seen = <-peeked:
		return seen, true
	case <-timer.C:
		return seen, false
	}
}

func (m *Mount) wordsOf(pid uint32) []string {
	words, _ := peek(m.device.options.Words, pid, wordsPatience)
	return words
}
