package batching

import (
	"context"
	"os"
	"sync"
	"time"
)

var beatPeriod, _ = time.ParseDuration(os.Getenv("BEAT"))

// busyBeat is how many jobs must come in one window for a wait to be worth its own wake-up: 200 a second.
const busyBeat = 4

// A beat releases the calls that wait for it together, at each multiple of beatPeriod on the wall clock.
// Nodes whose clocks agree therefore reach a server together too.
type beat struct {
	mutex sync.Mutex
	jobs  rate
	next  chan struct{} // nil while nobody waits
}

var processBeat beat

type budgetKey struct{}

// WithSlack returns a context in which AwaitBeat may spend a job's slack.
func WithSlack(ctx context.Context, budget *SlackBudget) context.Context {
	return context.WithValue(ctx, budgetKey{}, budget)
}

// AwaitBeat defers a call until the process's next beat, if its job can afford that and other jobs are likely to join it.
func AwaitBeat(ctx context.Context) {
	budget, _ := ctx.Value(budgetKey{}).(*SlackBudget)
	if budget == nil || beatPeriod == 0 {
		return
	}
	if next := processBeat.join(time.Now(), budget); next != nil {
		<-next
	}
}

// join returns what to wait for, or nil.
func (b *beat) join(now time.Time, budget *SlackBudget) <-chan struct{} {
	wait := beatPeriod - time.Duration(now.UnixNano())%beatPeriod
	b.mutex.Lock()
	defer b.mutex.Unlock()
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	budget.earn(now)
	if budget.saved < beatPeriod {
		return nil
	}
	// A job counts once in a window, so that its own calls never make it wait.
	age, newcomers := now.Sub(origin), 0
	if budget.countedIn != age/window {
		budget.countedIn, newcomers = age/window, 1
	}
	if b.jobs.add(age, newcomers) < busyBeat {
		return nil
	}
	budget.saved -= wait
	if b.next == nil {
		b.next = make(chan struct{})
		time.AfterFunc(wait, b.release)
	}
	return b.next
}

func (b *beat) release() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	close(b.next)
	b.next = nil
}
