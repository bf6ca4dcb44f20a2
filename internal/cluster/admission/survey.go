package admission

// A survey keeps facts about all tenants during a pass that asks about each of them, and starts or ends nothing.
// Without it such a pass would cost the square of their number.
type survey struct {
	open      bool
	trialFits fact[bool]
	mostFreed fact[float64]
}

type fact[T any] struct {
	known bool
	value T
}

func (s *survey) begin() { *s = survey{open: true} }

func (s *survey) end() { s.open = false }

// recall finds a fact out once in a pass, and each time outside one.
func recall[T any](s *survey, f *fact[T], find func() T) T {
	if !s.open || !f.known {
		*f = fact[T]{true, find()}
	}
	return f.value
}
