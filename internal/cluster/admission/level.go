package admission

// service is the rates at which a tenant has lately had the two things that are promised, for its weight.
// As in a receipt, only its agents' CPU counts.
type service struct{ cpu, commits rate }

// A level has the two highest of the tenants' rates of one thing. Each is nil until a tenant has that place.
type level [2]*rate

type levels struct{ cpu, commits level }

func (c *Controller) serveCPU(l *line, amount float64) {
	c.levels.cpu.add(c.ticks, &l.service.cpu, amount/l.weight)
}

func (c *Controller) serveCommit(l *line, cost float64) {
	c.levels.commits.add(c.ticks, &l.service.commits, cost/l.weight)
}

// add adds to a tenant's rate. Rates fade alike, and so keep their order until then.
func (v *level) add(now int, own *rate, amount float64) {
	if own.add(now, amount); own != v[0] && (v[1] == nil || own.at(now) > v[1].at(now)) {
		v[1] = own
	}
	if v[0] == nil || v[1] != nil && v[1].at(now) > v[0].at(now) {
		v[0], v[1] = v[1], v[0]
	}
}

// ofOthers returns the highest rate but a tenant's own.
func (v *level) ofOthers(now int, own *rate) float64 {
	for _, r := range v {
		if r != nil && r != own {
			return r.at(now)
		}
	}
	return 0
}

// belowLevel reports whether a tenant is on its way to less CPU or fewer commits than another, for their weights.
// Its latest runs and its next count for what they are likely to yield. Commits that have landed say only what it
// started seconds ago, so waiting for those to fall would leave a gap as long.
func (c *Controller) belowLevel(q *queue) bool {
	now, own := c.ticks, &q.line.service
	starts := (q.starts.at(now) + 1.0/usualTicks) / q.line.weight
	cpu := max(own.cpu.at(now), starts*float64(max(q.usualCPU-q.usualWork, usualStart)))
	commits := starts * max(own.commits.at(now)*q.line.weight/max(q.ends.at(now), 1.0/usualTicks), 1)
	return cpu < c.levels.cpu.ofOthers(now, &own.cpu) || commits < c.levels.commits.ofOthers(now, &own.commits)
}
