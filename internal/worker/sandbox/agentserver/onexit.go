package agentserver

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// onExitVerb acknowledges a refresh once its caller has exited 0. Whoever runs a hook discards the output of one that has not.
const onExitVerb = "acknowledge_on_exit"

// An exiting is a process whose acknowledgement waits for its exit.
type exiting struct {
	process *os.File // a pidfd
	serial  uint64
}

// acknowledgeOnExit follows only its latest caller, which was given whatever an earlier one had left pending.
func (s *Server) acknowledgeOnExit(arguments fields, connection io.Writer) fields {
	if len(arguments) != 1 {
		return failure(invalid(errors.New(onExitVerb + " takes a serial")))
	}
	serial, err := parseSerial(arguments[0])
	if err != nil {
		return failure(err)
	}
	process, err := peerOf(connection)
	if err != nil {
		return replyOf(nil, s.Branch.Acknowledge(serial))
	}
	s.settling.Lock()
	defer s.settling.Unlock()
	if s.exiting != nil {
		s.exiting.process.Close()
	}
	s.exiting = &exiting{process, serial}
	s.Branch.SealUnder(s.hold)
	go func() {
		raw, _ := process.SyscallConn() // fails only for a nil file
		// It fails if the exit has been settled already.
		_ = raw.Read(func(fd uintptr) bool {
			_, ended := exitOf(fd)
			return ended
		})
		s.settle()
	}()
	return replyOf(nil, nil)
}

// settleExit needs s.settling.
func (s *Server) settleExit() {
	if s.exiting == nil {
		return
	}
	var succeeded, ended bool
	raw, _ := s.exiting.process.SyscallConn()                           // fails only for a nil file
	_ = raw.Control(func(fd uintptr) { succeeded, ended = exitOf(fd) }) // it is open
	if succeeded {
		_ = s.Branch.Acknowledge(s.exiting.serial) // at worst it comes again
	}
	if ended {
		s.exiting.process.Close()
		s.exiting = nil
	}
}

// peerOf returns a pidfd of the process that made a connection. That takes Linux 6.5.
func peerOf(connection io.Writer) (*os.File, error) {
	process, err := -1, error(unix.ENOTSOCK)
	useSocket(connection, func(fd int) { process, err = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEERPIDFD) })
	if err != nil {
		return nil, err
	}
	_ = unix.SetNonblock(process, true) // it is open
	return os.NewFile(uintptr(process), "pidfd"), nil
}

// exitOf says how a process ended, once it has been reaped. Before 6.15 Linux does not say, and then any exit counts.
func exitOf(pidfd uintptr) (succeeded, ended bool) {
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	if unix.IoctlPidfdInfo(int(pidfd), &info) != nil {
		return true, true
	}
	ended = info.Mask&unix.PIDFD_INFO_EXIT != 0
	return ended && info.Exit_code == 0, ended
}
