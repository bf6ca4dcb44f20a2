package gateway

import (
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	// stallPatience lets a read that waits for room outlast the answers that are in its way.
	stallPatience = memoryPatience / 2
	// A client that does not take so many bytes in that time has stalled.
	progressBytes = 64 << 10
)

// A yieldingWriter breaks off an answer that its client has stopped reading, once another call of the tenant lacks the
// memory that it holds. Until then the client may take as long as it likes.
type yieldingWriter struct {
	http.ResponseWriter
	account *account
}

func (w *yieldingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *yieldingWriter) Write(data []byte) (written int, err error) {
	for piece := range slices.Chunk(data, progressBytes) {
		stop := w.watch()
		n, err := w.ResponseWriter.Write(piece)
		stop()
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func (w *yieldingWriter) Flush() {
	defer w.watch()()
	_ = http.NewResponseController(w.ResponseWriter).Flush() // the next write reports a failure
}

// watch lasts for one write.
func (w *yieldingWriter) watch() (stop func()) {
	before, holds := w.account.shortages()
	if !holds {
		return func() {}
	}
	var mutex sync.Mutex // the writer must not be touched once its call has ended
	var timer *time.Timer
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(stallPatience, func() {
		now, _ := w.account.shortages()
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case timer == nil:
		case now == before:
			timer.Reset(stallPatience)
		default:
			_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now()) // it fails only if the connection has gone
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		timer.Stop()
		timer = nil
	}
}
