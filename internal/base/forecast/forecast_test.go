package forecast

import (
	"testing"
	"time"
)

func TestRunsOut(t *testing.T) {
	const day = 24 * time.Hour
	steady := func(lasts time.Duration) func(time.Duration) time.Duration {
		return func(at time.Duration) time.Duration { return lasts - at }
	}
	for name, c := range map[string]struct {
		watched time.Duration
		left    func(at time.Duration) time.Duration
		want    time.Duration // or zero for no forecast
	}{
		"two days, after two hours":  {2 * time.Hour, steady(2 * day), 2*day - 2*time.Hour},
		"two days, after one minute": {time.Minute, steady(2 * day), 0},
		"an hour, after one minute":  {time.Minute, steady(time.Hour), 59 * time.Minute},
		"a month":                    {2 * time.Hour, steady(30 * day), 0},
		"no use":                     {time.Hour, func(time.Duration) time.Duration { return time.Second }, 0},
		"one large step": {time.Hour, func(at time.Duration) time.Duration {
			return day - (day-time.Minute)*min(1, at/(59*time.Minute))
		}, 0},
		"a flood after a quiet hour": {time.Hour, func(at time.Duration) time.Duration {
			return 12*time.Minute - max(0, at-58*time.Minute)
		}, 10 * time.Minute},
	} {
		var trend Trend
		for at := time.Duration(0); at <= c.watched; at += 5 * time.Second {
			trend.Note(time.Unix(0, 0).Add(at), c.left(at).Milliseconds())
		}
		if got, found := trend.RunsOut(); got.Round(time.Second) != c.want || found != (c.want != 0) {
			t.Errorf("%s: it runs out in %v (%t), not %v", name, got, found, c.want)
		}
	}
}
