package pki

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
)

func stateOf(t *testing.T, c Credentials) (state tls.ConnectionState) {
	t.Helper()
	for _, der := range must(c.keyPair()).Certificate {
		state.PeerCertificates = append(state.PeerCertificates, must(x509.ParseCertificate(der)))
	}
	return state
}

func TestAJoinKeyVouchesForWorkersAndNothingElse(t *testing.T) {
	ours, theirs := must(NewAuthority()), must(NewAuthority())
	token, private := ours.NewToken(0), must(NewKey())
	key, public := must(ours.NewJoinKey(token, 3)), must(parseKey(private)).Public()
	// signed is what someone makes who has a salt and a token, and claims that the authority certified the result.
	signed := func(role, token, certificate string) Credentials {
		signing := signingKey(token, key.Salt)
		claimed := must(x509.ParseCertificate(decode(certificate)))
		claimed.PublicKey = signing.Public()
		leaf := must(sign(nodeTemplate(9, "node", role, ""), public, &tls.Certificate{Leaf: claimed, PrivateKey: signing}))
		return Credentials{Authority: ours.Authority, Certificate: leaf + certificate, Key: private}
	}
	node := must(must(ours.Issue("store-1", "store", "")).Mutual())
	for name, test := range map[string]struct {
		peer    Credentials
		trusted bool
	}{
		"a worker":                  {signed("worker", token, key.Certificate), true},
		"a sequencer":               {signed("sequencer", token, key.Certificate), false},
		"another signer":            {signed(roleSigner, token, key.Certificate), false},
		"without the token":         {signed("worker", "guess", key.Certificate), false},
		"under another cluster":     {signed("worker", token, must(theirs.NewJoinKey(token, 3)).Certificate), false},
		"under a node's key":        {signed("worker", token, must(ours.Issue("w", "worker", "")).Certificate), false},
		"a node of another cluster": {must(theirs.Issue("store-2", "store", "")), false},
	} {
		if err := node.VerifyConnection(stateOf(t, test.peer)); (err == nil) != test.trusted {
			t.Errorf("%s: %v", name, err)
		}
	}
	if _, generation := Peer(stateOf(t, signed("worker", token, key.Certificate)).PeerCertificates); generation != 3 {
		t.Errorf("a worker of generation 3 passes for %d", generation)
	}
}

func TestATokenRefusesGatewaysThatWereRetiredBeforeIt(t *testing.T) {
	authority := must(NewAuthority())
	verify := must(ClientTLS(authority.NewToken(2))).VerifyConnection
	for generation := range uint32(4) {
		gateway := must(authority.IssueIn(generation, "g", "gateway", ""))
		if err := verify(stateOf(t, gateway)); (err == nil) != (generation >= 2) {
			t.Errorf("generation %d: %v", generation, err)
		}
	}
}
