package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/pflag"

	"github.com/branchyard/branchyard/api"
)

// secretFlags reads --secret, and the --for-host flags that follow each.
type secretFlags []secretFlag

type secretFlag struct {
	variable string
	hosts    []string
}

func (s *secretFlags) declare(flags *pflag.FlagSet) {
	flags.Func("secret", "give its runs `NAME`=VALUE, or NAME from this environment, masked in output (repeatable)", func(variable string) error {
		if variable != "" {
			*s = append(*s, secretFlag{variable: variable})
		}
		return nil
	})
	flags.Func("for-host", "hide the --secret just before it from runs, and put it only into requests to this `HOST` (repeatable)", func(host string) error {
		if len(*s) == 0 {
			return errors.New("it must follow the --secret that it hides")
		}
		last := &(*s)[len(*s)-1]
		last.hosts = append(last.hosts, host)
		return nil
	})
}

func (s secretFlags) fill(tenant *api.Tenant) error {
	for _, secret := range s {
		pair := []string{secret.variable}
		if err := fillFromEnvironment("--secret", pair); err != nil {
			return err
		}
		if name, value, _ := strings.Cut(pair[0], "="); len(secret.hosts) > 0 {
			tenant.HiddenKeys = append(tenant.HiddenKeys, &api.HiddenKey{Name: name, Value: value, Hosts: secret.hosts})
		} else {
			tenant.Secrets = append(tenant.Secrets, pair[0])
		}
	}
	return nil
}

// printSecrets says which secrets were hidden, in case one --for-host was meant for several.
func printSecrets(out io.Writer, tenant *api.Tenant) {
	for _, key := range tenant.HiddenKeys {
		fmt.Fprintf(out, "%s is hidden from runs, and goes only to %s.\n", Inert(key.Name), Inert(strings.Join(key.Hosts, " and ")))
	}
	for _, name := range tenant.Secrets {
		fmt.Fprintf(out, "Runs can read %s, since no --for-host follows it.\n", Inert(name))
	}
}
