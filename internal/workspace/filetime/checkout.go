package filetime

import (
	"math"
	"time"
)

// checkoutSpan holds the times of all the committed files of a checkout.
const checkoutSpan = int64(time.Millisecond)

// A checkout orders files by their versions alone, around the time of one version.
type checkout struct {
	place Place
	ns    int64
}

// Checkout returns a View that shows every file as just checked out. Later commits' files are no older than earlier
// ones', and writes are newer than all.
func Checkout(now int64, version uint64) View {
	v := Begin(now, version)
	v.checkout = &checkout{At(version), now - checkoutSpan/2}
	return v
}

// IsCheckout reports whether Checkout made the view.
func (v *View) IsCheckout() bool { return v.checkout != nil }

// timeOf gives each place nearby a nanosecond of its own. Further away, several share one.
func (c *checkout) timeOf(place Place) int64 {
	const near, perDoubling = float64(checkoutSpan / 4), 5000 // an int64 can double 45 times more
	distance := float64(int64(place - c.place))
	if far := math.Abs(distance) / near; far > 1 {
		distance = math.Copysign(near+perDoubling*math.Log2(far), distance)
	}
	return c.ns + int64(distance)
}
