package bench

import (
	"testing"

	"github.com/branchyard/branchyard/api"
)

func TestCoresCountOnceForEachMachineWithASoundWorker(t *testing.T) {
	nodes := []*api.NodeStatus{
		{Role: "worker", State: "up", Address: "a:1", Cores: 4}, {Role: "worker", State: "up", Address: "a:2", Cores: 4},
		{Role: "worker", State: "up", Address: "b:1", Cores: 2}, {Role: "worker", State: "lost", Address: "c:1", Cores: 8},
		{Role: "store", State: "up", Address: "d:1", Cores: 16},
	}
	if cores := coresOf(nodes); cores != 6 {
		t.Errorf("it counts %d", cores)
	}
}
