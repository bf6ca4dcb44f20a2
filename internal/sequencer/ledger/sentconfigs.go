package ledger

import (
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/configdelta"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// keptConfigs is how many of the configurations that it has sent a leader can send a delta from.
const keptConfigs = 128

// sentConfigs has the configurations that a leader has lately sent to one kind of node, oldest first.
type sentConfigs []*sentConfig

type sentConfig struct {
	*pb.Config
	// tag names it. An epoch would not, since a cluster whose log went back uses some epochs twice.
	tag uint64
	// toLater is the last delta that was made from it, or nil.
	toLater *pb.Config
}

// sendConfig adds the current configuration to a heartbeat's response. Only gateways are told of each worker.
func (nm *nodeManager) sendConfig(beat *pb.Heartbeat, response *pb.Response) {
	config, whole := nm.state.config, beat.Node.Role == roleGateway
	sent := &nm.shortConfigs
	if whole {
		sent = &nm.wholeConfigs
	}
	if len(*sent) == 0 || sent.newest().Epoch != config.Epoch {
		if !whole {
			config = withoutWorkers(config)
		}
		nm.lastConfigTag++
		*sent = append((*sent)[max(len(*sent)-keptConfigs, 0):], &sentConfig{Config: config, tag: nm.lastConfigTag})
	}
	response.Config, response.ConfigTag = sent.newest().Config, sent.newest().tag
	if delta := sent.deltaFrom(beat.ConfigTag); delta != nil {
		response.Config, response.ConfigIsDelta = delta, true
	}
}

func (s sentConfigs) newest() *sentConfig { return s[len(s)-1] }

// deltaFrom returns nil if it does not know the tag.
func (s sentConfigs) deltaFrom(tag uint64) *pb.Config {
	for _, base := range slices.Backward(s) {
		if base.tag != tag || tag == 0 {
			continue
		}
		if base.toLater.GetEpoch() != s.newest().Epoch {
			base.toLater = shallowCopy(s.newest().Config)
			configdelta.Subtract(base.toLater, base.Config)
		}
		return base.toLater
	}
	return nil
}

func withoutWorkers(config *pb.Config) *pb.Config {
	short := shallowCopy(config)
	short.JoinKeys = nil
	short.Nodes = nil
	for _, node := range config.Nodes {
		if node.Role != roleWorker {
			short.Nodes = append(short.Nodes, node)
		} else if !node.Lost {
			short.OmittedWorkers++
		}
	}
	return short
}
