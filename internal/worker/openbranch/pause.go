package openbranch

import (
	"sync"

	"github.com/branchyard/branchyard/internal/worker/sandbox"
	"github.com/branchyard/branchyard/internal/worker/sandbox/freeze"
)

// A snapshot's pause stops the supervisor too, which a commit or a move may need. So they take turns, by Branch.still.
type pauseInTurn struct {
	still  *sync.Mutex
	server sandbox.Pausing
	pauser freeze.Pauser
}

func (p *pauseInTurn) SetPauser(pauser freeze.Pauser) {
	p.pauser = pauser
	p.server.SetPauser(p)
}

func (p *pauseInTurn) PauseAllBut(pid int) (func(), error) {
	p.still.Lock()
	resume, err := p.pauser.PauseAllBut(pid)
	if err != nil {
		p.still.Unlock()
		return nil, err
	}
	return func() {
		resume()
		p.still.Unlock()
	}, nil
}
