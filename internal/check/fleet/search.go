package main

import (
	"time"

	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/leaderclient"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// The fleet leaves a leader as package leaderclient does, with the same timers. A killed one may keep its connections
// for a second, while its memory is freed.

func (f *fleet) client(gateway int, sequencer int32) *rpc.Client {
	return f.pools[gateway].To(f.settings.Sequencers[sequencer].Address)
}

func (f *fleet) watchLeader() {
	for sleep.For(f.ctx, sleep.ToBeat(rpc.SilenceLimit/3)) {
		if f.client(0, f.leader.Load()).Silence() >= leaderclient.SearchAfter {
			f.hold(0, func() {})
		}
	}
}

// hold keeps a call until some sequencer has answered as the leader.
func (f *fleet) hold(gateway int, resend func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.held == nil {
		f.held = map[int][]func(){}
		go f.replaceLeader()
	}
	f.held[gateway] = append(f.held[gateway], resend)
}

func (f *fleet) replaceLeader() {
	next, found := f.findLeader()
	if !found {
		return
	}
	former := f.leader.Swap(next)
	f.mutex.Lock()
	held := f.held
	f.held = nil
	f.mutex.Unlock()
	for gateway := range f.gateways {
		go func() {
			if former != next {
				f.client(gateway, former).Reset()
			}
			for _, resend := range held[gateway] {
				resend()
			}
		}()
	}
}

// findLeader reports false once the trial has ended.
func (f *fleet) findLeader() (leader int32, found bool) {
	getHead, answers := &pb.Request{Call: &pb.Request_GetHead{GetHead: &pb.GetHead{}}}, make(chan int32, 1)
	for f.ctx.Err() == nil {
		for number := range int32(len(f.settings.Sequencers)) {
			leaderclient.Sequence.Go(f.client(0, number), getHead, func(response *pb.Response, err error) {
				if err == nil && response.Status != pb.Response_NOT_LEADER {
					select {
					case answers <- number:
					default:
					}
				}
			})
		}
		select {
		case leader = <-answers:
			return leader, true
		case <-time.After(retryDelay):
		}
	}
	return 0, false
}
