package ledger

import (
	"crypto/sha256"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestTheNextHolderIsHandedOnlyWhatIsCurrent(t *testing.T) {
	c := newCluster(t, Options{})
	written := create("n")
	sum := sha256.Sum256([]byte("1"))
	written.Body = &pb.Body{Size: 1, Sha256: sum[:], Inline: []byte("1")}
	holder, next := c.start("holder").holding(nil, files("n")), c.start("next")
	turn := next.retry("", nil, files("n")).waits()
	holder.submit(nil, written, create("other")).commits()
	handed := turn.ok().Start.Files
	same(t, len(handed), 1)
	same(t, handed[0].Name+string(handed[0].Content), "n1")
	next.began(turn).submit(nil).commits()

	// This commit meets no reservation, so the leader still remembers the holder's.
	c.start("writer").submit(nil, put("n")).commits()
	same(t, len(c.start("late").retry("", nil, files("n")).ok().Start.Files), 0)
}
