package e2e

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/pki"
)

func TestARemovedGatewaysFileConvincesNoClient(t *testing.T) {
	c := up(t, "--stores", "1", "--workers", "1")
	folder := succeeds(identity.Open(c.dir))(t)
	token := succeeds(folder.AdminToken())(t)
	handshake := func(address string) error {
		conn, err := tls.Dial("tcp", address, succeeds(pki.ClientTLS(token))(t))
		if err == nil {
			conn.Close()
		}
		return err
	}

	// A gateway uses TLS at any name but "localhost", so this spelling gets it on loopback.
	free := succeeds(net.Listen("tcp", "127.0.0.1:0"))(t)
	address := strings.Replace(free.Addr().String(), "127.0.0.1", "LOCALHOST", 1)
	settings := succeeds(identity.ReadSettings(folder.SettingsPath("gateway-2")))(t)
	file := strings.ReplaceAll(c.read(folder.SettingsPath("gateway-2")), settings.HTTPAddress, address)
	c.ok("node", "stop", "gateway-2")
	config := writeFiles(t, "node.json", file) + "/node.json"
	gateway := c.command(t.Context(), "serve", "--config", config, "--data", t.TempDir())
	c.must(errors.Join(free.Close(), gateway.Start()))
	t.Cleanup(func() { _ = gateway.Wait() })
	eventually(t, "the gateway serves TLS", func() bool { return handshake(address) == nil })
	c.python(`
import sys
from branchyard.cluster import Cluster
assert Cluster(["https://" + sys.argv[1]], sys.argv[2]).start("true").wait().committed`, address, token)

	c.ok("node", "stop", "--kill", "sequencer-1")
	for range 10 {
		c.must(handshake(address))
	}
	c.ok("node", "remove", "gateway-2")
	// A gateway asks every sequencer, so one failure shows that all refuse it.
	eventually(t, "clients refuse the gateway", func() bool {
		err := handshake(address)
		return err != nil && strings.Contains(err.Error(), "cannot reach a sequencer, or has been removed")
	})
	// A caller that asks for this name is always offered the certificate that clients trust.
	_, err := tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true, ServerName: pki.ServerName})
	contains(t, fmt.Sprint(err), "remote error")
	c.python(`
import sys
from branchyard.cluster import Cluster
for _ in range(8):
    assert Cluster(["https://" + sys.argv[1], sys.argv[3]], sys.argv[2]).start("true").wait().committed`,
		address, token, succeeds(identity.ReadSettings(folder.SettingsPath("gateway-1")))(t).HTTPAddress)

	probe := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	eventually(t, "a probe is told that the gateway does not serve", func() bool {
		response, err := probe.Get("https://" + address + "/healthz")
		c.must(err)
		defer response.Body.Close()
		return response.StatusCode == http.StatusServiceUnavailable
	})

	own := httptest.NewUnstartedServer(http.NotFoundHandler())
	own.TLS = &tls.Config{Certificates: succeeds(settings.Credentials.Mutual())(t).Certificates}
	own.StartTLS()
	defer own.Close()
	if handshake(own.Listener.Addr().String()) == nil {
		t.Error("a client accepted the key in the gateway's file")
	}
}
