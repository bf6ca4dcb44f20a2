package pki

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestATokenTrustsOnlyItsClustersGateways(t *testing.T) {
	ours, theirs := must(NewAuthority()), must(NewAuthority())
	forged := must(theirs.Issue("g", "gateway", ""))
	forged.Authority = ours.Certificate
	for name, test := range map[string]struct {
		server  Credentials
		trusted bool
	}{
		"our gateway":                 {must(ours.Issue("g", "gateway", "")), true},
		"our worker":                  {must(ours.Issue("w", "worker", "")), false},
		"their gateway":               {must(theirs.Issue("g", "gateway", "")), false},
		"theirs, under our authority": {forged, false},
	} {
		var state tls.ConnectionState
		for _, der := range must(test.server.keyPair()).Certificate {
			state.PeerCertificates = append(state.PeerCertificates, must(x509.ParseCertificate(der)))
		}
		if err := must(ClientTLS(ours.NewToken(0))).VerifyConnection(state); (err == nil) != test.trusted {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
