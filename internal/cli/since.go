package cli

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/branchyard/branchyard/api"
)

const aboutSince = `--since takes a version, an age such as 90s, 1h30m or 2d, or a time such as "2026-05-01 14:30", which is local
unless it ends in a zone. A time means the commits after the newest one that is stamped earlier. So if the
cluster's clock has jumped, they are still consecutive, and none of them is stamped earlier.
`

// since is a flag that names a version or a time.
type since struct {
	text    string
	version uint64
	unixNs  *int64
}

func (s *since) Type() string   { return "VERSION|TIME" }
func (s *since) String() string { return s.text }

func (s *since) Set(text string) error {
	if version, err := strconv.ParseUint(text, 10, 64); err == nil {
		*s = since{text: text, version: version}
		return nil
	}
	now := time.Now()
	at, ok := parseTime(strings.TrimSpace(text), now)
	if !ok {
		return errors.New(`give a version, an age such as 30m or 2d, or a time such as "2026-05-01 14:30"`)
	}
	if at.After(now) {
		return errors.New("that time has not come yet")
	}
	*s = since{text: text, unixNs: new(int64)}
	if at.After(time.Unix(0, 0)) { // UnixNano overflows for the distant past
		*s.unixNs = at.UnixNano()
	}
	return nil
}

func parseTime(text string, now time.Time) (time.Time, bool) {
	if age, err := time.ParseDuration(text); err == nil {
		return now.Add(-age), age >= 0
	}
	if count, found := strings.CutSuffix(text, "d"); found {
		days, err := strconv.ParseUint(count, 10, 16)
		return now.Add(-time.Duration(days) * 24 * time.Hour), err == nil
	}
	text = strings.Replace(text, "T", " ", 1)
	for _, layout := range []string{time.DateTime + "Z07:00", time.DateTime, "2006-01-02 15:04Z07:00", "2006-01-02 15:04", time.DateOnly} {
		if at, err := time.ParseInLocation(layout, text, now.Location()); err == nil {
			return at, true
		}
	}
	return time.Time{}, false
}

// lastKept returns the version after which the flag's commits start.
func (s *since) lastKept(c Call) (uint64, error) {
	if s.unixNs == nil {
		return s.version, nil
	}
	earlier, err := c.Cluster.LogWith(c.Context(), &api.LogRequest{BeforeUnixNs: s.unixNs}, 1)
	if len(earlier) == 0 { // Where the history is gone, the caller's own read of it fails.
		return 0, err
	}
	return earlier[0].Version, nil
}
