package operate

import (
	"errors"
	"regexp"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cli"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

func newRetain() *cobra.Command {
	var age string
	command := &cobra.Command{
		Use:   "retain [VERSIONS | all] [--age DURATION]",
		Short: "Set how many versions stay readable",
		Long: `Set how many of the newest versions stay readable, or for how long. With both, a version stays while either
keeps it. Older snapshots are collected and cannot be brought back, and older receipts are abridged. A live
branch's snapshot is never collected. Each call replaces the last. A new cluster retains all.`,
		Example: "  branchyard retain --age 30d\n  branchyard retain 10000000\n  branchyard retain all",
		Args:    cobra.MaximumNArgs(1),
		RunE: cli.Connected(func(c cli.Call) (err error) {
			var versions uint64
			byAge := c.Flags().Changed("age")
			switch {
			case len(c.Operands) == 0 && !byAge:
				return cli.UsageError(`give a number of versions, --age, or "all"`)
			case len(c.Operands) == 0:
			case c.Operands[0] == "all" && byAge:
				return cli.UsageError(`"all" keeps every version, so it takes no --age`)
			case c.Operands[0] != "all":
				if versions, err = strconv.ParseUint(c.Operands[0], 10, 64); err != nil || versions == 0 {
					return cli.UsageError(`%q is neither a positive number nor "all"`, c.Operands[0])
				}
			}
			if byAge {
				return retainAge(c, age, versions)
			}
			return c.Cluster.Configure(c.Context(), &api.ConfigureRequest{KeepVersions: &versions})
		}),
	}
	command.Flags().StringVar(&age, "age", "", "keep the versions of the last `DURATION`, such as 90m, 12h or 30d")
	return command
}

func retainAge(c cli.Call, text string, versions uint64) error {
	age, err := parseAge(text)
	if err != nil || age < time.Second || age > limits.RetainedAge {
		return cli.UsageError("--age %q is not a duration from 1s to 100 years, such as 90m, 12h or 30d", text)
	}
	if caller, err := c.Cluster.Ping(c.Context()); err != nil {
		return err
	} else if caller.OldestRelease < upgrade.This {
		return errors.New("retaining by age has to wait until every node is upgraded")
	}
	seconds := uint64((age + time.Second - 1) / time.Second)
	return c.Cluster.Configure(c.Context(), &api.ConfigureRequest{KeepAge: &api.KeepAge{Seconds: seconds, Versions: versions}})
}

// parseAge is time.ParseDuration, with whole days allowed in front.
func parseAge(text string) (time.Duration, error) {
	parts := regexp.MustCompile(`^(\d{1,5})d(\d.*)?$`).FindStringSubmatch(text)
	if parts == nil {
		return time.ParseDuration(text)
	}
	days, _ := strconv.Atoi(parts[1])
	return time.ParseDuration(strconv.Itoa(24*days) + "h" + parts[2])
}
