package access

import (
	"strings"
	"unicode/utf8"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// WithoutOwner returns the part of a mailbox's full name that limits.KeyLength bounds.
func WithoutOwner(fullName string) string {
	if owner, name, _ := strings.Cut(fullName, "/"); name != "" && len(owner) <= limits.NameLength {
		return name
	}
	return fullName
}

// QuoteSettings quotes those of a tenant's paths and commands that are not UTF-8, which JSON cannot carry.
func QuoteSettings(tenant *api.Tenant) {
	respell(tenant, func(text string) string {
		if utf8.ValidString(text) {
			return text
		}
		return api.QuotePath(text)
	})
}

// UnquoteSettings reverses QuoteSettings.
func UnquoteSettings(tenant *api.Tenant) {
	respell(tenant, func(text string) string {
		if plain, err := api.UnquotePath(text); err == nil && !utf8.ValidString(plain) {
			return plain
		}
		return text
	})
}

func respell(tenant *api.Tenant, spell func(string) string) {
	tenant.Rootfs = spell(tenant.Rootfs)
	for _, list := range [][]string{tenant.ReadPrefixes, tenant.WritePrefixes, tenant.RequiredCheck, tenant.CheckSetup, tenant.AllowHosts, tenant.Secrets} {
		for i, text := range list {
			list[i] = spell(text)
		}
	}
}
