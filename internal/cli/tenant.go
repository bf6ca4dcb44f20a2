package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

func newTenant() *cobra.Command {
	return Family("tenant", "Manage tenants, their shares and their tokens",
		newTenantSet(),
		&cobra.Command{
			Use: "list", Short: "List tenants", Example: "  branchyard tenant list --json", Args: cobra.NoArgs, RunE: Connected(listTenants),
		},
		&cobra.Command{
			Use:     "token NAME",
			Short:   "Print a new token for a tenant; the cluster keeps only its hash",
			Example: "  BRANCHYARD_TOKEN=$(branchyard tenant token red) branchyard run -- true",
			Args:    cobra.ExactArgs(1),
			RunE: Connected(func(c Call) error {
				token, err := c.Cluster.CreateToken(c.Context(), c.Operands[0])
				if err != nil {
					return err
				}
				return Report(c.Command, map[string]any{"tenant": c.Operands[0], "token": token}, func(out io.Writer) { Row(out, token) })
			}),
		},
		&cobra.Command{
			Use:     "revoke NAME [TOKEN]",
			Short:   "Revoke one of a tenant's tokens, or all of them",
			Example: "  branchyard tenant revoke red",
			Args:    cobra.RangeArgs(1, 2),
			RunE:    Connected(func(c Call) error { return c.Cluster.RevokeTokens(c.Context(), c.Operands[0], c.arg(1)) }),
		},
		newTenantPause("pause", "Refuse a tenant's new runs, and let none of its live ones commit", true),
		newTenantPause("resume", "Let a paused tenant run again", false),
	)
}

// tenantFields maps the flags whose names are not simply those of their fields.
var tenantFields = map[string]string{
	"read-prefix": "read_prefixes", "write-prefix": "write_prefixes", "allow-host": "allow_hosts", "secret": "secrets", "for-host": "hidden_keys",
	"memory": "memory_bytes", "scratch": "scratch_bytes", "cache": "cache_bytes", "max-timeout": "max_timeout_ms",
}

func newTenantSet() *cobra.Command {
	tenant := &api.Tenant{}
	var check, setup string
	var secrets secretFlags
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "set NAME",
		Short: "Create a tenant, or change one while it runs",
		Long: `Create or change a tenant. Only the settings that are given change. A quota of 0 means its default.
A repeatable flag replaces the whole list, and an empty value clears it.
Runs cannot read a secret that --for-host follows. They get a placeholder, and the proxy puts the secret in its place in
the headers of HTTPS requests to that host, which is added to the allowed ones.`,
		Example: "  branchyard tenant set red --weight 2 --max-live-runs 500\n  branchyard tenant set red --secret API_KEY --for-host api.example.com",
		Args:    cobra.ExactArgs(1),
	}
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.Uint32Var(&tenant.Weight, "weight", 1, "its share of a saturated cluster, relative to other tenants")
	flags.Uint32Var(&tenant.MaxLiveRuns, "max-live-runs", 0, fmt.Sprintf("runs with no receipt yet (default %d)", limits.DefaultLiveRuns))
	flags.Uint32Var(&tenant.MaxQueuedRuns, "max-queued-runs", 0, fmt.Sprintf("runs in its queue and campaigns (default %d)", limits.DefaultQueuedRuns))
	flags.Var((*byteSize)(&tenant.MaxBytes), "max-bytes", "bytes that its commits, and its runs' output and kept changes, may take (default: no limit)")
	flags.Uint32Var(&tenant.MaxReads, "max-reads", 0, fmt.Sprintf("keys that one run may read (default %d)", limits.DefaultReads))
	flags.DurationVar(&timeout, "max-timeout", 0, "the longest time limit that a run may ask for (default 24h)")
	flags.Var((*byteSize)(&tenant.MemoryBytes), "memory", fmt.Sprintf("memory of one run (default %s)", humanize.IBytes(limits.DefaultMemoryBytes)))
	flags.Var((*byteSize)(&tenant.ScratchBytes), "scratch", fmt.Sprintf(
		"temporary files of one run (default twice --memory), and as much again in its branch (default %s)",
		humanize.IBytes(limits.CommitBytes)))
	flags.Var((*byteSize)(&tenant.CacheBytes), "cache", fmt.Sprintf(
		"its build cache on each worker (default %s), and as much again for its checks", humanize.IBytes(limits.DefaultCacheBytes)))
	flags.Uint32Var(&tenant.MaxProcesses, "max-processes", 0, fmt.Sprintf("processes and threads of one run (default %d)", limits.DefaultProcesses))
	flags.StringArrayVar(&tenant.ReadPrefixes, "read-prefix", nil, "let it read only under this path (repeatable)")
	flags.StringArrayVar(&tenant.WritePrefixes, "write-prefix", nil, "let it write only under this path (repeatable)")
	flags.BoolVar(&tenant.AllowApply, "allow-apply", false, "let it land kept changes whose reads were not validated")
	flags.BoolVar(&tenant.DryRunsOnly, "dry-runs-only", false, "let it make only dry runs, so that only the operator lands its work")
	flags.StringVar(&check, "required-check", "", "a shell command that must pass in each branch before it lands")
	flags.StringVar(&setup, "check-setup", "", "a shell command that fills /cache for its checks; the result is kept while all that it read is unchanged")
	flags.Uint32Var(&tenant.CheckBatch, "check-batch", 1, "how many waiting runs may share one required check, and land together")
	flags.StringArrayVar(&tenant.AllowHosts, "allow-host", nil, "a host that its runs may reach through the proxy (repeatable)")
	secrets.declare(flags)
	flags.StringVar(&tenant.Image, "image", "", "the image that its sandboxes have as their root, in place of --rootfs")
	flags.StringVar(&tenant.Rootfs, "rootfs", "", "the absolute path of a folder on every worker, to use as the sandbox's root")
	command.Flags().AddFlagSet(flags)
	command.RunE = Connected(func(c Call) (err error) {
		if tenant.Weight == 0 {
			return UsageError("--weight must be at least 1; `tenant pause` stops a tenant")
		}
		if timeout < 0 || timeout > limits.MaxTimeout {
			return UsageError("--max-timeout must be between 0 and %v", limits.MaxTimeout)
		}
		tenant.Name, tenant.RequiredCheck, tenant.MaxTimeoutMs = c.Operands[0], shell(check), uint32(timeout.Milliseconds())
		tenant.CheckSetup = shell(setup)
		for _, list := range []*[]string{&tenant.ReadPrefixes, &tenant.WritePrefixes, &tenant.AllowHosts} {
			*list = slices.DeleteFunc(*list, func(item string) bool { return item == "" })
		}
		if err := secrets.fill(tenant); err != nil {
			return err
		}
		given := []string{"name"}
		flags.VisitAll(func(flag *pflag.Flag) {
			if flag.Changed {
				given = append(given, cmp.Or(tenantFields[flag.Name], strings.ReplaceAll(flag.Name, "-", "_")))
			}
		})
		return setTenant(c, tenant, given...)
	})
	return command
}

