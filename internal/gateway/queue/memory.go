package queue

import (
	"fmt"
	"sync"

	"github.com/branchyard/branchyard/api"
)

// Memory
//
// Any gateway may be the last, and must then hold every tenant's open campaigns. So one accepts runs only if all that its
// directory lists would fit in its own memory. A tenant may have three times what it leaves free, so the next finds room.

const timesWhatIsLeft = 3

// memory divides a gateway's among the queue's uses.
type memory struct {
	total int64

	mutex sync.Mutex
	// reserved has, by tenant, the bytes of runs that are on their way into the directory.
	reserved map[string]int64
}

func (m *memory) forCampaigns() int64 { return m.total / 5 * 2 }

func (m *memory) forSpecs() int64 { return min(m.total/16, 512<<20) }

func (m *memory) forOneFile() int64 { return m.total / 4 }

func (m *memory) largeJobs() int {
	if m.total < 8<<30 {
		return 1
	}
	return 2
}

// reserveMemory makes room for a campaign to be open and to grow by some bytes, until the directory has heard of that.
func (t *scheduler) reserveMemory(c *campaign, bytes int64) (release func(), err error) {
	t.mutex.Lock()
	if t.openCampaign(c.Name()) != c {
		bytes += c.Bytes()
	}
	t.mutex.Unlock()
	m := &t.memory
	m.mutex.Lock()
	defer m.mutex.Unlock()
	own, all := t.listedBytes(t.tenant)
	for _, reserved := range m.reserved {
		all += reserved
	}
	if own += m.reserved[t.tenant]; own+bytes > timesWhatIsLeft*(m.forCampaigns()-all-bytes) {
		detail := fmt.Sprintf("a gateway has %d MiB of memory for all campaigns that are not done. They take %d, of which those of tenant %s take %d, "+
			"so it cannot add %.1f: queue fewer runs at once, or give the gateways more memory", m.forCampaigns()>>20, all>>20, t.tenant, own>>20, float64(bytes)/(1<<20))
		return nil, Refused{&api.Refusal{Quota: api.QuotaQueuedRuns, RetryAfterMs: 5000, Detail: detail}}
	}
	m.reserved[t.tenant] += bytes
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.reserved[t.tenant] -= bytes; m.reserved[t.tenant] == 0 {
			delete(m.reserved, t.tenant)
		}
	}, nil
}
