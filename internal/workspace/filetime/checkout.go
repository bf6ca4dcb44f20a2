package filetime

import "time"

const (
	// checkoutRoom holds the times of a checkout's files up to its version, and as much again holds the later ones.
	checkoutRoom = int64(100 * time.Millisecond)
	// checkoutPlaces share half of that, so that the nearest have as much as in any view.
	checkoutPlaces = checkoutRoom / spacing
)

// Checkout returns a View that shows every file as just checked out, whatever its stored time. It keeps their order,
// but the files of one commit have less room the further that is from the version.
func Checkout(now int64, version uint64) View {
	v := Begin(now, version)
	v.checkout = true
	return v
}

// IsCheckout reports whether Checkout made the view.
func (v *View) IsCheckout() bool { return v.checkout }

// CheckedOutSince returns a time before which such a view shows no file.
func (v *View) CheckedOutSince() int64 { return v.beganNs - v.end() - checkoutRoom }

// checkoutPosition is position, for a place at some distance from the checkout's.
func checkoutPosition(distance int64) int64 {
	share := float64(distance) / float64(max(distance, -distance)+checkoutPlaces)
	return int64(share * float64(checkoutRoom))
}
