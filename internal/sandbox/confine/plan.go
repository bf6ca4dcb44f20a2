package confine

import (
	"reflect"

	"golang.org/x/sys/unix"
)

// A step is one system call, with its arguments as the kernel takes them.
type step struct {
	number    uintptr
	arguments [6]uintptr
	// failure is the text to report if it fails.
	failure string
}

// A plan is a list of system calls that the launcher writes and init makes. A forked process has its parent's
// memory at the same addresses, so arguments may point to anything that the plan keeps alive.
type plan struct {
	steps []step
	kept  []any
	// password is what the seccomp filter asks of the calls that only init may make.
	password uintptr
}

// add appends a call. Each argument is an integer, a pointer, or a string, which is passed as C has it.
func (p *plan) add(what string, number uintptr, arguments ...any) {
	s := step{number: number, arguments: [6]uintptr{5: p.password}, failure: what + ": " + errnoMark}
	for i, argument := range arguments {
		if text, ok := argument.(string); ok {
			argument = append([]byte(text), 0)
		}
		switch value := reflect.ValueOf(argument); {
		case value.CanInt():
			s.arguments[i] = uintptr(value.Int())
		case value.CanUint():
			s.arguments[i] = uintptr(value.Uint())
		default:
			p.kept, s.arguments[i] = append(p.kept, argument), value.Pointer()
		}
	}
	p.steps = append(p.steps, s)
}

// advise says what to do if the last step fails.
func (p *plan) advise(advice string) { p.steps[len(p.steps)-1].failure += ": " + advice }

func (p *plan) mount(m mounting) {
	p.add("mount "+m.target, unix.SYS_MOUNT, m.source, m.target, m.kind, m.flags, m.options)
}

func (p *plan) closeRange(first, last int) {
	p.add("close_range", unix.SYS_CLOSE_RANGE, first, last, 0)
}
