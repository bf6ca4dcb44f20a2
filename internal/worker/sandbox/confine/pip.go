package confine

import (
	"path"

	"golang.org/x/sys/unix"
)

// Pip has one setting for two caches. It names the wheels that it builds by their source's path, so runs must never
// share those. This is a folder of the run's own, with links to shared downloads.

// PipCache is that folder. As PIP_CACHE_DIR, it saves each run from fetching its packages. It is not the default, since
// pip names a download by its URL: set it where no URL gets new content. See journal/what-runs-share.md.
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
