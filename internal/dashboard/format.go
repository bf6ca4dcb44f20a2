package dashboard

import (
	"fmt"
	"html/template"
	"time"

	"github.com/dustin/go-humanize"
)

var formats = template.FuncMap{
	"number":   func(n float64) string { return humanize.CommafWithDigits(n, 0) },
	"percent":  func(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) },
	"duration": brief,
	"micros":   func(us uint64) string { return brief(time.Duration(us) * time.Microsecond) },
	"age":      func(unixNs int64) string { return brief(time.Since(time.Unix(0, unixNs))) },
}

// brief rounds a duration to what a person wants to read.
func brief(d time.Duration) string {
	switch {
	case d >= time.Minute:
		return d.Round(time.Second).String()
	case d >= time.Second:
		return fmt.Sprintf("%.1f s", d.Seconds())
	}
	return fmt.Sprintf("%d ms", d.Milliseconds())
}
