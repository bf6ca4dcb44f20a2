package batching

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestAJobWaitsForAHundredthOfItsTimeAtMost(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var budget SlackBudget
		start := time.Unix(1, 0)
		budget.Start(start)
		var age, waited time.Duration
		for _, us := range rapid.SliceOf(rapid.IntRange(0, 10_000_000)).Draw(t, "pauses") {
			pause := time.Duration(us) * time.Microsecond
			age += pause
			slack := budget.Take(start.Add(age))
			waited += slack
			if slack > MaxSlack || waited > age/100 || slack < Slack(pause)/2 {
				t.Fatalf("after a pause of %v the slack is %v, and %v in all at the age of %v", pause, slack, waited, age)
			}
		}
	})
}
