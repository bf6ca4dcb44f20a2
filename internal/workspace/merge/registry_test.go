package merge_test

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/sha512"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A universe is a generated set of packages, which each tool is served in its own way.
type universe []release

type release struct {
	name, version string
	needs         []dependency
}

// A dependency is on a later package, but for a rare one that closes a cycle.
type dependency struct {
	name, version string
	// optional and peer mean what they can to each tool. Every package has a feature or extra called "more".
	optional, peer, asksMore, backward bool
}

const packageCount = 14

var releaseVersions = []string{"1.0.0", "1.1.0", "2.0.0"}

func packageNumbered(number int) string { return "p" + string(rune('a'+number)) }

func newUniverse(random *rand.Rand) (u universe) {
	for number := range packageCount {
		var needs []dependency
		for i, version := range releaseVersions {
			needs = slices.DeleteFunc(slices.Clone(needs), func(dependency) bool { return random.IntN(4) == 0 })
			for range random.IntN(3 - min(i, 1)) {
				other := packageCount/2 + random.IntN(packageCount/2)
				need := dependency{
					name: packageNumbered(other), version: releaseVersions[random.IntN(8)/5*(1+random.IntN(2))], backward: other < number,
					optional: random.IntN(4) == 0, peer: random.IntN(8) == 0, asksMore: random.IntN(3) == 0,
				}
				if other != number && (other > number || random.IntN(4) == 0) &&
					!slices.ContainsFunc(needs, func(d dependency) bool { return d.name == need.name }) {
					needs = append(needs, need)
				}
			}
			u = append(u, release{packageNumbered(number), version, needs})
		}
	}
	return u
}

func writeTree(t *testing.T, dir string, files map[string]string) {
	for name, content := range files {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(content), 0o666); err != nil {
			t.Fatal(err)
		}
	}
}

// zipOf writes to memory, which cannot fail.
func zipOf(files map[string]string) string {
	var buffer bytes.Buffer
	archive := zip.NewWriter(&buffer)
	for name, content := range files {
		file, _ := archive.Create(name)
		_, _ = file.Write([]byte(content))
	}
	_ = archive.Close()
	return buffer.String()
}

// npmTarball does too.
func npmTarball(manifest []byte) []byte {
	var buffer bytes.Buffer
	compressor := gzip.NewWriter(&buffer)
	archive := tar.NewWriter(compressor)
	_ = archive.WriteHeader(&tar.Header{Name: "package/package.json", Size: int64(len(manifest)), Mode: 0o644})
	_, _ = archive.Write(manifest)
	_, _ = archive.Close(), compressor.Close()
	return buffer.Bytes()
}

func (u universe) serveNpm(t *testing.T, dir string) []string {
	replies := map[string][]byte{}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if replies[r.URL.Path] == nil {
			w.WriteHeader(http.StatusNotFound)
		}
		_, _ = w.Write(replies[r.URL.Path])
	}))
	url, versions := "http://"+server.Listener.Addr().String(), map[string]map[string]any{}
	for _, r := range u {
		sections := map[string]map[string]any{"dependencies": {}, "optionalDependencies": {}, "peerDependencies": {}, "peerDependenciesMeta": {}}
		for _, need := range r.needs {
			section := "dependencies"
			if need.peer {
				section = "peerDependencies"
				sections["peerDependenciesMeta"][need.name] = map[string]bool{"optional": need.optional}
			} else if need.optional {
				section = "optionalDependencies"
			}
			sections[section][need.name] = "^" + need.version
		}
		manifest := map[string]any{"name": r.name, "version": r.version}
		for key, section := range sections {
			if len(section) > 0 {
				manifest[key] = section
			}
		}
		text, _ := json.Marshal(manifest)
		path := fmt.Sprintf("/%s/-/%[1]s-%s.tgz", r.name, r.version)
		replies[path] = npmTarball(text)
		sum := sha512.Sum512(replies[path])
		manifest["dist"] = map[string]string{"tarball": url + path, "integrity": "sha512-" + base64.StdEncoding.EncodeToString(sum[:])}
		if versions[r.name] == nil {
			versions[r.name] = map[string]any{}
		}
		versions[r.name][r.version] = manifest
		replies["/"+r.name], _ = json.Marshal(map[string]any{"name": r.name, "versions": versions[r.name], "dist-tags": map[string]string{"latest": r.version}})
	}
	server.Start()
	t.Cleanup(server.Close)
	return []string{
		"REGISTRY=" + url, "npm_config_registry=" + url, "npm_config_cache=" + dir + "/cache", "npm_config_store_dir=" + dir + "/store",
		"npm_config_audit=false", "npm_config_update_notifier=false", "YARN_CACHE_FOLDER=" + dir + "/yarn",
		"BUN_CONFIG_REGISTRY=" + url, "BUN_INSTALL_CACHE_DIR=" + dir + "/bun",
	}
}

func (u universe) serveCargo(t *testing.T, dir string) []string {
	files := map[string]string{"home/config.toml": fmt.Sprintf("[source.crates-io]\nreplace-with = 'own'\n[source.own]\ndirectory = '%s/crates'\n", dir)}
	for _, r := range u {
		needs, more := "", ""
		for _, need := range r.needs {
			if need.backward {
				continue
			}
			// Unlike elsewhere, the plain ones are optional, so that which are locked often depends on several users.
			needs += fmt.Sprintf("%s = { version = %q, optional = %v, features = [%s] }\n",
				need.name, need.version, !need.optional && !need.asksMore, map[bool]string{true: "'more'"}[need.asksMore])
			more += fmt.Sprintf("'%s/more',", need.name)
		}
		crate := "crates/" + r.name + "-" + r.version
		files[crate+"/Cargo.toml"] = fmt.Sprintf("[package]\nname = %q\nversion = %q\n[dependencies]\n%s[features]\nmore = [%s]\n", r.name, r.version, needs, more)
		files[crate+"/src/lib.rs"], files[crate+"/.cargo-checksum.json"] = "", `{"files":{}}`
	}
	writeTree(t, dir, files)
	return []string{"CARGO_HOME=" + dir + "/home", "CARGO_NET_OFFLINE=true"}
}

