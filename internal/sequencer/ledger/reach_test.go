package ledger

import (
	"strings"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func (c *cluster) bootReady(name, role string, incarnation uint64) *pb.Heartbeat {
	beat := c.boot(name, role, incarnation)
	beat.Ready, beat.Node.Schedules, beat.Silences = true, role == roleGateway, map[uint64]uint32{}
	return beat
}

func TestACutLinkIsBlamedOnOneEnd(t *testing.T) {
	// "gw" says that g does not reach w. The gateways are g and h.
	for cuts, want := range map[string]string{
		"gw": "", "gw hw": "w*", "gw gx": "g*", "gw gx hw hx": "w x",
		"gh": "h*", "gh hg": "g*", "hg hw hx": "h*", "gw gx hw": "g* w*",
	} {
		t.Run(cuts, func(t *testing.T) {
			c := newCluster(t, Options{})
			c.bootReady("w", roleWorker, 'w')
			c.bootReady("x", roleWorker, 'x')
			gateways := []*pb.Heartbeat{c.bootReady("g", roleGateway, 'g'), c.bootReady("h", roleGateway, 'h')}
			last := func(silence time.Duration) string {
				for cut := range strings.FieldsSeq(cuts) {
					c.beatOf(cut[:1]).Silences[uint64(cut[1])] = uint32(silence.Seconds())
				}
				c.pass(3 * time.Second)
				for _, beat := range gateways {
					node := c.follower.nodes[beat.Node.Name]
					same(t, node.Schedules, !node.Excluded)
				}
				return c.stalled()
			}
			same(t, last(runLease), "")
			same(t, last(cutOffAfter), want)
			same(t, last(0), "")
		})
	}
}

func TestAGatewayWithNoStoresKeepsItsQueuesUnlessAnotherIsSound(t *testing.T) {
	c := newCluster(t, Options{})
	cut, other := c.bootReady("g", roleGateway, 2), c.bootReady("h", roleGateway, 3)
	cut.Problem, cut.Silences[3], other.InDoubt = "it reaches no store", 60, true
	c.pass(3 * time.Second)
	same(t, c.stalled(), "g")
	same(t, c.follower.nodes["g"].Schedules, true)
	other.InDoubt = false
	c.pass(3 * time.Second)
	same(t, c.stalled(), "g*")
	same(t, c.follower.nodes["g"].Schedules, false)
}

func TestADrainedGatewaySchedulesOnlyWhileNoOtherDoes(t *testing.T) {
	c := newCluster(t, Options{})
	c.bootReady("g", roleGateway, 2)
	c.bootReady("h", roleGateway, 3)
	c.configure(&pb.Configure{DrainNode: "g"}).ok()
	c.pass(time.Second)
	same(t, c.follower.nodes["g"].Schedules, false)
	c.stop("h")
	c.pass(2 * runLease)
	same(t, c.follower.nodes["g"].Schedules, true)
}
