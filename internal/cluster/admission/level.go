package admission

// service is the rates at which a tenant has lately had the two things that are promised, for its weight.
// As in a receipt, only its agents' CPU counts.
type service struct{ cpu, commits rate }

// levels has the highest of the tenants' rates. Each is nil until some tenant has been served.
type levels struct{ cpu, commits *rate }

func (c *Controller) serveCPU(l *line, amount float64) {
	l.service.cpu.add(c.ticks, amount/l.weight)
	c.levels.cpu = c.higher(c.levels.cpu, &l.service.cpu)
}

func (c *Controller) serveCommit(l *line, cost float64) {
	l.service.commits.add(c.ticks, cost/l.weight)
	c.levels.commits = c.higher(c.levels.commits, &l.service.commits)
}

// higher is all that a level needs, since rates fade alike, and so keep their order until one is added to.
func (c *Controller) higher(level, own *rate) *rate {
	if level == nil || own.at(c.ticks) > level.at(c.ticks) {
		return own
	}
	return level
}

// belowLevel reports whether a tenant has had less CPU or fewer commits than another, for their weights.
// Its latest runs and its next count for what they are likely to yield.
func (c *Controller) belowLevel(q *queue) bool {
	starts := (q.starts.at(c.ticks) + 1.0/usualTicks) / q.line.weight
	below := func(level, own *rate, perRun float64) bool {
		return level != nil && max(own.at(c.ticks), starts*perRun) < level.at(c.ticks)
	}
	own := &q.line.service
	return below(c.levels.cpu, &own.cpu, float64(max(q.usualCPU-q.usualWork, usualStart))) || below(c.levels.commits, &own.commits, 1)
}
