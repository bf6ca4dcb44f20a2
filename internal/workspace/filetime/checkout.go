package filetime

import (
	"math"
	"time"
)

// checkoutSpan holds the times of all the committed files of a checkout.
const checkoutSpan = int64(time.Millisecond)

// A checkout orders files by their versions alone, around the time of one version.
type checkout struct {
	version uint64
	ns      int64
}

// Checkout returns a View that shows every file as just checked out. Later commits' files are no older than earlier
// ones', and writes are newer than all.
func Checkout(now int64, version uint64) View {
	end := after(now, 0)
	return View{latest: end, firstWrite: end, checkout: &checkout{version, end - checkoutSpan/2}}
}

// IsCheckout reports whether Checkout made the view. Its writes need not follow the stored times, which it never shows.
func (v *View) IsCheckout() bool { return v.checkout != nil }

// timeOf gives each version nearby a nanosecond of its own. Further away, several share one.
func (c *checkout) timeOf(version uint64) int64 {
	const near, perDoubling = float64(checkoutSpan / 4), 5000 // an int64 can double 45 times more
	distance := float64(int64(version - c.version))
	if far := math.Abs(distance) / near; far > 1 {
		distance = math.Copysign(near+perDoubling*math.Log2(far), distance)
	}
	return c.ns + int64(distance)
}