// serveGo numbers 2.0.0 as v1.2.0. An optional dependency is imported only by the module's package "more".
func (u universe) serveGo(t *testing.T, dir string) []string {
	minor := func(version string) string { return "v" + strings.Replace(version, "2.0", "1.2", 1) }
	files := map[string]string{}
	for _, r := range u {
		module, version := "example.com/"+r.name, minor(r.version)
		goMod, source, more := "module "+module+"\ngo 1.21\n", "package p\n", "package more\n"
		for _, need := range r.needs {
			if need.backward {
				continue
			}
			goMod += "require example.com/" + need.name + " " + minor(need.version) + "\n"
			if line := "import _ \"example.com/" + need.name + "\"\n"; need.optional || need.asksMore {
				more += line
			} else {
				source += line
			}
		}
		at, inZip := "proxy/"+module+"/@v/", module+"@"+version
		files[at+"list"] += version + "\n"
		files[at+version+".mod"], files[at+version+".info"] = goMod, `{"Version":"`+version+`"}`
		files[at+version+".zip"] = zipOf(map[string]string{
			inZip + "/go.mod": goMod, inZip + "/p.go": source, inZip + "/more/p.go": more, inZip + "/cmd/p.go": "package main\nfunc main() {}\n",
		})
	}
	writeTree(t, dir, files)
	return []string{"GOPROXY=file://" + dir + "/proxy", "GOSUMDB=off", "GOFLAGS=-modcacherw", "GOMODCACHE=" + dir + "/cache", "GOTOOLCHAIN=local"}
}

func (u universe) servePython(t *testing.T, dir string) []string {
	files := map[string]string{}
	for _, r := range u {
		metadata := fmt.Sprintf("Metadata-Version: 2.1\nName: %s\nVersion: %s\nProvides-Extra: more\n", r.name, r.version)
		for _, need := range r.needs {
			metadata += "Requires-Dist: " + need.name + map[bool]string{true: "[more]"}[need.asksMore] + ">=" + need.version +
				map[bool]string{true: ",<2.0.0"}[need.peer && need.version < "2"] + map[bool]string{true: "; extra == 'more'"}[need.optional] + "\n"
		}
		info := r.name + "-" + r.version + ".dist-info/"
		files["simple/"+r.name+"/"+r.name+"-"+r.version+"-py3-none-any.whl"] = zipOf(map[string]string{
			info + "METADATA": metadata, info + "WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n", info + "RECORD": "",
		})
	}
	writeTree(t, dir, files)
	server := httptest.NewServer(http.FileServer(http.Dir(dir)))
	t.Cleanup(server.Close)
	return []string{
		"UV_DEFAULT_INDEX=" + server.URL + "/simple", "UV_CACHE_DIR=" + dir + "/cache", "UV_PYTHON_DOWNLOADS=never",
		"POETRY_CACHE_DIR=" + dir + "/poetry", "POETRY_VIRTUALENVS_CREATE=false", "POETRY_KEYRING_ENABLED=false",
	}
}

// serveComposer makes a peer a conflict with the versions before it.
func (u universe) serveComposer(t *testing.T, dir string) []string {
	packages := map[string][]any{}
	for _, r := range u {
		required, conflicts := map[string]string{}, map[string]string{}
		for _, need := range r.needs {
			if need.peer {
				conflicts["x/"+need.name] = "<" + need.version
			} else {
				required["x/"+need.name] = ">=" + need.version
			}
		}
		packages["x/"+r.name] = append(packages["x/"+r.name], map[string]any{
			"name": "x/" + r.name, "version": r.version, "type": "metapackage", "require": required, "conflict": conflicts,
		})
	}
	text, _ := json.Marshal(map[string]any{"packages": packages})
	writeTree(t, dir, map[string]string{"packages.json": string(text)})
	return []string{"REGISTRY=file://" + dir, "COMPOSER_HOME=" + dir + "/home", "COMPOSER_ALLOW_SUPERUSER=1", "COMPOSER_NO_AUDIT=1"}
}

// serveGems serves the compact index.
func (u universe) serveGems(t *testing.T, dir string) []string {
	files := map[string]string{"versions": "---\n"}
	for _, r := range u {
		var needs []string
		for _, need := range r.needs {
			if !need.backward {
				needs = append(needs, need.name+map[bool]string{true: ":~> ", false: ":>= "}[need.peer]+need.version)
			}
		}
		files["info/"+r.name] = cmp.Or(files["info/"+r.name], "---\n") + r.version + " " + strings.Join(needs, ",") + "|\n"
		files["versions"] += r.name + " " + r.version + " 0\n"
	}
	writeTree(t, dir, files)
	server := httptest.NewServer(http.FileServer(http.Dir(dir)))
	t.Cleanup(server.Close)
	return []string{"REGISTRY=" + server.URL, "BUNDLE_USER_HOME=" + dir + "/home", "BUNDLE_LOCKFILE_CHECKSUMS=false"}
}
