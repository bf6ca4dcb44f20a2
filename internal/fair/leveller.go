package fair

import (
	"math"
	"slices"
	"time"
)

// Levelling
//
// A fair queue starts runs evenly, but runs last for seconds and no two alike, so they end in clumps. A tenant
// that is due 40 commits in ten seconds gets 25 in some windows. The Leveller takes that scatter out. Each
// commit by a backlogged tenant puts every backlogged tenant, by weight, a little in arrears, and a tenant's own
// commits pay its arrears off. While anybody is behind by more than a tolerance, the others' commits wait. So over
// any span a backlogged tenant lands nine tenths of its share, less the tolerance. That grows with the share: one of
// several hundred commits scatters too little to need levelling, and so a large cluster is hardly ever held.
//
// Only a tenant whose runs have lately had to wait is ever held. A held commit goes stale, so it waits no longer
// than its tenant's runs usually last. That cannot make up for a tenant whose runs cost more, or fail, and once
// such a tenant has fallen well behind, or most of its attempts are aborted, nobody waits for it until it catches up.

const (
	// A tenant is backlogged while its runs wait this long to start, and for backlogMemory after the last one.
	backlogWait   = 200 * time.Millisecond
	backlogMemory = 10 * time.Second
	// Commits are held only while backlogged tenants' runs wait this long on average, which a few slow workers cannot cause.
	saturatedWait = 600 * time.Millisecond

	owedPart = 0.9
	// A tenant is behind once its arrears reach this part of its commits in a window, and this many of its usual commits.
	toleratedPart, fewestBehind = 0.06, 2
	window                      = 10 * time.Second
	// Arrears, in multiples of that tolerance.
	outOfReach, mostArrears = 4, 12
	// A tenant is out of reach at once if this part of its last few attempts were aborted.
	hopeless = 0.6

	// Held commits land at most this many times as fast as new ones come, or they would overrun a later window.
	catchUp, mostAllowance = 1.25, 4

	// Runs shorter than shortestHold end in about the order in which they started.
	shortestHold, longestHold = 200 * time.Millisecond, 5 * time.Second
)

// A Leveller evens out the commits of backlogged tenants. Times are since any fixed moment.
// The zero value is ready to use. It is not safe for concurrent use.
type Leveller[T any] struct {
	accounts map[string]*account[T]
	// active has the tenants that are backlogged or have commits held, in a fixed order.
	active []*account[T]
	// wait is the usual wait of backlogged tenants' runs. Nothing is held once it is short again.
	wait time.Duration
	// until is when the last backlog ends.
	until time.Duration
	held  int // commits
}

type account[T any] struct {
	weight       float64
	wait, length time.Duration // its runs' usual wait to start, and length
	cost         float64       // of its usual commit
	until        time.Duration // when it stops being backlogged
	recent       float64       // its commits in about the window before landed
	landed       time.Duration
	arrears      float64
	aborted      float64 // the part of its recent attempts
	held         []hold[T]
	allowance    float64 // held commits that may land while it is not in arrears
	active       bool
}

type hold[T any] struct {
	item T
	due  time.Duration
}

func (a *account[T]) backlogged(now time.Duration) bool { return now < a.until }
func (a *account[T]) behind() bool                      { return a.arrears >= a.tolerance() }

// tolerance is how far a tenant may fall into arrears before others wait for it.
func (a *account[T]) tolerance() float64 { return a.cost * max(fewestBehind, toleratedPart*a.recent) }

// yields reports whether the tenant's commits wait for those that are behind.
func (a *account[T]) yields(now time.Duration) bool {
	return a.backlogged(now) && !a.behind()
}

func (l *Leveller[T]) account(tenant string) *account[T] {
	a := l.accounts[tenant]
	if a == nil {
		if l.accounts == nil {
			l.accounts = map[string]*account[T]{}
		}
		a = &account[T]{cost: 1}
		l.accounts[tenant] = a
	}
	return a
}

