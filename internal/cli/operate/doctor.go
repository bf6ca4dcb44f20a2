package operate

import (
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/internal/cli"
	"github.com/branchyard/branchyard/internal/worker/sandbox"
)

func newDoctor() *cobra.Command {
	return &cobra.Command{
		Use:     "doctor",
		Short:   "Check this machine for what a worker needs",
		Long:    "Check this machine, as this user, for what a worker needs. Exits 1 if it could run no agent at all.",
		Example: "  branchyard doctor",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			checks := sandbox.Doctor(command.Context())
			var verdict error
			for _, check := range checks {
				if !check.OK && check.Required {
					verdict = errors.New("this machine cannot run agents yet")
				}
			}
			return errors.Join(verdict, cli.Report(command, map[string]any{"ok": verdict == nil, "checks": checks}, func(out io.Writer) {
				for _, check := range checks {
					switch {
					case check.OK:
						cli.Row(out, "ok", check.Name)
					case check.Required:
						cli.Row(out, "MISSING", check.Name, check.Problem)
					default:
						cli.Row(out, "limited", check.Name, check.Problem)
					}
				}
			}))
		},
	}
}
