package lifecycle

import "errors"

// errOutgrown ends a tentative attempt, as an interruption does: see package admission.
var errOutgrown = errors.New("the run needs more memory than its worker has free, so it starts again when there is room")

// room returns the bytes to which the session's programs are confined, or zero.
func (s *session) room() uint64 {
	if s.host.Admission == nil || !s.interruptible() {
		return 0
	}
	return s.host.Admission.Room()
}

// outgrown returns the end of a session whose program did not fit in its room.
func (s *session) outgrown() error {
	if !s.interruptible() { // it has just been given reservations
		return errEvicted
	}
	s.host.Admission.Outgrew()
	return errOutgrown
}
