package lifecycle

import (
	"crypto/sha256"
	"io"
	"time"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/delta"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// A rewritten file of up to this size travels in the log whole, since a delta would save next to nothing.
	inlineRewrite = 256
	// A file that was written this lately is likely to have other runs in line for it.
	hotFor = time.Second
)

// isHot reports whether the next holder of a file's reservation should be handed it, which takes the whole of it in the log.
func (s *session) isHot(content branch.Content) bool {
	return s.host.Clock.Now().Sub(time.Unix(0, content.Replaced.GetMtimeNs())) < hotFor
}

// placeRewrite puts a small rewrite in the log, if it has room, and returns how many bytes that took.
// It fetches nothing: a file whose old bytes the branch does not have is staged.
func placeRewrite(content branch.Content, room int64) (logged int64, err error) {
	body, old, data := content.Mutation.Body, content.Replaced, content.Data
	tiny := body.Size <= inlineRewrite
	if content.Mutation.Creates || room < delta.MaxSize || !tiny && (!old.GetHasContent() || body.Size > old.Size+delta.MaxSize) {
		return 0, nil
	}
	if content.Source != nil {
		data = make([]byte, body.Size)
		if _, err := io.ReadFull(io.NewSectionReader(content.Source, 0, int64(body.Size)), data); err != nil {
			return 0, err
		}
	}
	var inline, splices []byte
	if tiny {
		inline = data
	} else if splices = delta.Make(old, data); splices == nil {
		return 0, nil
	}
	sum := sha256.Sum256(data)
	*body = pb.Body{Size: body.Size, Sha256: sum[:], Inline: inline, Delta: splices}
	return int64(len(inline) + len(splices)), nil
}
