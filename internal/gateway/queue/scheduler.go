package queue

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/gateway/queue/follow"
	"github.com/branchyard/branchyard/internal/gateway/queue/schedule"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A scheduler runs one tenant's queue. When it cannot be sure of what is stored, it stops, and another is loaded.
type scheduler struct {
	*Service
	tenant    string
	number    uint64 // among those that the service has made
	ctx       context.Context
	stop      context.CancelFunc
	writer    *writer
	loaded    chan struct{}
	lastCheck lastCheck
	claims    claims
	// ownLarge keeps the tenant to one of the gateway's large jobs.
	ownLarge lock
	// Each of these asks a loop to do its work soon.
	tickWanted, saveWanted, verifyWanted chan struct{}

	mutex sync.Mutex
	// open has those of single runs first, oldest first.
	open      []*campaign
	editing   map[string]*editLock
	additions []*addition
	addedAt   time.Time // when some were last taken to be stored
	followers follow.Book
	caughtUp  bool // it knows every run that is live, so it may start more
	reserved  int  // of the quota, for runs that are being stored
	dispatcher
}

// A campaign is one that a scheduler has in memory. The scheduler's mutex guards it.
type campaign struct {
	*schedule.Campaign
	place Place
	// frozen is set while it is ahead of what is stored, and so may hand out nothing.
	frozen bool
	// halts counts the calls during which it starts nothing.
	halts int
	// lastSent is that of the newest flight.
	lastSent chan struct{}
	// ctx ends when it is cancelled, and is then replaced.
	ctx    context.Context
	cancel context.CancelFunc
	// watchers are closed when the run with their number ends, and done when the campaign may be.
	watchers map[int32]chan struct{}
	done     chan struct{}
}

func newScheduler(s *Service, tenant string) *scheduler {
	t := &scheduler{
		Service:      s,
		tenant:       tenant,
		writer:       newWriter(s.runtime, s.cluster, tenant),
		loaded:       make(chan struct{}),
		lastCheck:    lastCheck{lock: newLock(s.runtime, 1)},
		editing:      map[string]*editLock{},
		number:       s.made,
		tickWanted:   make(chan struct{}, 1),
		saveWanted:   make(chan struct{}, 1),
		verifyWanted: make(chan struct{}, 1),
	}
	t.ownLarge, t.waiting = newLock(s.runtime, 1), map[*flight]struct{}{}
	t.ctx, t.stop = context.WithCancel(s.ctx)
	return t
}

func (t *scheduler) newCampaign(header *pb.CampaignHeader) *campaign {
	c := &campaign{Campaign: schedule.New(header), place: placeOf(header), watchers: map[int32]chan struct{}{}}
	c.ctx, c.cancel = context.WithCancel(t.ctx)
	return c
}

func signal(wanted chan struct{}) {
	select {
	case wanted <- struct{}{}:
	default:
	}
}

// serve returns once the scheduler has stopped.
func (t *scheduler) serve() {
	defer t.stop()
	scans, err := t.load()
	if err != nil {
		return
	}
	close(t.loaded)
	t.runtime.Go(t.keepTicking)
	t.runtime.Go(t.keepSaving)
	if t.finishScans(scans) != nil {
		return
	}
	for t.runtime.Receive(t.ctx, t.verifyWanted) {
		_, _ = t.checkCurrent(t.ctx) // it stops the scheduler if it must
	}
}

// enlist has a campaign's runs handed out, if they are not yet.
func (t *scheduler) enlist(c *campaign) {
	if at, found := t.search(c.Name()); !found {
		t.open = slices.Insert(t.open, at, c)
	}
	signal(t.tickWanted)
}

// search relies on singlesPrefix sorting before any name that a user can choose.
func (t *scheduler) search(name string) (int, bool) {
	return slices.BinarySearchFunc(
		t.open,
		name,
		func(c *campaign, name string) int { return strings.Compare(c.Name(), name) },
	)
}

func (t *scheduler) openCampaign(name string) *campaign {
	if at, found := t.search(name); found {
		return t.open[at]
	}
	return nil
}

// An editLock is held from planning a change to a campaign until that is stored. All single runs share one.
type editLock struct {
	lock
	users int
}

func (t *scheduler) edit(ctx context.Context, name string) (release func(), err error) {
	if isSingles(name) {
		name = singlesPrefix
	}
	t.mutex.Lock()
	l := t.editing[name]
	if l == nil {
		l = &editLock{lock: newLock(t.runtime, 1)}
		t.editing[name] = l
	}
	l.users++
	t.mutex.Unlock()
	leave := func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if l.users--; l.users == 0 {
			delete(t.editing, name)
		}
	}
	if err := l.acquire(ctx); err != nil {
		leave()
		return nil, err
	}
	return func() {
		l.release()
		leave()
	}, nil
}

// doneHeader returns the header of a campaign that is not open, or nil if there is none.
func (t *scheduler) doneHeader(ctx context.Context, name string) (*pb.CampaignHeader, error) {
	entries, err := getNewest(ctx, t.cluster, t.tenant, Place{t.tenant, name}.doneKey())
	if err != nil || entries[0].Kind == pb.Entry_MISSING {
		return nil, err
	}
	header := &pb.CampaignHeader{}
	return header, decode(entries[0], header)
}

// fetch returns a campaign, open or not, or nil if there is none. The caller has its editLock.
func (t *scheduler) fetch(ctx context.Context, name string) (*campaign, error) {
	t.mutex.Lock()
	c := t.openCampaign(name)
	t.mutex.Unlock()
	if c != nil {
		return c, nil
	}
	header, err := t.doneHeader(ctx, name)
	if header == nil || err != nil {
		return nil, err
	}
	if header.Status.Total > largeCampaign {
		release, err := t.beginLarge(ctx)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	return t.read(ctx, header)
}

// beginLarge waits for a turn to use much memory.
func (t *scheduler) beginLarge(ctx context.Context) (release func(), err error) {
	if err := t.ownLarge.acquire(ctx); err != nil {
		return nil, err
	}
	if err := t.large.acquire(ctx); err != nil {
		t.ownLarge.release()
		return nil, err
	}
	return func() {
		t.large.release()
		t.ownLarge.release()
	}, nil
}

// dropUnlisted frees a campaign that was fetched or made, unless it is open.
func (t *scheduler) dropUnlisted(c *campaign) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.openCampaign(c.Name()) != c {
		c.cancel()
	}
}
