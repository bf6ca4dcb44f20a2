//go:build !linux || race

package goruntime

import "net"

// HidesCalls says whether this build may hide reads and writes from Go.
const HidesCalls = false

// Socket returns conn. The race detector must see reads and writes, to know that a reply comes after its request.
func Socket(conn net.Conn) net.Conn { return conn }
