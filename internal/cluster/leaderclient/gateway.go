package leaderclient

import "github.com/branchyard/branchyard/internal/cluster/rpc"

// Gateway returns the node's own gateway, or the next that answers, or nil.
func (l *Link) Gateway() *rpc.Client {
	for _, address := range l.gateways() {
		if client := l.node.Peers.To(address); !client.Silent() {
			return client
		}
	}
	return nil
}

// Gateways returns all that answer, with the node's own first.
func (l *Link) Gateways() (answering []*rpc.Client) {
	for _, address := range l.gateways() {
		if client := l.node.Peers.To(address); !client.Silent() {
			answering = append(answering, client)
		}
	}
	return answering
}
