package reservation

import (
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A Level says how much an attempt holds.
type Level uint8

const (
	// Optimistic attempts hold nothing.
	Optimistic Level = iota
	// Writes holds what earlier attempts changed, so that rivals for a key take turns. Reads may still go stale.
	Writes
	// All holds all that earlier attempts touched, and each new key before it is served.
	All
	// Token is All with the cluster's one token, whose holder cannot lose.
	Token
)

// A Policy says when attempts reserve. Every policy keeps the bound on aborts.
type Policy struct {
	// ReserveAfter is how many aborts make a run hold all that it touches.
	ReserveAfter uint32
	// Turns makes a run hold what it changes, once it has lost a key that it changes.
	Turns bool

	// Protect lets an attempt that has run for long hold its reads. See Budget.
	Protect bool
}

// DefaultPolicy returns the policy that a cluster uses.
func DefaultPolicy() Policy {
	return Policy{ReserveAfter: 4, Turns: true, Protect: true}
}

// Decide returns the level of a run's next attempt.
func (p Policy) Decide(aborts uint32, kind Kind, footprint *pb.Footprint) Level {
	switch {
	case aborts >= limits.Attempts-1:
		return Token
	case aborts >= p.ReserveAfter && kind == Refreshing && lostAWrite(footprint):
		return Writes
	case aborts >= p.ReserveAfter, kind == Broad, kind == Stepwise:
		return All
	case p.Turns && lostAWrite(footprint):
		return Writes
	}
	return Optimistic
}

// LastChance reports whether a run reserves if its attempt loses.
func (p Policy) LastChance(aborts uint32) bool { return aborts+1 >= p.ReserveAfter }

func lostAWrite(footprint *pb.Footprint) bool {
	lost := sorted(footprint.GetLost())
	return slices.ContainsFunc(footprint.GetWrites(), func(key keys.Key) bool { return has(lost, key) })
}

// Plan returns what an attempt asks for. Each list is sorted, and no key is in two.
func Plan(level Level, footprint *pb.Footprint) Request {
	var request Request
	if level == Optimistic {
		return request
	}
	read, written, late := sorted(footprint.GetReads()), sorted(footprint.GetWrites()), sorted(footprint.GetLate())
	for _, key := range written {
		if has(late, key) {
			request.Later = append(request.Later, key)
		} else {
			request.Exclusive = append(request.Exclusive, key)
		}
	}
	if request.Firm = level >= All; request.Firm {
		request.Shared = slices.DeleteFunc(read, func(key keys.Key) bool { return has(written, key) })
	}
	return request
}

func sorted(list []keys.Key) []keys.Key {
	list = slices.Clone(list)
	slices.Sort(list)
	return slices.Compact(list)
}

func has(sorted []keys.Key, key keys.Key) bool {
	_, found := slices.BinarySearch(sorted, key)
	return found
}
