// Package image says what an OCI image must be like to serve as a sandbox's root, and where a cluster keeps it.
//
// The cluster's configuration maps names to digests. The rest is in context keys that no tenant can see: a manifest
// for each digest, and a key for each part of a layer. A part's bytes never pass through the leader. They are staged
// as the output of the run that puts its key, and stores keep that output for as long as the key names it.
package image

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// Limits on one image.
const (
	PartBytes   = 8 << 20
	MaxBytes    = 32 << 30 // of its layers, unpacked
	maxEntries  = 2_000_000
	maxLayers   = 256
	maxParts    = MaxBytes/PartBytes + maxLayers
	configBytes = 512 << 10
)

// The prefixes of its context keys.
const (
	ManifestPrefix = keys.ImagePrefix + "manifest/"
	PartPrefix     = keys.ImagePrefix + "part/"
)

// PartKey returns the context key of the part that has this hash.
func PartKey(hash []byte) string { return PartPrefix + hex.EncodeToString(hash) }

// Digest returns the digest of the image that has this configuration.
func Digest(config []byte) string { return fmt.Sprintf("sha256:%x", sha256.Sum256(config)) }

// Allows reports whether a tenant may use an image.
func Allows(image *api.Image, tenant string) bool {
	return len(image.Tenants) == 0 || slices.Contains(image.Tenants, tenant)
}

// Find returns the image of some name among those of a configuration, if a tenant may use it.
func Find(images []*api.Image, name, tenant string) (*api.Image, error) {
	byName := func(image *api.Image, name string) int { return strings.Compare(image.Name, name) }
	if at, found := slices.BinarySearchFunc(images, name, byName); found && Allows(images[at], tenant) {
		return images[at], nil
	}
	return nil, fmt.Errorf("there is no image %.200q for the tenant %q: see `branchyard image list`", name, tenant)
}

// SandboxDigest changes with whatever a tenant's settings put in a sandbox: its root, its secrets, its hosts and what
// its set-up step leaves. A worker of release 0.5 knows of no such step, so no check of its then counts.
func SandboxDigest(images []*api.Image, tenant *api.Tenant) []byte {
	root, _ := Find(images, tenant.Image, tenant.Name) // most tenants have none
	settings := fmt.Appendf(nil, "%q %q %q %q", root.GetDigest(), tenant.Rootfs, tenant.Secrets, tenant.AllowHosts)
	for _, word := range tenant.CheckSetup {
		settings = fmt.Appendf(settings, " %q", word)
	}
	for _, key := range tenant.HiddenKeys {
		settings = fmt.Appendf(settings, " key %q %q %q", key.Name, key.Value, key.Hosts)
	}
	digest := sha256.Sum256(settings)
	return digest[:]
}

// Config is the part of an OCI configuration that matters here.
type Config struct {
	OS           string `json:"os"`
	Architecture string `json:"architecture"`
	Runtime      struct {
		Env []string `json:"Env"`
	} `json:"config"`
	RootFS struct {
		DiffIDs []string `json:"diff_ids"`
	} `json:"rootfs"`
}

// ParseConfig accepts the configuration of an image that has so many layers.
func ParseConfig(text []byte, layers int) (*Config, error) {
	if len(text) > configBytes {
		return nil, fmt.Errorf("the image's configuration has %d bytes, and at most %d are allowed", len(text), configBytes)
	}
	config := &Config{}
	if err := json.Unmarshal(text, config); err != nil {
		return nil, fmt.Errorf("the image's configuration is not valid: %w", err)
	}
	unfit := func(pair string) bool { return strings.IndexByte(pair, '=') < 1 || strings.ContainsRune(pair, 0) }
	switch {
	case config.OS != "" && config.OS != "linux":
		return nil, fmt.Errorf("the image is for %.50q, and not for Linux", config.OS)
	case layers == 0 || layers > maxLayers:
		return nil, fmt.Errorf("the image has %d layers, and must have from 1 to %d", layers, maxLayers)
	case layers != len(config.RootFS.DiffIDs):
		return nil, fmt.Errorf("the image has %d layers, but its configuration names %d", layers, len(config.RootFS.DiffIDs))
	case slices.ContainsFunc(config.Runtime.Env, unfit):
		return nil, errors.New("each of the image's environment variables must be NAME=VALUE")
	}
	return config, nil
}

// CheckManifest accepts a manifest whose layers have yet to be read.
func CheckManifest(manifest *api.ImageManifest) error {
	var parts [][]byte
	for _, layer := range manifest.GetLayers() {
		parts = append(parts, layer.GetParts()...)
	}
	if len(parts) > maxParts || slices.ContainsFunc(parts, func(hash []byte) bool { return len(hash) != sha256.Size }) {
		return fmt.Errorf("an image has at most %d parts, each named by its SHA-256", maxParts)
	}
	_, err := ParseConfig(manifest.GetConfig(), len(manifest.GetLayers()))
	return err
}

// PartKeys returns the context keys of a manifest's parts.
func PartKeys(manifest *api.ImageManifest) (names []string) {
	for _, layer := range manifest.Layers {
		for _, hash := range layer.GetParts() {
			names = append(names, PartKey(hash))
		}
	}
	return names
}
