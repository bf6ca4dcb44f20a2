package agentserver

import (
	"bufio"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// Replies that must be heard
//
// A call whose caller has gone takes nothing away. Some replies are the only word of what their call did: one that has
// a message, or one that tells of a repair. Writing such a reply proves nothing, since the caller may close its socket
// with the reply still in it. The kernel knows whether it was read, so the call is at stake until then, and is undone
// if it was not. Stakes are settled before each later call, and before the branch is sealed.

// useSocket passes on a connection's descriptor, if it has one.
func useSocket(connection io.Writer, use func(fd int)) {
	if socket, ok := connection.(interface{ Use(func(fd int)) bool }); ok {
		socket.Use(use)
	}
}

// A stake is a call that is undone unless its reply is read.
type stake struct {
	connection io.Writer
	undo       func()
	written    atomic.Bool
	// followed says that a later reply has been written too. The kernel does not tell which of them is unread.
	followed atomic.Bool

	mu            sync.Mutex
	decided, lost bool
	// overtaken says that the connection's server is at work on a later request, and so cannot be waited for.
	overtaken bool
}

// putAtStake needs s.settling.
func (s *Server) putAtStake(connection io.Writer, undo func()) *stake {
	k := &stake{connection: connection, undo: undo}
	s.Branch.SealUnder(s.hold)
	s.stakes = append(s.stakes, k)
	return k
}

// unread reports whether some of the reply waits in the socket or was thrown away with it, and whether the caller has gone.
func (k *stake) unread() (unread, gone bool) {
	useSocket(k.connection, func(fd int) {
		// In this order, since closing flags the error before it empties the queue.
		queued, _ := unix.IoctlGetInt(fd, unix.SIOCOUTQ) // every socket has that
		polled := []unix.PollFd{{Fd: int32(fd)}}
		for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
			_, err = unix.Poll(polled, 0)
		}
		unread, gone = queued > 0 || polled[0].Revents&unix.POLLERR != 0, polled[0].Revents&unix.POLLHUP != 0
	})
	return unread, gone
}

// await follows a connection's written replies, until the next request comes or the connection ends, which is an error.
// It reports whether any was unread then.
func await(stakes []*stake, requests *bufio.Reader) (lost bool, err error) {
	k := stakes[len(stakes)-1]
	k.written.Store(true)
	overtake := func(busy bool) {
		for _, k := range stakes {
			k.mu.Lock()
			k.overtaken = busy
			k.mu.Unlock()
		}
	}
	overtake(false)
	if _, err = requests.Peek(1); err == nil {
		lost, _ = k.unread()
		overtake(lost)
	} else if lost = errors.Is(err, unix.ECONNRESET); !lost { // a caller that has only finished writing may yet read
		for pause := range sleep.Polls(limits.MaxTimeout) {
			_, ended := k.connection.Write(nil)
			if lost, _ = k.unread(); !lost || ended != nil {
				break
			}
			time.Sleep(pause)
		}
	}
	return lost, err
}

// stillUnread returns a connection's stakes, unless all their replies have been read by now.
func stillUnread(stakes []*stake) []*stake {
	if len(stakes) == 0 {
		return nil
	} else if unread, _ := stakes[0].unread(); unread {
		return stakes
	}
	for _, k := range stakes {
		k.decide(false)
	}
	return nil
}

func (k *stake) decide(lost bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.decided, k.lost = true, lost
}

// fate says what became of the reply, if that is known. With final, one that has not been read by now is lost.
func (k *stake) fate(final bool) (lost, known bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for !k.decided {
		written := k.written.Load()
		// Once the caller has gone, only the connection's own server can tell, since its read takes the error.
		if unread, gone := k.unread(); !gone && (!final || unread || written) || k.overtaken {
			return final && unread, final
		}
		k.mu.Unlock()
		time.Sleep(time.Millisecond)
		k.mu.Lock()
	}
	return k.lost, true
}

// settle undoes the calls that are known not to have been heard.
func (s *Server) settle() {
	s.settling.Lock()
	defer s.settling.Unlock()
	s.settleLocked(false)
}

// hold settles every stake, and lets no other be made until release.
func (s *Server) hold() (release func()) {
	s.settling.Lock()
	s.settleLocked(true)
	return s.settling.Unlock
}

func (s *Server) settleLocked(final bool) {
	s.settleExit()
	for i, k := range slices.Backward(s.stakes) {
		lost, known := k.fate(final)
		if lost && k.followed.Load() {
			s.Branch.MayNotHaveHeard()
		} else if lost {
			k.undo()
		}
		if known {
			s.stakes = slices.Delete(s.stakes, i, i+1)
		}
	}
}
