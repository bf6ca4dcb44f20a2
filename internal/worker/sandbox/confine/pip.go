package confine

import (
	"path"

	"golang.org/x/sys/unix"
)

// Pip has one setting for two caches. Runs may share its downloads, but not the wheels that it builds, which it names
// by their source's path. So its cache is a folder of the run's own, with links to the shared downloads.

// PipCache is that folder.
const PipCache = scratch + "/pip"

// PipDownloads are the folders in Cache that it links to. Pip cannot make them through a link. It uses the second from 23.3.
var PipDownloads = []string{".pip/http", ".pip/http-v2"}

func (p *plan) makePipCache() {
	p.makeForAgent(PipCache)
	for _, folder := range PipDownloads {
		link := PipCache + "/" + path.Base(folder)
		p.add("link "+link, unix.SYS_SYMLINKAT, Cache+"/"+folder, unix.AT_FDCWD, link)
	}
}
