package confine

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// SystemFolders are the host's folders that a sandbox sees whole.
var SystemFolders = []string{"/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64", "/libx32"}

// systemSettings are patterns for the only parts of the host's /etc that a sandbox sees as they are.
var systemSettings = []string{
	"alternatives", "ld.so.cache", "ld.so.conf", "ld.so.conf.d", "localtime", "os-release", "mime.types",
	"protocols", "services", "terminfo", "fonts", "perl", "python3*", "java-*",
	"ssl/certs", "ssl/cert.pem", "ssl/openssl.cnf", "ca-certificates", "pki/tls/certs", "pki/ca-trust", "crypto-policies",
}

// emptyFolders are those that programs expect of any system.
var emptyFolders = []string{"/etc", "/media", "/mnt", "/opt", "/root", "/srv", "/var/cache", "/var/lib", "/var/log"}

// The agent's lines in /etc/passwd and /etc/group.
const (
	AgentUser  = "agent:x:1000:1000::" + Home + ":/bin/sh\n"
	AgentGroup = "agent:x:1000:\n"
)

// GitIdentity is the setting that names the author of a commit, unless the agent does.
const GitIdentity = "[user]\n\tname = agent\n\temail = agent@branchyard.invalid\n"

// NetworkFiles describe the sandbox's network, in any root that the worker makes.
var NetworkFiles = map[string]string{
	"/etc/hostname":    hostname + "\n",
	"/etc/hosts":       "127.0.0.1 localhost " + hostname + "\n::1 localhost\n",
	"/etc/resolv.conf": "",
}

var ownFiles = map[string]string{
	"/etc/passwd":        "root:x:0:0::/root:/bin/sh\n" + AgentUser + "nobody:x:65534:65534::/:/bin/false\n",
	"/etc/group":         "root:x:0:\n" + AgentGroup + "nogroup:x:65534:\n",
	"/etc/nsswitch.conf": "passwd: files\ngroup: files\nhosts: files\n",
	"/etc/machine-id":    "",
}

const (
	groupsFolder   = "/sys/fs/cgroup"
	cpusFolder     = "/sys/devices/system/cpu"
	packagedFolder = "/.branchyard/etc"
)

// ShownPaths returns what sandboxes are shown of a root folder, or of the machine if that is empty.
func ShownPaths(rootfs string) ([]string, error) {
	if rootfs == "" {
		return systemPaths("/")
	}
	entries, err := os.ReadDir(rootfs)
	var paths []string
	for _, entry := range entries {
		if !slices.Contains(ownPaths, "/"+entry.Name()) {
			paths = append(paths, rootfs+"/"+entry.Name())
		}
	}
	return paths, err
}

func systemPaths(machine string) ([]string, error) {
	paths := slices.Clone(SystemFolders)
	for _, pattern := range systemSettings {
		matches, err := fs.Glob(os.DirFS(machine), "etc/"+pattern)
		if err != nil {
			return nil, err
		}
		for _, match := range matches {
			paths = append(paths, "/"+match)
		}
	}
	return paths, nil
}

