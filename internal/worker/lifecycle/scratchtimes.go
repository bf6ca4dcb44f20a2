package lifecycle

import (
	"archive/tar"
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/worker/branch"
)

// scratchTimes returns what the branch must know of a snapshot's archive, or nil if there is none.
func (s *session) scratchTimes(scratch []byte) *branch.ScratchTimes {
	switch {
	case len(scratch) == 0:
		return nil
	case s.start.restarted || s.carried.Load() != nil:
		return s.origin.scratchTimes.InPlace()
	}
	return &branch.ScratchTimes{Saved: timesIn(scratch)}
}

// awaitNextSecond keeps a program from editing a kept file in the second that it has moved to, which Python would miss.
func (s *session) awaitNextSecond(times *branch.ScratchTimes) error {
	const kernelTick = 10 * time.Millisecond // by which a file's time may trail the clock
	var latest int64
	for _, ns := range cmp.Or(times, &branch.ScratchTimes{}).Saved {
		if moved := times.Loaded(ns); moved != ns {
			latest = max(latest, moved)
		}
	}
	wait := time.Unix(0, latest).Truncate(time.Second).Add(time.Second + kernelTick).Sub(s.host.Clock.Now())
	if latest == 0 || wait <= 0 {
		return nil
	}
	return s.machine.ScriptClock(s.ctx).Sleep(min(wait, time.Second+kernelTick))
}

// timesIn returns the times of a tar archive's entries. It returns none for anything else, or if holes make it larger.
func timesIn(scratch []byte) (times []int64) {
	entries := tar.NewReader(bytes.NewReader(scratch))
	for room := int64(len(scratch)); ; {
		header, err := entries.Next()
		if errors.Is(err, io.EOF) {
			return times
		} else if err != nil || header.Size > room {
			return nil
		}
		times, room = append(times, header.ModTime.UnixNano()), room-max(0, header.Size)
	}
}

// retimed returns an archive, which can be read once, with the times that its files have in the loaded branch.
func retimed(scratch []byte, times *branch.ScratchTimes) Pieces {
	moves := func(ns int64) bool { return times.Loaded(ns) != ns }
	if times == nil || !slices.ContainsFunc(times.Saved, moves) {
		return PiecesOf(scratch)
	}
	var piece bytes.Buffer
	from, to := tar.NewReader(bytes.NewReader(scratch)), tar.NewWriter(&piece)
	copyMore := func() error {
		if n, err := io.Copy(to, io.LimitReader(from, PieceBytes)); n > 0 || err != nil {
			return err
		}
		header, err := from.Next()
		if errors.Is(err, io.EOF) {
			return to.Close()
		} else if err != nil {
			return err
		}
		if ns := header.ModTime.UnixNano(); moves(ns) {
			header.ModTime, header.Format = time.Unix(0, times.Loaded(ns)), tar.FormatPAX
		}
		return to.WriteHeader(header)
	}
	return func(int64) ([]byte, error) {
		piece.Reset()
		err := copyMore()
		return piece.Bytes(), err
	}
}
