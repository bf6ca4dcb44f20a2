package worker

import (
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/worker/sandbox"
	"github.com/branchyard/branchyard/internal/worker/sandbox/egress"
	"github.com/branchyard/branchyard/internal/worker/sandbox/hiddenkey"
)

// addProxy lets a command, whose root is settled, reach its tenant's hosts and use its hidden keys.
func (w *worker) addProxy(c *lifecycle.Command, command *sandbox.Command) (err error) {
	proxy := egress.New(func() []string { return c.CurrentTenant().AllowHosts })
	if command.Proxy = proxy.Serve; len(c.Tenant.HiddenKeys) > 0 {
		proxy.Interceptor = hiddenkey.New(w.authority, func() []*api.HiddenKey { return c.CurrentTenant().HiddenKeys })
		command.Trust, err = w.authority.Trust(command.Rootfs, command.ImageEnv)
	}
	return err
}
