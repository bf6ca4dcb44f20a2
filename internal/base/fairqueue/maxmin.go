package fairqueue

import (
	"cmp"
	"slices"
)

// A Claim is how much a tenant wants of something, and its weight.
type Claim struct{ Want, Weight float64 }

// A Division of something by weighted max-min gives the modest all that they want, and the others the rest by weight.
type Division struct {
	rest, restWeight float64
}

// Divide divides a total among some claims, which it reorders.
func Divide(total float64, claims []Claim) Division {
	d := Division{rest: max(total, 0)}
	slices.SortStableFunc(claims, func(x, y Claim) int { return cmp.Compare(x.Want/x.Weight, y.Want/y.Weight) })
	for _, c := range claims {
		if c.Want > 0 {
			d.restWeight += c.Weight
		}
	}
	for _, c := range claims {
		if c.Want > 0 && d.satisfies(c) {
			d.rest, d.restWeight = max(d.rest-c.Want, 0), d.restWeight-c.Weight // rounding may take a little too much
		}
	}
	return d
}

func (d Division) satisfies(c Claim) bool { return c.Want*d.restWeight <= d.rest*c.Weight }

// Gives returns what one of the claims gets.
func (d Division) Gives(c Claim) float64 {
	if c.Want <= 0 || d.satisfies(c) {
		return max(c.Want, 0)
	}
	return d.rest * c.Weight / d.restWeight
}