// fillFromEnvironment turns each bare NAME into NAME=VALUE, which keeps the value off the command line.
func fillFromEnvironment(flag string, variables []string) error {
	for i, variable := range variables {
		if !strings.Contains(variable, "=") {
			value, set := os.LookupEnv(variable)
			if !set {
				return UsageError("%s %s: no such variable is set here", flag, variable)
			}
			variables[i] += "=" + value
		}
	}
	return nil
}

func newTenantPause(name, short string, paused bool) *cobra.Command {
	return &cobra.Command{
		Use: name + " NAME", Short: short, Example: "  branchyard tenant " + name + " red", Args: cobra.ExactArgs(1),
		RunE: Connected(func(c Call) error {
			return setTenant(c, &api.Tenant{Name: c.Operands[0], Paused: paused}, "paused")
		}),
	}
}

func setTenant(c Call, tenant *api.Tenant, fields ...string) error {
	tenant, err := c.Cluster.SetTenant(c.Context(), tenant, fields...)
	if err != nil {
		return err
	}
	return Report(c.Command, tenant, func(out io.Writer) {
		if printTenants(out, tenant); slices.Contains(fields, "hidden_keys") {
			printSecrets(out, tenant)
		}
		for _, other := range tenant.ShadowedFor {
			fmt.Fprintf(out, "%s already had a mailbox called %s, and keeps it. To reach this tenant it sends to tenant:%[2]s.\n", Inert(other), tenant.Name)
		}
	})
}

func listTenants(c Call) error {
	tenants, err := c.Cluster.Tenants(c.Context())
	if err != nil {
		return err
	}
	return Report(c.Command, &api.TenantList{Tenants: tenants}, func(out io.Writer) { printTenants(out, tenants...) })
}

func printTenants(out io.Writer, tenants ...*api.Tenant) {
	Row(out, "TENANT", "WEIGHT", "STATE", "MAX LIVE RUNS", "MAX READS", "MAX BYTES")
	for _, t := range tenants {
		state, bytes := "active", "no limit"
		if t.Paused {
			state = "paused"
		} else if t.DryRunsOnly {
			state = "dry runs only"
		}
		if t.MaxBytes > 0 {
			bytes = humanize.IBytes(t.MaxBytes)
		}
		Row(out, t.Name, t.Weight, state, cmp.Or(t.MaxLiveRuns, limits.DefaultLiveRuns), cmp.Or(t.MaxReads, limits.DefaultReads), bytes)
	}
}

// byteSize is a flag such as 512MiB.
type byteSize uint64

func (s *byteSize) Type() string   { return "size" }
func (s *byteSize) String() string { return fmt.Sprint(uint64(*s)) }
func (s *byteSize) Set(text string) error {
	bytes, err := humanize.ParseBytes(text)
	if err != nil {
		return errors.New("give a size such as 512MiB or 2GB")
	}
	*s = byteSize(bytes)
	return nil
}
