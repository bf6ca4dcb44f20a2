package secrets

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/access"
)

// Placeholder is what a run gets in place of a hidden key. It follows from the name alone, so it tells nothing of the
// value, and still serves after a move, a snapshot or a change of the value. None is the start of another.
func Placeholder(name string) string {
	digest := sha256.Sum256([]byte(name))
	return fmt.Sprintf("branchyard-hidden-key-%x", digest[:12])
}

// Variables returns what a tenant's programs are given: its plain secrets, and a placeholder for each hidden key.
func Variables(tenant *api.Tenant) []string {
	pairs := slices.Clip(tenant.Secrets)
	for _, key := range tenant.HiddenKeys {
		pairs = append(pairs, key.Name+"="+Placeholder(key.Name))
	}
	return pairs
}

// Replace gives a tenant new secrets of both kinds, and allows the hosts of the hidden ones. Its errors show no value.
func Replace(tenant *api.Tenant, plain []string, hidden []*api.HiddenKey) error {
	tenant.Secrets, tenant.HiddenKeys = plain, nil
	for _, key := range hidden {
		key = &api.HiddenKey{Name: key.Name, Value: strings.TrimSpace(key.Value), Hosts: key.Hosts} // a file often ends in a newline
		if err := checkKey(key, tenant); err != nil {
			return err
		}
		for _, host := range key.Hosts {
			destination, err := access.ParseDestination(host)
			if err != nil {
				return fmt.Errorf("the hidden key %s needs one host's name or address, with an optional :PORT: %w", key.Name, err)
			}
			allowed, err := access.ParseHosts(tenant.AllowHosts)
			if err != nil {
				return err
			} else if !allowed.Permits(destination) {
				tenant.AllowHosts = append(slices.Clip(tenant.AllowHosts), host)
			}
		}
		tenant.HiddenKeys = append(tenant.HiddenKeys, key)
	}
	return nil
}

// checkKey judges a key that is to join a tenant's secrets.
func checkKey(key *api.HiddenKey, tenant *api.Tenant) error {
	switch {
	case key.Name == "" || strings.ContainsAny(key.Name, "=\x00"):
		return fmt.Errorf("a hidden key needs the name of a variable, with no %q", "=")
	case key.Value == "":
		return fmt.Errorf("the hidden key %s is empty", key.Name)
	case strings.ContainsFunc(key.Value, unicode.IsControl):
		return fmt.Errorf("the hidden key %s has a line break or another control character, which no header can carry", key.Name)
	case len(key.Value) < shortestLine:
		return fmt.Errorf("the hidden key %s has fewer than %d bytes, so masking it would spoil replies", key.Name, shortestLine)
	case len(key.Hosts) == 0:
		return fmt.Errorf("the hidden key %s names no host", key.Name)
	}
	for _, pair := range Variables(tenant) {
		name, value, _ := strings.Cut(pair, "=")
		if name == key.Name {
			return fmt.Errorf("the secret %s is given twice: for several hosts, repeat only --for-host", name)
		} else if slices.Contains(tenant.Secrets, pair) && strings.Contains(value, key.Value) {
			return fmt.Errorf("the hidden key %s is also in the secret %s, which runs can read", key.Name, name)
		}
	}
	return nil
}
