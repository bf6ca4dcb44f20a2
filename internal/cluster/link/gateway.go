package link

import "github.com/branchyard/branchyard/internal/cluster/wire"

// Gateway returns the node's own gateway, or the next that answers, or nil.
func (l *Link) Gateway() *wire.Client {
	for _, address := range l.gateways() {
		if client := l.node.Peers.To(address); client.Silence() < patience {
			return client
		}
	}
	return nil
}
