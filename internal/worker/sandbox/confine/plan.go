package confine

import (
	"reflect"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A step is one system call, with its arguments as the kernel takes them.
type step struct {
	number    uintptr
	arguments [6]uintptr
	// failure is the text to report if it fails.
	failure string
	// expected is an error that is no failure.
	expected unix.Errno
}

// A plan is a list of system calls that the launcher writes and init makes.
type plan struct {
	arena *arena
	steps []step
	// password is what the seccomp filter asks of the calls that only init may make.
	password uintptr
}

// add appends a call. Each argument is an integer; a string, which is passed as C has it; or a pointer or slice, whose
// content is copied and must hold no pointers. Memory that init itself reads is passed by its address.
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
			size := int(value.Type().Elem().Size())
			if value.Kind() == reflect.Slice {
				size *= value.Len()
			}
			s.arguments[i] = address(&keep(p.arena, unsafe.Slice((*byte)(value.UnsafePointer()), size))[0])
		}
	}
	p.steps = append(p.steps, s)
}

// advise says what to do if the last step fails.
func (p *plan) advise(advice string) { p.steps[len(p.steps)-1].failure += ": " + advice }

// expect lets the last step end with an error.
func (p *plan) expect(errno unix.Errno) { p.steps[len(p.steps)-1].expected = errno }

func (p *plan) mount(m mounting) {
	p.add("mount "+m.target, unix.SYS_MOUNT, m.source, m.target, m.kind, m.flags, m.options)
}

func (p *plan) closeRange(first, last int) {
	p.add("close_range", unix.SYS_CLOSE_RANGE, first, last, 0)
}

// renumber moves the descriptor that was just opened to a number where it stays.
func (p *plan) renumber(from, to int) {
	p.add("dup3", unix.SYS_DUP3, from, to, unix.O_CLOEXEC)
	p.closeRange(0, from)
}

// finish moves the steps into the arena.
func (p *plan) finish() []step {
	for i := range p.steps {
		text := keep(p.arena, []byte(p.steps[i].failure))
		p.steps[i].failure = unsafe.String(&text[0], len(text))
	}
	return keep(p.arena, p.steps)
}
