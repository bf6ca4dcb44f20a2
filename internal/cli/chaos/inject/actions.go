package inject

import (
	"errors"
	"os"
	"syscall"
	"time"
)

// The actions that every bed can take.
var (
	Kill  = offline(func(*Injector, *Blow, string) error { return nil })
	Pause = Action{Inject: func(in *Injector, blow *Blow) (func() error, error) {
		signal := func(signal syscall.Signal) error {
			return atOnce(blow.Nodes, func(node string) error { return in.Signal(node, signal) })
		}
		return func() error { return signal(syscall.SIGCONT) }, signal(syscall.SIGSTOP)
	}}

	// CrashLoop kills the nodes several times, and each time but the last lets them run for a moment.
	CrashLoop = Action{Inject: func(in *Injector, blow *Blow) (func() error, error) {
		var err error
		for range 3 {
			err = errors.Join(err, in.KillAll(blow.Nodes), in.StartAll(blow.Nodes))
			time.Sleep(3 * time.Second)
		}
		return func() error { return in.StartAll(blow.Nodes) }, errors.Join(err, in.KillAll(blow.Nodes))
	}}

	// Preempt sends SIGTERM, and SIGKILL up to 2 s later, as a cloud does that takes a machine back.
	Preempt = Action{Inject: func(in *Injector, blow *Blow) (func() error, error) {
		err := atOnce(blow.Nodes, func(node string) error { return in.Signal(node, syscall.SIGTERM) })
		notice := time.Duration(blow.Random.IntN(2000)) * time.Millisecond
		blow.Detail = "with " + notice.String() + " of notice"
		time.Sleep(notice)
		return func() error { return in.StartAll(blow.Nodes) }, errors.Join(err, in.KillAll(blow.Nodes))
	}}

	// Isolate stops all traffic between the nodes and the others, Mute what they send, and Deafen what they are sent.
	Isolate = partition(true, true)
	Mute    = partition(true, false)
	Deafen  = partition(false, true)

	EmptyDisk = offline(func(in *Injector, _ *Blow, node string) error { return os.RemoveAll(in.DataDir(node)) })
	// Damage inverts a sector in each of three files, and Truncate cuts three short.
	// Wreck does either to each of up to three, or deletes it.
	Damage   = harming(false, invert)
	Truncate = harming(false, shorten)
	Wreck    = harming(true, invert, invert, shorten, remove)
)

// offline kills the nodes and changes each. Mending starts them again.
func offline(change func(in *Injector, blow *Blow, node string) error) Action {
	return Action{Inject: func(in *Injector, blow *Blow) (func() error, error) {
		err := in.KillAll(blow.Nodes)
		for _, node := range blow.Nodes {
			err = errors.Join(err, change(in, blow, node))
		}
		return func() error { return in.StartAll(blow.Nodes) }, err
	}}
}

// KillAll kills some nodes at once.
func (in *Injector) KillAll(nodes []string) error { return atOnce(nodes, in.Kill) }

// StartAll starts some nodes, in order.
func (in *Injector) StartAll(nodes []string) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, in.Start(node))
	}
	return err
}

func partition(outward, inward bool) Action {
	return Action{Inject: func(in *Injector, blow *Blow) (func() error, error) {
		var mends []func()
		if outward {
			mends = append(mends, in.Cut(blow.Nodes, in.Others(blow.Nodes)))
		}
		if inward {
			mends = append(mends, in.Cut(in.Others(blow.Nodes), blow.Nodes))
		}
		return func() error {
			for _, mend := range mends {
				mend()
			}
			return nil
		}, nil
	}}
}

func harming(upTo bool, ways ...harm) Action {
	return offline(func(in *Injector, blow *Blow, node string) (err error) {
		in.MayExit(node)
		blow.Detail, err = harmFiles(in.DataDir(node), blow.Random, upTo, ways)
		return err
	})
}
