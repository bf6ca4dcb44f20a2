package main

import (
	"crypto/tls"
	"errors"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/pki"
)

// makeTrust returns a token for a new cluster, and what its gateways show by the name in a rule. That is nil for no TLS.
func makeTrust(certificate string) (token string, config *tls.Config, err error) {
	own, ownErr := pki.NewAuthority()
	other, otherErr := pki.NewAuthority()
	if err := errors.Join(ownErr, otherErr); err != nil {
		return "", nil, err
	}
	token, signer, role := own.NewToken(0), own, identity.Gateway
	switch certificate {
	case "":
		return token, nil, nil
	case "foreign", "borrowed":
		signer = other
	case "worker":
		role = identity.Worker
	case "retired":
		token = own.NewToken(1)
	}
	credentials, err := signer.IssueIn(0, "node", role, "")
	if err != nil {
		return "", nil, err
	}
	if certificate == "borrowed" {
		credentials.Authority = own.Authority
	}
	if config, err = credentials.Mutual(); err != nil {
		return "", nil, err
	}
	config.ClientAuth, config.VerifyConnection, config.NextProtos = tls.NoClientCert, nil, []string{"h2", "http/1.1"}
	return token, config, nil
}
