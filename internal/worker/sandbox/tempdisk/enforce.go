package tempdisk

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
)

const (
	// A tenant may hold this many times what is still free on the disk. So a lone one gets two thirds of it.
	heldPerFree = 2
	// lowBytes is the free space under which a command may not have a folder that cannot be measured.
	lowBytes = 2 << 30
	// smallBytes is what a tenant may hold however full the disk is.
	smallBytes = 16 << 20
	// restPerWork keeps the measuring of all tenants to a small part of one core, while the disk is not filling.
	restPerWork = 1000
)

// ErrFull marks the reasons for which a command is stopped.
var ErrFull = errors.New("its temporary files took too much room")

// A User is one running command.
type User struct {
	Tenant string
	// Limit is in bytes.
	Limit int64
	// Proc is the path of its sandbox's /proc.
	Proc string
	// Stop ends it. It may be called more than once, and after the command has ended.
	Stop func(why error)
	// CPU, unless nil, returns its CPU time so far, or zero if that is unknown.
	CPU func() time.Duration
	// Allocated, unless nil, returns the bytes that it has asked of fallocate.
	Allocated func() int64

	// highestFree is the most room that the disk was seen to have since it began.
	highestFree int64
	// noneUnlinkedAt was its CPU time when it was last found to hold no file without a name.
	noneUnlinkedAt time.Duration
}

// tenant holds one tenant's running commands.
//
// No quota that every machine has can bound a folder. So they are measured once the disk has lost enough room for
// a bound to have been passed, which one cheap call shows, and otherwise now and then.
type tenant struct {
	users     map[*User]*Folders
	measuring bool
	next      time.Time
	// highestFree is the most room that the disk has had since the last time, and margin how much of that it may lose.
	highestFree, margin int64
	// held is what its commands were last found to hold.
	held int64
}

// Watch applies the bounds to a command that uses the folders, until unwatch is called.
func (f *Folders) Watch(user *User) (unwatch func()) {
	d := f.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	t := d.tenants[user.Tenant]
	if t == nil {
		t = &tenant{users: map[*User]*Folders{}}
		d.tenants[user.Tenant] = t
	}
	user.highestFree = d.lastFree
	t.users[user], t.margin = f, min(t.margin, user.Limit)
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(t.users, user)
	}
}

// Enforce starts to measure the tenants that are due, and to stop those of their commands that hold too much.
// No tenant's files delay another's turn. It is to be called a few times a second, from one goroutine.
func (d *Disk) Enforce(now time.Time) {
	free, err := d.freeBytes()
	if err != nil {
		return // a disk that cannot be measured takes no writes either
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lastFree = free
	var heldByAll int64
	for _, t := range d.tenants {
		if len(t.users) == 0 {
			t.held = 0
		}
		heldByAll += t.held
	}
	for _, t := range d.tenants {
		t.highestFree = max(t.highestFree, free)
		due := t.highestFree-free >= t.margin || !now.Before(t.next)
		if !due || t.measuring || len(t.users) == 0 {
			continue
		}
		t.measuring, t.highestFree, t.margin = true, free, free
		users, heldByOthers := maps.Clone(t.users), heldByAll-t.held
		freeInodes := d.freeInodes()
		d.measuring.Go(func() {
			start := time.Now()
			held, margin := bound(users, free, heldByOthers, freeInodes)
			d.mu.Lock()
			defer d.mu.Unlock()
			t.measuring, t.held, t.margin = false, held, min(t.margin, margin)
			rest := restPerWork * time.Duration(len(d.tenants)) * time.Since(start)
			t.next = now.Add(min(max(rest, 2*time.Second), time.Minute))
		})
	}
}

// bound stops those of a tenant's commands that hold too much. It returns what the rest hold, and how much more they
// can write in all before one of them could.
func bound(users map[*User]*Folders, free, heldByOthers int64, freeInodes uint64) (total, margin int64) {
	held := map[*User]int64{}
	margin = free / 4
	for user, folders := range users {
		u := folders.measure(user.Limit)
		if len(folders.Paths) > 0 {
			u.addUnlinkedOf(user)
		}
		switch {
		case u.bytes > user.Limit:
			user.Stop(fmt.Errorf("%w: its --scratch limit is %s", ErrFull, humanize.IBytes(uint64(user.Limit))))
			free += u.bytes
		case u.hidden && free < lowBytes:
			user.Stop(fmt.Errorf("%w: some cannot be measured, and its worker's disk is nearly full", ErrFull))
		default:
			held[user] = u.weight(free, freeInodes)
			total += held[user]
			margin = min(margin, user.Limit-u.bytes)
		}
	}
	largestFirst := func(a, b *User) int { return cmp.Compare(held[b], held[a]) }
	for _, user := range slices.SortedFunc(maps.Keys(held), largestFirst) {
		if total <= max(heldPerFree*free, smallBytes) {
			break
		}
		user.Stop(fmt.Errorf("%w: its tenant's runs held two thirds of the room on its worker's disk, "+
			"and this was the largest", ErrFull))
		total, free = total-held[user], free+held[user]
		delete(held, user)
	}
	boundWritten(slices.Collect(maps.Keys(held)), free, heldByOthers)
	return total, max(min(margin, (heldPerFree*free-total)/(heldPerFree+1)), smallBytes)
}
