package gateway

import (
	"context"
	"testing"
)

func TestACallEndsBeforeItBeginsWhileTheGatewayIsCutOff(t *testing.T) {
	var c contact
	connected, cutOff := context.WithCancel(t.Context())
	c.current.Store(&connected)
	earlier, cancel := c.bound(t.Context())
	defer cancel()
	if earlier.Err() != nil {
		t.Fatal("a call ended while the gateway was connected")
	}
	cutOff()
	<-earlier.Done()
	later, cancel := c.bound(t.Context())
	defer cancel()
	if later.Err() == nil {
		t.Fatal("a call could be sent after the gateway was cut off")
	}
}
