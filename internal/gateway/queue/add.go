package queue

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/gateway/queue/schedule"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

const (
	// commitBytes keeps a large file's commits small, since other tenants' wait behind each in the log.
	commitBytes = 256 << 10
	// Single runs go to a new campaign after this many batches or runs, so that those which have ended can be deleted.
	singlesBatches, singlesRuns = 1024, 1 << 16
	// gatherTime is the gap between the commits of a backlog that keeps growing. Each costs as much as several runs,
	// unless all tenants make theirs at once.
	gatherTime = time.Second
)

func (t *scheduler) createCampaign(name string) *campaign {
	status := &api.Campaign{Name: name, Tenant: t.tenant, CreatedUnixNs: t.runtime.Now().UnixNano()}
	return t.newCampaign(&pb.CampaignHeader{Status: status})
}

func (t *scheduler) start(ctx context.Context, request *api.StartCampaignRequest) (*api.StartCampaignResult, error) {
	release, err := t.edit(ctx, request.Name)
	if err != nil {
		return nil, err
	}
	defer release()
	c, err := t.fetch(ctx, request.Name)
	if err != nil {
		return nil, err
	}
	created := c == nil
	if created {
		c = t.createCampaign(request.Name)
	}
	defer t.dropUnlisted(c)
	plain, err := gzip.NewReader(bytes.NewReader(request.LinesGzip))
	if err != nil {
		return nil, failure(connect.CodeInvalidArgument, "lines_gzip: %w", err)
	}
	file := bufio.NewReaderSize(plain, largeFile)
	if start, _ := file.Peek(largeFile); len(start) == largeFile { // an error comes again when the rest is read
		release, err := t.beginLarge(ctx)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	lines, err := t.parse(c, file, request)
	if err != nil {
		return nil, failure(connect.CodeInvalidArgument, "%w", err)
	}
	if !request.Defaults.GetDryRun() {
		if err := t.checkNotRehearsed(c, lines); err != nil {
			return nil, err
		}
	}
	runs, _ := c.Len()
	plan, err := schedule.NewPlan(lines, runs, c.Number) // under the editLock, no run is added meanwhile
	if err != nil {
		return nil, failure(connect.CodeInvalidArgument, "%w", err)
	}
	t.mutex.Lock()
	changesLimit := request.Parallel != nil && *request.Parallel != c.Parallel()
	t.mutex.Unlock()
	// Calls that only add runs may come in any order, so they leave the fence open.
	if err := t.passCall(ctx, request.Name, request.FencePosition, created || changesLimit); err != nil {
		return nil, err
	}
	releaseIDs, err := t.claim(ctx, len(plan.Lines), func(i int) string { return plan.Lines[i].ID })
	if err != nil {
		return nil, err
	}
	defer releaseIDs()
	result := &api.StartCampaignResult{Added: uint32(len(plan.Lines))}
	if result.AlreadyRun, err = t.checkIDs(plan.Lines, summary.KindOfCommand(request.Defaults.GetDryRun())); err != nil {
		return nil, err
	}
	if created || changesLimit || len(plan.Lines) > 0 {
		if err := t.append(c, plan.Batches(request.Defaults, t.runtime.Now()), request.Parallel); err != nil {
			return nil, err
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	result.Campaign = t.status(c)
	return result, nil
}

// parse reads a request's file.
func (t *scheduler) parse(c *campaign, file io.Reader, request *api.StartCampaignRequest) ([]schedule.Line, error) {
	shared := request.Defaults.SizeVT()
	check := func(spec *api.RunSpec) error {
		return cmp.Or(checkSize(shared+spec.SizeVT()), t.cluster.Check(t.tenant, spec))
	}
	// A campaign that was removed and is started again gives its runs new ids.
	salt := t.tenant + "/" + strconv.FormatInt(c.Created(), 10)
	return schedule.Parse(file, request.Name, salt, t.memory.forOneFile(), check)
}

// checkNotRehearsed refuses a line that should land, and that the campaign has as a dry run. That would stand for it.
func (t *scheduler) checkNotRehearsed(c *campaign, lines []schedule.Line) error {
	checked := map[int]bool{}
	for _, line := range lines {
		t.mutex.Lock()
		run, mayBe := c.MayBeDry(line.ID)
		t.mutex.Unlock()
		if !mayBe || checked[run.Batch] {
			continue
		}
		specs, err := t.specsOf(c, run)
		if checked[run.Batch] = true; err != nil {
			return err
		} else if specs.Defaults.GetDryRun() {
			return failure(connect.CodeInvalidArgument, "line %d: the campaign has %q as a dry run, so it would never land: "+
				"start another campaign, with other ids", line.Number, line.ID)
		}
	}
	return nil
}

func checkSize(size int) error {
	return limits.Check("the size of a queued run's command, environment and input", int64(size), limits.QueuedSpecSize)
}

// checkIDs refuses an id that is another tenant's or another kind's, or is queued elsewhere. It counts the tenant's own earlier runs.
func (t *scheduler) checkIDs(lines []schedule.Line, kind summary.Kind) (earlier uint32, err error) {
	refuse := func(line schedule.Line, why string) error {
		return failure(connect.CodeAlreadyExists, "line %d: the id %q %s", line.Number, line.ID, why)
	}
	for some := range slices.Chunk(lines, idsPerFind) {
		ids := make([]string, len(some))
		for i, line := range some {
			switch place, queued := t.queuedIn(line.ID); {
			case queued && place.Tenant != t.tenant:
				return 0, refuse(line, "belongs to another tenant's run")
			case queued && isSingles(place.Campaign):
				return 0, refuse(line, "is queued already")
			case queued:
				return 0, refuse(line, "is queued already, in the campaign "+place.Campaign)
			}
			ids[i] = line.ID
		}
		found, err := t.cluster.Find(t.ctx, t.tenant, ids)
		if err != nil {
			return 0, err
		}
		for _, run := range found {
			if run.Owner != t.tenant {
				return 0, refuse(some[slices.Index(ids, run.ID)], "belongs to another tenant's run")
			} else if kind.Repeats(run.ID, run.Kind) != nil {
				return 0, refuse(some[slices.Index(ids, run.ID)], fmt.Sprintf("was used for another kind of request (%v)", run.Kind))
			}
		}
		earlier += uint32(len(found))
	}
	return earlier, nil
}

// queuedIn is Lookup, except that it passes over this tenant's runs that have ended.
func (t *scheduler) queuedIn(id string) (Place, bool) {
	place, listed := t.Lookup(t.tenant, id)
	if !listed || place.Tenant != t.tenant {
		return place, listed
	}
	c, _, pending := t.pending(place.Campaign, id)
	if !pending {
		return place, false
	}
	return c.place, true
}

// pending finds a run that has not ended, given a campaign that has its first try. Others may have that too.
func (t *scheduler) pending(name, id string) (*campaign, schedule.Run, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.pendingIn(append(t.campaignsWith(t.tenant, id), name), id)
}

// pendingIn finds a run that has not ended in some campaigns. The caller holds the mutex.
func (t *scheduler) pendingIn(campaigns []string, id string) (*campaign, schedule.Run, bool) {
	for _, name := range campaigns {
		if c := t.openCampaign(name); c != nil {
			if run, found := c.Find(id); found {
				return c, run, true
			}
		}
	}
	return nil, schedule.Run{}, false
}

// room returns how many more runs the tenant may queue, and its quota. The caller holds the mutex.
func (t *scheduler) room() (room, quota int) {
	tenant, _ := t.cluster.Tenant(t.tenant)
	quota = int(cmp.Or(tenant.GetMaxQueuedRuns(), limits.DefaultQueuedRuns))
	room = quota - t.reserved
	for _, c := range t.open {
		room -= c.Unended()
	}
	return room, quota
}

// checkRoom refuses to queue more of a campaign's runs than the tenant may. They add size to it. The caller holds the
// mutex.
func (t *scheduler) checkRoom(c *campaign, runs, size int) error {
	refuse := func(format string, arguments ...any) error {
		return Refused{
			&api.Refusal{Quota: api.QuotaQueuedRuns, RetryAfterMs: 5000, Detail: fmt.Sprintf(format, arguments...)},
		}
	}
	size += c.Size()
	for _, other := range t.open {
		if other != c {
			size += other.Size()
		}
	}
	switch room, quota := t.room(); {
	case runs == 0:
	case runs > room:
		return refuse(
			"tenant %s has %d queued runs and may have %d, so it cannot add %d",
			t.tenant,
			quota-room,
			quota,
			runs,
		)
	case size > 2*max(quota, limits.CampaignRuns):
		return refuse(
			"the campaigns of tenant %s that are not done hold too many runs, counting those that have ended",
			t.tenant,
		)
	case len(t.open) >= limits.OpenCampaigns && !isSingles(c.Name()) && t.openCampaign(c.Name()) == nil:
		return refuse("tenant %s has %d campaigns that are not done, which is as many as it may", t.tenant, len(t.open))
	}
	return nil
}

func (t *scheduler) reserve(c *campaign, runs, links, batches int) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if oldRuns, oldBatches := c.Len(); oldRuns+runs > limits.CampaignRuns ||
		oldBatches+batches > limits.CampaignBatches {
		return failure(connect.CodeInvalidArgument, "a campaign may have %d runs, in %d batches: start another",
			limits.CampaignRuns, limits.CampaignBatches)
	}
	if err := t.checkRoom(c, runs, schedule.SizeOf(runs, links)); err != nil {
		return err
	}
	t.reserved += runs
	return nil
}

// append adds batches to a campaign, under its editLock. None of them counts until the last commit, which has the
// header.
func (t *scheduler) append(c *campaign, batches []schedule.Batch, parallel *uint32) error {
	runs, links, size := 0, 0, int64(0)
	for _, batch := range batches {
		runs, links, size = runs+len(batch.Index.Ids), links+len(batch.Index.After), size+schedule.BytesOf(batch.Index)
	}
	if runs > 0 {
		release, err := t.reserveMemory(c, size)
		if err != nil {
			return err
		}
		defer release()
	}
	if err := t.reserve(c, runs, links, len(batches)); err != nil {
		return err
	}
	err := t.holdSnapshots(c, batches)
	if err == nil {
		err = t.storeBatches(c, batches, runs, parallel)
	}
	t.mutex.Lock()
	if t.reserved -= runs; err != nil {
		t.mutex.Unlock()
		return err
	}
	for _, batch := range batches {
		c.Append(batch.Index, nil)
	}
	if c.Link(); parallel != nil {
		c.SetParallel(*parallel)
	}
	if runs > 0 {
		t.enlist(c)
	}
	t.dispatch()
	t.mutex.Unlock()
	t.publish(c.place)
	return nil
}

func (t *scheduler) storeBatches(c *campaign, batches []schedule.Batch, runs int, parallel *uint32) error {
	var mutations []*pb.Mutation
	size := 0
	_, first := c.Len()
	for i, batch := range batches {
		if size >= commitBytes {
			if err := t.write(true, mutations); err != nil {
				return err
			}
			mutations, size = nil, 0
		}
		index := put(c.place.batchKey(first+i, indexPart), batch.Index)
		specs := put(c.place.batchKey(first+i, specsPart), batch.Specs)
		mutations, size = append(mutations, index, specs), size+len(index.Value)+len(specs.Value)
	}
	t.mutex.Lock()
	change := t.changes(c)
	t.mutex.Unlock()
	schedule.Extend(change.header, len(batches), runs)
	if parallel != nil {
		change.header.Status.Parallel = *parallel
	}
	return t.store(true, mutations, change)
}

// An addition is a single run that waits to be stored.
type addition struct {
	line schedule.Line
	kind summary.Kind
	done bool // guarded by the singles' editLock, like err
	err  error
}

// add queues a single run. Whoever has the editLock stores all that wait, in one commit.
func (t *scheduler) add(spec *api.RunSpec, unhurried bool) error {
	a := &addition{line: schedule.Line{ID: spec.Id}, kind: summary.KindOfSpec(spec)}
	spec.Id, spec.Tenant = "", ""
	a.line.Spec, _ = spec.MarshalVT() // it has no field that can fail
	if err := checkSize(len(a.line.Spec)); err != nil {
		return err
	}
	t.mutex.Lock()
	t.additions = append(t.additions, a)
	growing := t.runtime.Since(t.addedAt) < gatherTime
	t.mutex.Unlock()
	if unhurried && growing {
		t.runtime.Sleep(t.ctx, t.runtime.ToMultiple(gatherTime))
	}
	if err := t.addThrough(a); err != nil {
		return err
	}
	return a.err
}

// addThrough returns once an addition is done, and so all before it.
func (t *scheduler) addThrough(a *addition) error {
	release, err := t.edit(t.ctx, singlesPrefix)
	if err != nil {
		return err
	}
	defer release()
	for !a.done {
		t.addWaiting()
	}
	return nil
}

// addGathered stores the runs that wait for others to share their commit.
func (t *scheduler) addGathered() error {
	t.mutex.Lock()
	waiting := t.additions
	t.mutex.Unlock()
	if len(waiting) == 0 {
		return nil
	}
	return t.addThrough(waiting[len(waiting)-1])
}

func (t *scheduler) addWaiting() {
	t.mutex.Lock()
	room, _ := t.room()
	count := min(len(t.additions), max(room, 1), idsPerFind)
	group := t.additions[:count:count]
	t.additions, t.addedAt = t.additions[count:], t.runtime.Now()
	t.mutex.Unlock()

	release, err := t.claim(t.ctx, count, func(i int) string { return group[i].line.ID })
	if err != nil {
		for _, a := range group {
			a.done, a.err = true, err
		}
		return
	}
	defer release()
	var lines []schedule.Line
	var stored []*addition
	seen := map[string]*addition{}
	for _, a := range group {
		a.done = true
		place, queued := t.queuedIn(a.line.ID)
		switch {
		case queued && place.Tenant != t.tenant:
			a.err = failure(connect.CodeAlreadyExists, "the id %q belongs to another tenant's run", a.line.ID)
		case queued:
			a.err = t.checkRepeats(a, place)
		case seen[a.line.ID] != nil:
			if a.err = a.repeats(seen[a.line.ID].kind); a.err == nil {
				stored = append(stored, a)
			}
		default:
			lines, stored, seen[a.line.ID] = append(lines, a.line), append(stored, a), a
		}
	}
	if len(lines) > 0 {
		err := t.addSingles(lines)
		for _, a := range stored {
			a.err = err
		}
	}
}

func (a *addition) repeats(earlier summary.Kind) error {
	if err := a.kind.Repeats(a.line.ID, earlier); err != nil {
		return failure(connect.CodeAlreadyExists, "%w", err)
	}
	return nil
}

// checkRepeats refuses an addition whose id is that of a queued run of another kind.
func (t *scheduler) checkRepeats(a *addition, place Place) error {
	c, run, pending := t.pending(place.Campaign, a.line.ID)
	if !pending {
		return fmt.Errorf("run %s has just ended", a.line.ID) // the next try finds its receipt
	}
	spec, err := t.spec(c, run)
	if err != nil {
		return err
	}
	return a.repeats(summary.KindOfSpec(spec))
}

func (t *scheduler) addSingles(lines []schedule.Line) error {
	c := t.singlesCampaign(lines)
	defer t.dropUnlisted(c)
	runs, _ := c.Len()
	plan, err := schedule.NewPlan(lines, runs, c.Number)
	if err != nil {
		return errors.Unwrap(err)
	}
	return t.append(c, plan.Batches(nil, t.runtime.Now()), nil)
}

// singlesCampaign returns the one that takes some single runs. Their names sort in the order of their making.
func (t *scheduler) singlesCampaign(lines []schedule.Line) *campaign {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var serial uint64
	if named, _ := t.search(singlesPrefix + "\xff"); named > 0 {
		last := t.open[named-1]
		// A restored one has the ids of runs that had ended, which are free again.
		has := func(line schedule.Line) bool {
			_, known := last.Number(line.ID)
			return known
		}
		if runs, batches := last.Len(); runs < singlesRuns && batches < singlesBatches && !slices.ContainsFunc(lines, has) {
			return last
		}
		serial, _ = strconv.ParseUint(strings.TrimPrefix(last.Name(), singlesPrefix), 10, 64)
	}
	return t.createCampaign(fmt.Sprintf("%s%012d", singlesPrefix, serial+1))
}
