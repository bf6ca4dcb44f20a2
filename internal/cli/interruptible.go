package cli

import (
	"bytes"
	"context"
	"io"
)

// interruptible stops waiting for its reader, such as a pager, once a context ends.
type interruptible struct {
	ctx context.Context
	to  io.Writer
}

func (w interruptible) Write(p []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	count, done, own := 0, make(chan error, 1), bytes.Clone(p)
	go func() {
		var err error
		count, err = w.to.Write(own)
		done <- err
	}()
	select {
	case err := <-done:
		return count, err
	case <-w.ctx.Done():
		return 0, w.ctx.Err()
	}
}
