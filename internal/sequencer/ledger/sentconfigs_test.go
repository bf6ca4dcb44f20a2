package ledger

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/configdelta"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// fetchConfig returns what a node makes of its heartbeat's response, and how many bytes of configuration that had.
func (c *cluster) fetchConfig(name string, receiver *configdelta.Receiver) (config *pb.Config, sent int) {
	beat := c.beatOf(name).CloneVT()
	receiver.Describe(beat)
	response := c.beat(beat).ok().CloneVT()
	sent = response.Config.SizeVT()
	return receiver.Receive(response), sent
}

func TestANodeIsSentOnlyWhatChangedInTheConfiguration(t *testing.T) {
	c := withStores(t, 8)
	c.boot("gate", roleGateway, 1)
	random := rand.New(rand.NewPCG(1, 2))
	receivers := map[string]*configdelta.Receiver{"gate": {}, "s1": {}}
	sentBytes, wholeBytes := 0, 0
	for step := range 60 {
		c.boot(fmt.Sprint("x", random.IntN(20)), roleWorker, uint64(100+step))
		switch step % 20 {
		case 5:
			c.stop(fmt.Sprint("s", 2+step/20))
			c.follow(2 * time.Minute)
		case 15:
			c.failOver()
		}
		name, want := "gate", c.leader.state.config
		if random.IntN(2) == 0 {
			name, want = "s1", withoutWorkers(want)
		}
		got, sent := c.fetchConfig(name, receivers[name])
		if !got.EqualVT(want) {
			t.Fatalf("at step %d, %s has %v and not %v", step, name, got, want)
		}
		sentBytes, wholeBytes = sentBytes+sent, wholeBytes+want.SizeVT()
	}
	if sentBytes > wholeBytes/2 {
		t.Errorf("%d bytes were sent, for configurations of %d", sentBytes, wholeBytes)
	}
}
