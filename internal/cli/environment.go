package cli

import (
	"errors"
	"os"
	"strings"

	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/folder"
)

// fromEnvironment returns the options for the cluster that BRANCHYARD_ADDR (gateways, separated by commas or
// spaces) and BRANCHYARD_TOKEN name. What they leave out comes from the cluster's folder, BRANCHYARD_DIR.
// The folder's token is never sent to an address that did not come from the folder.
func fromEnvironment() (client.Options, error) {
	options := client.Options{
		Addresses: strings.Fields(strings.ReplaceAll(os.Getenv("BRANCHYARD_ADDR"), ",", " ")),
		Token:     strings.TrimSpace(os.Getenv("BRANCHYARD_TOKEN")),
	}
	if len(options.Addresses) > 0 {
		if options.Token == "" {
			return options, errors.New("BRANCHYARD_ADDR is set, so BRANCHYARD_TOKEN must be too")
		}
		return options, nil
	}
	dir, err := folder.Default()
	if err != nil {
		return options, err
	}
	cluster, err := folder.Open(dir)
	if err != nil {
		return options, err
	}
	if options.Addresses = cluster.Gateways(); options.Token == "" {
		options.Token, err = cluster.AdminToken()
	}
	return options, err
}
