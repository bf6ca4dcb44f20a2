package sandbox

import (
	"context"
	"errors"
)

// runRestarting is run for a command whose program may have to outlive a lack of memory: see Command.Restart.
func (s *sandbox) runRestarting(ctx context.Context, command *Command) (Result, error) {
	for {
		result, err := s.run(ctx, command)
		lostToMemory := err == nil && result.OutOfMemory && !result.Evicted && result.ExitCode == killed.ExitCode
		if !lostToMemory || command.Restart == nil || result.ScratchFull != nil || ctx.Err() != nil {
			return result, err
		}
		if !s.readyToRestart() || !command.Restart() {
			return result, nil
		}
	}
}

// readyToRestart is clean, except that it keeps the scratch space as it is.
func (s *sandbox) readyToRestart() bool {
	if !s.alive() {
		return false
	}
	var err error
	if s.device != nil {
		err = s.device.Sweep()
	}
	for _, socket := range s.sockets {
		err = errors.Join(err, socket.dropQueued())
	}
	return err == nil
}
