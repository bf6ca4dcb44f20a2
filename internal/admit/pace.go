package admit

// Pacing
//
// A run that thinks for seconds does most of its work when it wakes, long after its seat let it in. Seats alone
// then start too many while few are awake, and none while those wake together. So once woken runs have
// crowded the seats during a lasting backlog, runs start little faster than they have lately ended.

const (
	// Seats are crowded when this many times all of them are taken, which only runs that wake can do.
	crowded = 1.5
	// Pacing begins when runs have waited without a break for lastingTicks, and lasts pacedTicks from the last crowding.
	lastingTicks, pacedTicks = 20, 400
	// The rate of ends is an average over usualTicks. Starts may pass it by quicker, and by boost more while seats are free.
	usualTicks, quicker, boost = 60, 1.15, 0.5
	bucketTicks, roomTicks     = 10, 20
)

type pacing struct {
	ended, usual, budget, room float64
	backlogged                 int // for how many ticks
	until                      int // in progress
}

func (c *Controller) paced() bool {
	return c.progress < c.pacing.until && c.pacing.backlogged > lastingTicks && c.pacing.budget <= 0
}

func (c *Controller) pace() {
	p := &c.pacing
	if p.backlogged++; c.waiting == 0 {
		p.backlogged = 0
	}
	if float64(c.seated) > crowded*float64(c.seats) {
		p.until = c.progress + pacedTicks
	}
	p.usual, p.ended = p.usual+(p.ended-p.usual)/usualTicks, 0
	p.room += (max(0, 1-float64(c.seated)/float64(c.seats)) - p.room) / roomTicks
	allowed := (quicker + boost*p.room) * p.usual
	p.budget = min(max(p.budget, -1)+allowed, bucketTicks*allowed)
}
