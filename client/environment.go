package client

import (
	"errors"
	"os"
	"strings"

	"github.com/branchyard/branchyard/internal/cluster/identity"
)

// FromEnvironment returns the options for the cluster that the command line would use: the gateways in
// BRANCHYARD_ADDR, separated by commas or spaces, or else the local cluster in BRANCHYARD_DIR.
// BRANCHYARD_TOKEN is needed for the first, and replaces the operator's token for the second.
func FromEnvironment() (Options, error) {
	token := strings.TrimSpace(os.Getenv("BRANCHYARD_TOKEN"))
	if addresses := strings.Fields(strings.ReplaceAll(os.Getenv("BRANCHYARD_ADDR"), ",", " ")); len(addresses) > 0 {
		if token == "" {
			return Options{}, errors.New("BRANCHYARD_ADDR is set, so BRANCHYARD_TOKEN is needed too")
		}
		return Options{Addresses: addresses, Token: token}, nil
	}
	dir, err := identity.Default()
	if err != nil {
		return Options{}, err
	}
	return fromFolder(dir, token)
}

// FromFolder returns the operator's options for the cluster whose folder is dir.
func FromFolder(dir string) (Options, error) { return fromFolder(dir, "") }

func fromFolder(dir, token string) (Options, error) {
	cluster, err := identity.Open(dir)
	if err != nil {
		return Options{}, err
	}
	if token == "" {
		token, err = cluster.AdminToken()
	}
	return Options{Addresses: cluster.Gateways(), Token: token}, err
}
