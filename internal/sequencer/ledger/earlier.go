package ledger

import (
	"slices"
	"sort"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/secrets"
)

// Earlier settings
//
// A setting makes no version, and an archiver may see it long after it changed. So the ledger remembers what each recent
// change replaced, and a restore undoes those that came after its version. See journal/bugs/restore-takes-later-settings.md.

const maxEarlier, maxEarlierBytes = 4096, 1 << 20

// rememberReplaced comes before a change is applied.
func (s *State) rememberReplaced(change *pb.Reconfigured) {
	was := &pb.EarlierSetting{Head: s.head}
	switch {
	case change.SetTenant != nil && s.tenants[change.SetTenant.Name] == nil:
		was.NoTenant = change.SetTenant.Name
	case change.SetTenant != nil:
		was.Tenant = s.tenants[change.SetTenant.Name].CloneVT()
		was.HadSecrets = secrets.Strip(was.Tenant)
	case change.SetImage != nil:
		was.Image = &api.Image{Name: change.SetImage.Name}
		if i := slices.IndexFunc(s.config.Images, func(old *api.Image) bool { return old.Name == was.Image.Name }); i >= 0 {
			was.Image = s.config.Images[i]
		}
	case change.KeepVersions != nil:
		was.KeepVersions, was.KeepSeconds = new(s.config.KeepVersions), s.config.KeepSeconds
	default:
		return
	}
	s.earlier = append(s.earlier, was)
	size := 0
	for i, setting := range slices.Backward(s.earlier) {
		if size += setting.SizeVT(); size > maxEarlierBytes || len(s.earlier)-i > maxEarlier {
			s.earlier = slices.Concat([]*pb.EarlierSetting{{Head: setting.Head, Forgotten: true}}, s.earlier[i+1:]) // a snapshot may have the old list
			return
		}
	}
}

// replacedAfter returns the end of a list: the settings that were replaced once a later version than this had landed.
func replacedAfter(all []*pb.EarlierSetting, version uint64) []*pb.EarlierSetting {
	return slices.Clip(all[sort.Search(len(all), func(i int) bool { return all[i].Head > version }):])
}

// RewindSettings gives an archived ledger the settings that it had just before the commit after a version.
// It returns that version, or a later one if the ledger had forgotten so much.
func RewindSettings(left *pb.LedgerSnapshot, version uint64) uint64 {
	config := left.Config
	for _, was := range slices.Backward(replacedAfter(left.EarlierSettings, version)) {
		switch {
		case was.Forgotten:
			return was.Head
		case was.NoTenant != "":
			config.Tenants = slices.DeleteFunc(config.Tenants, func(t *api.Tenant) bool { return t.Name == was.NoTenant })
			noteSecrets(left, was.NoTenant, false)
		case was.Tenant != nil:
			config.Tenants = withNamed(config.Tenants, was.Tenant)
			noteSecrets(left, was.Tenant.Name, was.HadSecrets)
		case was.Image != nil:
			config.Images = withImage(config.Images, was.Image)
		default:
			config.KeepVersions, config.KeepSeconds = was.GetKeepVersions(), was.KeepSeconds
		}
	}
	return version
}

func noteSecrets(left *pb.LedgerSnapshot, tenant string, had bool) {
	if left.HadSecrets = slices.DeleteFunc(left.HadSecrets, func(name string) bool { return name == tenant }); had {
		left.HadSecrets = append(left.HadSecrets, tenant)
	}
}
