package admission

import "github.com/branchyard/branchyard/internal/base/fairqueue"

func (c *Controller) allowance(l *line) float64 {
	return kAllow * float64(TickInterval) * float64(c.cores) * l.weight / c.weight
}

func (c *Controller) fitsPlan(q *queue) bool {
	return q.line.cpu.due <= c.allowance(q.line)+float64(c.cores+1)*float64(q.usualCPU)
}

func (c *Controller) servePlan(lines []*line, budget float64) {
	claims := make([]fairqueue.Claim, len(lines))
	for i, l := range lines {
		claims[i] = fairqueue.Claim{Want: l.cpu.due, Weight: l.weight}
	}
	division := fairqueue.Divide(budget, claims)
	for _, l := range lines {
		l.cpu.due -= division.Gives(fairqueue.Claim{Want: l.cpu.due, Weight: l.weight})
		l.cpu.due = max(l.cpu.due, 0)
	}
}