// Started says that a tenant's run has started, after waiting for its turn.
func (l *Leveller[T]) Started(now time.Duration, tenant string, weight uint32, waited time.Duration) {
	if l.until > 0 && now >= l.until {
		l.forget()
	}
	a := l.account(tenant)
	a.weight = float64(max(weight, 1))
	// Long waits are clipped, so that one slow start makes no backlog, and a few prompt ones stop renewing it.
	// Each mean spans half a second of starts or more, or in a large cluster one slow worker's burst would fill it.
	perSecond := time.Duration(a.recent / window.Seconds())
	if a.backlogged(now) {
		l.wait += (min(waited, 2*saturatedWait) - l.wait) / max(16, perSecond*time.Duration(len(l.active))/2)
	}
	if a.wait += (min(waited, 3*backlogWait) - a.wait) / max(4, perSecond); a.wait < backlogWait {
		return
	}
	a.until, l.until = now+backlogMemory, now+backlogMemory
	if !a.active {
		a.active, a.arrears, l.active = true, 0, append(l.active, a)
	}
}

// forget drops the waits of an overload that is over, which no prompt starts may have followed.
func (l *Leveller[T]) forget() {
	l.wait, l.until = 0, 0
	for _, a := range l.accounts {
		a.wait = 0
	}
}

// Hold takes a commit whose run lasted for length, and reports whether it must wait until Next returns it.
func (l *Leveller[T]) Hold(now time.Duration, tenant string, length time.Duration, item T) bool {
	a := l.account(tenant)
	if length = min(length, 2*longestHold); a.length == 0 {
		a.length = length
	}
	a.length += (length - a.length) / 16
	a.allowance = min(a.allowance+catchUp, mostAllowance)
	if !a.yields(now) || a.length < shortestHold || !l.Saturated(now) || len(a.held) == 0 && !l.blocked(now) {
		return false
	}
	l.held++
	a.held = append(a.held, hold[T]{item, now + min(a.length, longestHold)})
	return true
}

// Saturated reports whether some tenants have a backlog, and their runs wait long to start.
func (l *Leveller[T]) Saturated(now time.Duration) bool {
	return now < l.until && l.wait >= saturatedWait
}

func (l *Leveller[T]) blocked(now time.Duration) bool {
	return slices.ContainsFunc(l.active, func(a *account[T]) bool {
		return a.backlogged(now) && a.behind() && a.arrears < outOfReach*a.tolerance()
	})
}

// Ready reports whether Next has something to return.
func (l *Leveller[T]) Ready(now time.Duration) bool { return l.next(now) != nil }

// Next removes a held commit that may land now. If it does land, call Landed before the next call.
func (l *Leveller[T]) Next(now time.Duration) (item T, ok bool) {
	a := l.next(now)
	if a == nil {
		return item, false
	}
	item, l.held = a.held[0].item, l.held-1
	a.held[0], a.held = hold[T]{}, a.held[1:]
	a.allowance = max(a.allowance-1, 0)
	return item, true
}

func (l *Leveller[T]) next(now time.Duration) (neediest *account[T]) {
	if l.held == 0 {
		return nil
	}
	for _, a := range l.active {
		switch {
		case len(a.held) == 0:
		case a.held[0].due <= now || !a.yields(now) || !l.Saturated(now):
			return a
		case a.allowance < 1 && a.arrears < a.cost/2:
		case neediest == nil || a.arrears > neediest.arrears:
			neediest = a
		}
	}
	if neediest == nil || l.blocked(now) {
		return nil
	}
	return neediest
}

// Aborted says that an attempt has lost a conflict.
func (l *Leveller[T]) Aborted(tenant string) {
	a := l.account(tenant)
	if a.aborted += (1 - a.aborted) / 16; a.aborted > hopeless && a.behind() {
		a.arrears = mostArrears * a.tolerance()
	}
}

// Landed says that a commit of this cost has landed, whether or not it was held.
func (l *Leveller[T]) Landed(now time.Duration, tenant string, cost uint32) {
	lander := l.account(tenant)
	lander.recent, lander.landed = lander.recent*math.Exp(-float64(now-lander.landed)/float64(window))+1, now
	lander.aborted -= lander.aborted / 16
	if !lander.active {
		return
	}
	var weights float64
	l.active = slices.DeleteFunc(l.active, func(a *account[T]) bool {
		if a.backlogged(now) {
			weights += a.weight
		}
		a.active = a.backlogged(now) || len(a.held) > 0
		return !a.active
	})
	if !lander.backlogged(now) {
		return
	}
	for _, a := range l.active {
		a.arrears = min(a.arrears+owedPart*float64(cost)*a.weight/weights, mostArrears*a.tolerance())
	}
	lander.arrears = max(lander.arrears-float64(cost), 0)
	lander.cost += (float64(cost) - lander.cost) / 16
}
