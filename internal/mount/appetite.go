package mount

// One READ earns minPushes pushes, and twice as many each time that a READ follows the last of them.
const minPushes, maxPushes = 32, 512

// appetite guesses whether programs are reading the files that they look up.
type appetite struct {
	// left is how many more files may be pushed. It is negative once one has been passed over.
	left, granted int
}

func (a *appetite) sawRead() {
	if a.left == -1 {
		a.granted = min(2*a.granted, maxPushes)
	} else if a.left < -1 {
		a.granted = 0
	}
	a.granted = max(a.granted, minPushes)
	a.left = a.granted
}

func (a *appetite) reading() bool { return a.granted > 0 && a.left >= -1 }

// take reports whether to push one more file.
func (a *appetite) take() bool {
	a.left--
	return a.left >= 0
}
