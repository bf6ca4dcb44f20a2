package lifecycle_test

import (
	"math/rand/v2"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A process is a program of the toyCluster. If it is an open branch's, it is that branch's caller too, and follows it
// from worker to worker: its Command is always that of the worker which has the branch.
type process struct {
	*lifecycle.Command
	cluster *toyCluster
	// moves decides when the branch moves. With nil it never does.
	moves *rand.Rand
	// stopped says that its sandbox would be gone by now.
	stopped bool
	// exits end the supervisors that moves have started, and return once their workers are done.
	exits []func(code int, err error)
}

// supervise runs work as a command's program.
func (c *toyCluster) supervise(command *lifecycle.Command, moves *rand.Rand, work func(*process) (int, error)) (int, error) {
	p := &process{Command: command, cluster: c, moves: moves}
	code, err := work(p)
	for _, exit := range slices.Backward(p.exits) {
		exit(code, err)
		code, err = 1, nil
	}
	return code, err
}

func (p *process) wantsMove() bool {
	return p.Open != nil && !p.stopped && p.moves != nil && p.moves.IntN(3) == 0
}

func (p *process) mayMove() {
	if p.wantsMove() {
		p.move()
	}
}

func (p *process) move() {
	arrived, exited, done := make(chan *lifecycle.Command), make(chan struct{}), make(chan struct{})
	var code int
	var failure error
	p.cluster.arrive = func(command *lifecycle.Command) (int, error) {
		if command.Open.TakeOver() == nil {
			return 1, nil
		}
		arrived <- command
		<-exited
		return code, failure
	}
	p.Open.SetSandbox(emptySandbox{})
	send := func(request *pb.Execute, parcel *lifecycle.Parcel) error {
		go func() {
			defer close(done)
			p.cluster.carry(request.CloneVT(), parcel)
		}()
		select {
		case p.Command = <-arrived:
		case <-done:
		}
		return nil
	}
	if err := p.Open.Move(nil, "", send); err != nil {
		p.cluster.t.Errorf("the branch did not move: %v", err)
		return
	}
	p.exits = append(p.exits, func(c int, err error) {
		code, failure = c, err
		close(exited)
		<-done
	})
}

// commit may have the branch move while it waits for the leader, and then asks again.
func (p *process) commit(message string) *api.BranchConflict {
	asked := p.Open
	if p.wantsMove() {
		p.cluster.beforeSubmit = func() { asked.WhileCommitWaits(p.move) }
	}
	conflict := asked.Commit(message, false)
	if p.cluster.beforeSubmit = nil; p.Open != asked {
		return p.commit(message)
	}
	p.hear(conflict)
	return conflict
}

func (p *process) hear(conflict *api.BranchConflict) {
	if conflict != nil {
		p.mayMove()
		p.Open.Heard(conflict)
	}
}

type emptySandbox struct{}

func (emptySandbox) Pause() error                        { return nil }
func (emptySandbox) Kill() error                         { return nil }
func (emptySandbox) Pack(bool) (lifecycle.Pieces, error) { return lifecycle.PiecesOf(nil), nil }
