package mount

// One READ earns minPushes pushes, and twice as many each time that a READ follows the last of them.
const minPushes, maxPushes = 32, 512

// maxPassedOver is how many lookups may come before that READ. Each thread of a parallel program makes one.
const maxPassedOver = 16

// readaheadWindow guesses whether programs are reading the files that they look up.
type readaheadWindow struct {
	// left is how many more files may be pushed. It is negative once one has been passed over.
	left, granted int
}

func (w *readaheadWindow) sawRead() {
	if w.left < -maxPassedOver {
		w.granted = 0
	} else if w.left < 0 {
		w.granted = min(2*w.granted, maxPushes)
	}
	w.granted = max(w.granted, minPushes)
	w.left = w.granted
}

func (w *readaheadWindow) reading() bool { return w.granted > 0 && w.left >= -maxPassedOver }

// take reports whether to push one more file.
func (w *readaheadWindow) take() bool {
	w.left--
	return w.left >= 0
}
