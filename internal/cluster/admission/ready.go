package admission

import (
	"container/list"
	"os"
	"strconv"
	"time"
)

func K(name string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("K_"+name), 64); err == nil {
		return v
	}
	return d
}

var (
	standingTicks = K("h", 5)
	kThink        = K("think", 2)
	kCap          = K("cap", 100)
	kOverrun      = K("overrun", 4)
	kFloor        = K("floor", 1)
	kBoost        = K("boost", 32)
	kCredit       = K("credit", 2)
	kRefund       = K("refund", 0)
	kOwn          = K("own", 0)
	kBack         = K("back", 20)
	kGateBack     = K("gback", 20)
	kDisc         = K("disc", 1)
	kAhead        = K("ahead", 1000)
	kPace         = K("pace", 0)
)

// ageTicks
const ageTicks = 40

type ready struct {
	computing, calling int
	live               int
	attempts           list.List
	ends               rate
	sleep              float64
	left               int
	budget             float64
	budgetAt           int
}

func (c *Controller) keepsPace(q *queue) bool {
	return float64(q.live) < q.ends.at(c.ticks)*kThink*min(q.sleep, kCap)
}

func (c *Controller) wantsAttempt(q *queue) bool { return c.wantsCPU(q) || c.keepsPace(q) }

func (c *Controller) wantsRun(q *queue) bool {
	if c.keepsPace(q) {
		return true
	}
	if kPace > 0 && q.budget+float64(c.ticks-q.budgetAt)*c.pace(q) <= 0 {
		return false
	}
	return c.wantsCPU(q) && float64(q.calling) < kOverrun*c.window.size
}

func (c *Controller) pace(q *queue) float64 {
	return kPace * float64(c.cores) * float64(TickInterval) / float64(max(q.usualCPU+q.usualWork, 10*time.Millisecond/time.Duration(1+q.ended)))
}

func (c *Controller) wantsCPU(q *queue) bool {
	most := kFloor*float64(c.cores) + 1 + q.ends.at(c.ticks)*(standingTicks+4*c.window.unloaded/float64(TickInterval))
	if youngest := q.ready.attempts.Back(); youngest != nil {
		most += float64((c.ticks - youngest.Value.(*Ticket).placedAt) / ageTicks)
	}
	return float64(q.computing+1) <= most
}

func (c *Controller) waitsForOwnRuns(q *queue) bool { return !c.hasRoom(q) || !c.wantsCPU(q) }