func addHostSystem(packaged string) error {
	paths, err := systemPaths(host)
	if err != nil {
		return err
	}
	for _, name := range paths {
		if err := copyOrExpose(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, folder := range emptyFolders {
		err = errors.Join(err, os.MkdirAll(folder, 0o755))
	}
	for _, files := range []map[string]string{ownFiles, NetworkFiles} {
		for name, content := range files {
			err = errors.Join(err, os.WriteFile(name, []byte(content), 0o644))
		}
	}
	err = errors.Join(err, os.Symlink("/proc/self/mounts", "/etc/mtab"), addPackaged(packaged))
	const gitSettings = "/etc/gitconfig"
	if _, absent := os.Lstat(gitSettings); absent != nil { // a package may have brought its own
		err = errors.Join(err, os.WriteFile(gitSettings, []byte(GitIdentity), 0o644))
	}
	return err
}

// copyOrExpose shows one of the host's paths. It copies a small public file, since each sandbox pays for every mount.
func copyOrExpose(name string) error {
	const smallBytes = 128 << 10
	info, err := os.Lstat(host + name)
	if err != nil || !info.Mode().IsRegular() || info.Mode()&0o004 == 0 || info.Size() > smallBytes {
		return expose(name, name, readOnly)
	}
	content, err := os.ReadFile(host + name)
	if err != nil {
		return err
	}
	return writeFile(name, content)
}

func writeFile(name string, content []byte) error {
	if err := os.MkdirAll(path.Dir(name), 0o755); err != nil {
		return err
	}
	return os.WriteFile(name, content, 0o644)
}

// addPackaged links those of a folder's entries into /etc that are not there yet.
func addPackaged(folder string) error {
	entries, err := os.ReadDir(host + folder)
	if folder == "" || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		linkErr := os.Symlink(packagedFolder+"/"+entry.Name(), "/etc/"+entry.Name())
		if !errors.Is(linkErr, fs.ErrExist) {
			err = errors.Join(err, linkErr)
		}
	}
	return errors.Join(err, expose(folder, packagedFolder, readOnly))
}

// addRootfs shows what a root file system has in one folder, apart from the sandbox's own paths. No link or mount
// is ever put on the way to one of those, since they are made while the host's root is still in reach.
func addRootfs(rootfs, folder string) error {
	entries, err := os.ReadDir(host + rootfs + folder)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		name := folder + "/" + entry.Name()
		switch {
		case slices.Contains(ownPaths, name):
		case !leadsToOwn(name):
			err = expose(rootfs+name, name, readOnly)
		case entry.IsDir():
			err = addRootfs(rootfs, name)
		case entry.Type() == fs.ModeSymlink:
			err = addLinkedFolder(rootfs, name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

var ownPaths = slices.AppendSeq(slices.Clone(ownFolders), maps.Keys(ownLinks))

// leadsToOwn reports whether a path is one of the sandbox's own, or a folder above one.
func leadsToOwn(name string) bool {
	return slices.ContainsFunc(ownPaths, func(own string) bool { return strings.HasPrefix(own+"/", name+"/") })
}

// addLinkedFolder stands in for a link on the way to one of the sandbox's own paths, by a folder with a link to each
// entry of its target.
func addLinkedFolder(rootfs, name string) error {
	target, err := os.Readlink(host + rootfs + name)
	if err != nil {
		return err
	}
	if !path.IsAbs(target) {
		target = "../" + target
	}
	root, err := os.Open(host + rootfs)
	if err != nil {
		return err
	}
	defer root.Close()
	fd, err := OpenInRoot(int(root.Fd()), name, unix.O_DIRECTORY, 0)
	if err != nil {
		return UnlessMissing(err)
	}
	folder := os.NewFile(uintptr(fd), name)
	defer folder.Close()
	entries, err := folder.Readdirnames(-1)
	err = errors.Join(err, os.MkdirAll(name, 0o755))
	for _, entry := range entries {
		if !leadsToOwn(name + "/" + entry) {
			err = errors.Join(err, os.Symlink(target+"/"+entry, name+"/"+entry))
		}
	}
	return err
}

// addSys makes the parts of /sys from which runtimes learn their size: the lists of CPUs, and a place for each view.
func addSys(views map[string]string) error {
	err := os.MkdirAll(groupsFolder, 0o755)
	for _, list := range []string{"/online", "/possible", "/present"} {
		if content, readErr := os.ReadFile(host + cpusFolder + list); readErr == nil {
			err = errors.Join(err, writeFile(cpusFolder+list, content))
		}
	}
	for name := range views {
		if strings.Contains(name, "/") {
			err = errors.Join(err, writeFile(groupsFolder+"/"+name, nil))
		} else {
			err = errors.Join(err, os.MkdirAll(groupsFolder+"/"+name, 0o755))
		}
	}
	return err
}
